package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/monitor"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// A mover takes what a source has brought.
type mover interface {
	replay(from *peer, blocks []trust.SealedBlock) error
	advance(from *peer, next *trust.State, applied []trust.Applied) error
}

// A puller catches up with whoever has more.
type puller struct {
	*station
	head      mover
	waves     *wave.Pacer
	freshness *monitor.Freshness
	witness   *monitor.Witness
	scout     *scout

	// guess is the State's roster with what an unfinished jump has fetched. It proves nothing.
	guess roster.Roster

	pullPosted             bool
	pullTimer, comingTimer node.Timer
	// suppliedAt is when a download was last seen to make progress.
	suppliedAt time.Duration
	// Downloads, or word of them, have had the line from busySince to busyAt.
	busySince, busyAt time.Duration
	relief            relief
	// It has been told of one from wordSince to wordAt, with its head at wordOver.
	wordSince, wordAt time.Duration
	wordOver          uint64
	// answers counts those that have been asked for in parts.
	answers uint32
	// kept is the longest start of an answer to a pull after keptAfter. It outlasts its link.
	kept      []byte
	keptAfter uint64
	// warnAt keeps a flood of bad answers out of the log.
	warnAt time.Duration
}

// pull is what we have asked of one peer.
type pull struct {
	asked   bool
	askedAt time.Duration
	// askedAfter is the height of the pull, and askedUpTo what the peer then claimed.
	askedAfter, askedUpTo uint64
	// turnAt is when a peer that is ahead will have been passed over for too long.
	turnAt time.Duration
	// relievedAt is when it last began a relief.
	relievedAt time.Duration
	// untried marks a link that has been dialled for one, and has yet to have it.
	untried bool
	// inbox gathers the blocks of one burst, so that one seal covers them all.
	inbox []trust.SealedBlock
	jump  *jump
	// revouched came with its checkpoints. askedOwn is set while it owes an answer to AskOwn.
	revouched []trust.Credential
	askedOwn  bool
	// answersPosted counts the answers that wait for takeAnswer to handle them.
	answersPosted int
	// unreadable is set when its blocks would not replay, perhaps because they
	// follow newer rules, or were too much for this machine. Checkpoints work regardless.
	unreadable bool
	// misled is set once a roster that it sent was wrong.
	misled    bool
	failures  int
	restUntil time.Duration
}

// AwaitWave returns how long the tree may yet take to bring a height with its next wave.
// It is zero if that wave is overdue, or the height is not a little ahead.
func (pl *puller) AwaitWave(height uint64) time.Duration {
	if own := pl.State().Height(); height <= own || height > own+waveBlocks {
		return 0
	}
	return max(0, pl.waves.Due()+waveOverdue-pl.env.Uptime())
}

// leftToTree reports whether a patient link's head can wait: for the standing links,
// or for a source that has a whole roster to give. Each contact of a depot that is late
// would otherwise fetch the same, and a busy peer would serve it to each of its callers.
func (pl *puller) leftToTree(p *peer) bool {
	if pl.spareWaits(p) || pl.fillWaits(p) {
		return true
	}
	if !p.Patient && (p.Ahead == 0 || p.InTree() || !p.hurried) {
		return false
	}
	far := pl.State().Height() + maxReplay
	treeMayBringIt := p.Patient && (!p.quick || p.Height > pl.State().Height()+smallGap) && pl.env.Uptime() < p.heldSince+treeFirst+p.luck/2+pl.RankWait()
	return p.Patient && pl.AwaitWave(p.Height) > 0 || slices.ContainsFunc(pl.peers, func(source *peer) bool {
		if p.Height <= far {
			return treeMayBringIt && source.Follow != 0 && source.Marked
		}
		return source.Follow != 0 && source.failures == 0 && (source.Height > far || pl.env.Uptime()-source.since < passedOverFor)
	})
}

// Hurry pulls what a link has at once, even if it was attached as Patient.
func (pl *puller) Hurry(link node.Link) {
	p := pl.byLink[link]
	if p != nil && p.admitted {
		p.admitted = false
		pl.sendHave(p)
	}
	if p != nil && p.Patient {
		p.Patient, p.hurried = false, true
		pl.pullSoon()
	}
}

func (pl *puller) pullSoon() {
	if !pl.pullPosted {
		pl.pullPosted = true
		pl.env.Post(func() {
			pl.pullPosted = false
			pl.pull()
		})
	}
}

// pull asks one more source, unless one is already answering.
func (pl *puller) pull() {
	pl.scout.seek()
	pl.fillFromDepot()
	pl.relieve()
	now, height := pl.env.Uptime(), pl.State().Height()
	var best *peer
	next := hedgeAfter
	behind, answering, turned, supply := false, false, false, pl.supply()
	for _, p := range pl.peers {
		if p.asked && p.paused {
			pl.proceed(p)
		} else if p.asked && now-max(p.askedAt, p.partAskedAt, p.partAt) > pullTimeout && !progresses(p.Link) {
			pl.rest(p)
		} else if pl.outrun(p) {
			pl.step(p)
		}
		if p.Height <= height {
			p.turnAt, p.heldSince, p.untried = 0, 0, p.untried && !p.Marked
			continue
		}
		if behind = true; !p.asked && pl.held(p, supply) {
			if p.turnAt = p.heldSince + wordLimit; p.turnAt > now {
				next = min(next, p.turnAt-now)
			}
			continue
		}
		if !turned {
			turned = pl.giveTurn(p, now)
		}
		switch {
		case p.asked:
			answering = answering || now-p.askedAt < hedgeAfter || p.jump != nil && now-p.askedAt < hedgePagesAfter
		case pl.leftToTree(p):
		case now >= p.restUntil && (best == nil || p.betterSourceThan(best)):
			best = p
		}
	}
	if best != nil && !answering {
		pl.askForMore(best)
	}
	if behind && pl.pullTimer == nil {
		pl.pullTimer = pl.env.After(next, func() {
			pl.pullTimer = nil
			pl.pull()
		})
	}
}

// giveTurn asks a peer that has been passed over for too long, whoever else is answering.
func (pl *puller) giveTurn(p *peer, now time.Duration) (asked bool) {
	switch {
	case p.asked, pl.leftToTree(p):
	case p.turnAt == 0:
		p.turnAt = now + passedOverFor
	case now >= max(p.turnAt, p.restUntil) && (pl.preferred(p) || p.Spare):
		pl.askForMore(p)
		return true
	}
	return false
}

// preferred reports whether a peer is more than someone who dialled this node.
func (pl *puller) preferred(p *peer) bool { return p.Chosen || pl.inAuthority(p) }

func (pl *puller) askForMore(p *peer) {
	pl.startDownload(p, p.heldSince > 0 && pl.env.Uptime()-p.heldSince >= waveEvery)
	p.askedAfter, p.askedUpTo, p.turnAt, p.heldSince = pl.State().Height(), p.Height, 0, 0
	if p.parted && !pl.isServer() {
		// The other branch may have opened epochs below this machine's height.
		p.jump = &jump{trail: pl.State().Back(0)}
		pl.ask(p, &wire.Pull{Mode: wire.PullCheckpoints})
		return
	}
	pl.ask(p, &wire.Pull{After: p.askedAfter, Mode: pl.pullMode(p)})
}

func (p *peer) betterSourceThan(other *peer) bool {
	if p.failures != other.failures {
		return p.failures < other.failures
	}
	return p.delivered > other.delivered
}

func (pl *puller) pullMode(p *peer) wire.PullMode {
	switch {
	case pl.isServer():
		return wire.PullBlocks
	case p.unreadable:
		return wire.PullCheckpoints
	default:
		return wire.PullEither
	}
}

func (pl *puller) ask(p *peer, m wire.Message) {
	p.discard()
	p.asked, p.askedAt, p.request = true, pl.env.Uptime(), m
	pl.proceed(p)
}

// rest gives up what was asked of a peer, and asks it nothing for a while.
func (pl *puller) rest(p *peer) {
	pl.endAnswer(p)
	p.asked, p.jump = false, nil
	p.restUntil = pl.env.Uptime() + min(minRest<<min(p.failures, 8), maxRest)
	p.failures++
}

func (pl *puller) failed(p *peer, err error) {
	if now := pl.env.Uptime(); now >= pl.warnAt {
		pl.warnAt = now + time.Second
		pl.env.Log().Warn("refused what a source sent", "source", p.Link.Remote(), "error", err)
	}
	if errors.Is(err, trust.ErrBrokenChain) || errors.Is(err, trust.ErrWrongEpoch) || errors.Is(err, errRival) {
		p.parted = true
		pl.showBranch(p)
	}
	pl.rest(p)
	pl.pullSoon()
}

func (pl *puller) onBlocks(p *peer, m *wire.Blocks) {
	if pinged := p.pinged; m.Pulled {
		if p.pinged = false; pinged && len(m.Blocks) == 0 {
			return
		}
		pl.onPulledBlocks(p, m.Blocks)
		return
	}
	if len(m.Blocks) == 0 {
		return
	}
	p.pushed = m.Blocks[len(m.Blocks)-1].Header.Height
	if n := len(p.inbox); n > 0 && (n >= maxReplay || p.inbox[n-1].Header.Height+1 != m.Blocks[0].Header.Height) {
		pl.drain(p)
	}
	first := len(p.inbox) == 0
	if first {
		p.inbox = slices.Clip(m.Blocks)
	} else {
		p.inbox = append(p.inbox, m.Blocks...)
	}
	if !pl.preferred(p) {
		pl.drain(p) // now, so that the time is counted against its link
	} else if first {
		pl.env.Post(func() { pl.drain(p) })
	}
}

// drain replays the blocks that a peer pushed.
func (pl *puller) drain(p *peer) {
	blocks, before := p.inbox, pl.State().Height()
	if len(blocks) == 0 {
		return
	}
	p.inbox, p.Height = nil, max(p.Height, blocks[len(blocks)-1].Header.Height)
	if blocks[0].Header.Height > before+1 || pl.env.Uptime() < p.restUntil {
		pl.pullSoon()
	} else if pl.replayFrom(p, blocks) && pl.State().Height() > before {
		pl.freshness.NoteClock(pl.State().Header.Time)
	} else if p.Height >= before {
		pl.waves.Arrived()
	}
}

func (pl *puller) replayFrom(p *peer, blocks []trust.SealedBlock) bool {
	if pl.crosses(p) && bytesAbove(blocks, pl.State().Height()) >= largeBytes { // every level of the tree will take a while over them
		pl.tellDepot(blocks[len(blocks)-1].Header.Height, nil)
	}
	err := pl.head.replay(p, blocks)
	if err != nil {
		p.unreadable = errors.Is(err, trust.ErrUnknownRule) || errors.Is(err, trust.ErrMalformed)
		pl.failed(p, err)
	}
	return err == nil
}

func (pl *puller) onPulledBlocks(p *peer, blocks []trust.SealedBlock) {
	if !p.asked {
		return
	}
	p.asked, p.jump = false, nil
	helped := len(blocks) > 0 && blocks[len(blocks)-1].Header.Height > p.askedAfter
	if helped {
		p.Height = max(p.Height, blocks[len(blocks)-1].Header.Height)
		helped = pl.replayFrom(p, blocks)
	} else {
		pl.rest(p)
	}
	if pl.pulled(p); !helped {
		pl.witness.AskCheckpoints(&p.Peer, 0) // the earlier epochs show where a rival chain parted
	}
}

// pulled tells a source where its answer left us, and looks for more.
func (pl *puller) pulled(p *peer) {
	if pl.endAnswer(p); pl.byLink[p.Link] == p {
		pl.sendHave(p)
	}
	pl.pullSoon()
}
