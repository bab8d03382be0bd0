package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A second source is asked when the first has been silent this long, so a
	// slow or lying one delays a node only that much.
	hedgeAfter      = 300 * time.Millisecond
	hedgePagesAfter = 2 * time.Second
	// A node expects the next wave to bring up to waveBlocks, until waveOverdue after it is due.
	waveBlocks  = 32
	waveOverdue = 500 * time.Millisecond
	// passedOverFor is how long a source that we chose, a signer or a replica may
	// go unasked while it has more. Others that drip answers, or crowd in with
	// claims, delay a node only that much.
	passedOverFor = 2 * time.Second
	// pullTimeout ends the wait for an answer.
	pullTimeout = 20 * time.Second
	// A source that failed is left alone for a time that doubles between these.
	minRest = 250 * time.Millisecond
	maxRest = 8 * time.Second
)

// puller is the feed's state as a node that is behind.
type puller struct {
	pullPosted bool
	pullTimer  node.Timer
	// warnAt keeps a flood of bad answers out of the log.
	warnAt time.Duration
}

// pull is what we have asked of one peer.
type pull struct {
	asked      bool
	askedAt    time.Duration
	askedAfter uint64
	// chosen marks a link that this node attached. turnAt is when a peer that is
	// ahead will have been passed over for too long.
	chosen bool
	turnAt time.Duration
	// inbox gathers the blocks of one burst, so that one seal covers them all.
	inbox []trust.SealedBlock
	jump  *jump
	// revouched came with its checkpoints. askedOwn is set while it owes an answer to AskOwn.
	revouched []trust.Credential
	askedOwn  bool
	// answerPosted is set while an answer waits for takeAnswer to handle it.
	answerPosted bool
	// unreadable is set when its blocks would not replay, perhaps because they
	// follow newer rules. Checkpoints work regardless.
	unreadable bool
	// offered is set once it has sent a wire.Offer, and misled once a roster that it sent was wrong.
	offered, misled bool
	failures        int
	restUntil       time.Duration
}

// AwaitWave returns how long the tree may yet take to bring a height with its next wave.
// It is zero if that wave is overdue, or the height is not a little ahead.
func (f *Feed) AwaitWave(height uint64) time.Duration {
	if own := f.State().Height(); height <= own || height > own+waveBlocks {
		return 0
	}
	return max(0, f.quietUntil+waveOverdue-f.env.Uptime())
}

// leftToTree reports whether a patient link's head can wait: for the next wave,
// or for a source that has a whole roster to give. A busy peer would otherwise
// serve one to each of its callers.
func (f *Feed) leftToTree(p *peer) bool {
	if !p.patient {
		return false
	}
	far := f.State().Height() + maxReplay
	return f.AwaitWave(p.height) > 0 || p.height > far && slices.ContainsFunc(f.peers, func(source *peer) bool {
		return source.follow != 0 && source.failures == 0 && (source.height > far || f.env.Uptime()-source.since < passedOverFor)
	})
}

// Hurry pulls what a link has at once, even if it was attached as Patient.
func (f *Feed) Hurry(link node.Link) {
	if p := f.byLink[link]; p != nil && p.patient {
		p.patient, p.hurried = false, true
		f.pullSoon()
	}
}

func (f *Feed) pullSoon() {
	if !f.pullPosted {
		f.pullPosted = true
		f.env.Post(func() {
			f.pullPosted = false
			f.pull()
		})
	}
}

// pull asks one more source, unless one is already answering.
func (f *Feed) pull() {
	now, height := f.env.Uptime(), f.State().Height()
	var best *peer
	behind, answering := false, false
	for _, p := range f.peers {
		if p.asked && now-p.askedAt > pullTimeout {
			f.rest(p)
		}
		if p.height <= height {
			p.turnAt = 0
			continue
		}
		behind = true
		f.giveTurn(p, now)
		switch {
		case p.asked:
			answering = answering || now-p.askedAt < hedgeAfter || p.jump != nil && now-p.askedAt < hedgePagesAfter
		case f.leftToTree(p):
		case now >= p.restUntil && (best == nil || p.betterSourceThan(best)):
			best = p
		}
	}
	if best != nil && !answering {
		f.askForMore(best)
	}
	if behind && f.pullTimer == nil {
		f.pullTimer = f.env.After(hedgeAfter, func() {
			f.pullTimer = nil
			f.pull()
		})
	}
}

// giveTurn asks a peer that has been passed over for too long, whoever else is answering.
func (f *Feed) giveTurn(p *peer, now time.Duration) {
	switch {
	case p.asked, f.leftToTree(p):
	case p.turnAt == 0:
		p.turnAt = now + passedOverFor
	case now >= max(p.turnAt, p.restUntil) && f.preferred(p):
		f.askForMore(p)
	}
}

// preferred reports whether a peer is more than someone who dialled this node.
func (f *Feed) preferred(p *peer) bool { return p.chosen || f.inAuthority(p) }

func (f *Feed) askForMore(p *peer) {
	p.askedAfter, p.turnAt = f.State().Height(), 0
	f.ask(p, &wire.Pull{After: p.askedAfter, Mode: f.pullMode(p)})
}

func (p *peer) betterSourceThan(other *peer) bool {
	if p.failures != other.failures {
		return p.failures < other.failures
	}
	return p.delivered > other.delivered
}

func (f *Feed) pullMode(p *peer) wire.PullMode {
	switch _, jumps := f.store.(Jumper); {
	case !jumps:
		return wire.PullBlocks
	case p.unreadable:
		return wire.PullCheckpoints
	default:
		return wire.PullEither
	}
}

func (f *Feed) ask(p *peer, m wire.Message) {
	p.asked, p.askedAt = true, f.env.Uptime()
	f.send(p, wire.Encode(m))
}

// rest gives up what was asked of a peer, and asks it nothing for a while.
func (f *Feed) rest(p *peer) {
	p.asked, p.jump = false, nil
	p.restUntil = f.env.Uptime() + min(minRest<<min(p.failures, 8), maxRest)
	p.failures++
}

func (f *Feed) failed(p *peer, err error) {
	if now := f.env.Uptime(); now >= f.warnAt {
		f.warnAt = now + time.Second
		f.env.Log().Warn("refused what a source sent", "source", p.link.Remote(), "error", err)
	}
	f.rest(p)
	f.pullSoon()
}

func (f *Feed) onBlocks(p *peer, m *wire.Blocks) {
	if m.Pulled {
		f.onPulledBlocks(p, m.Blocks)
		return
	}
	if len(m.Blocks) == 0 {
		return
	}
	p.pushed = m.Blocks[len(m.Blocks)-1].Header.Height
	if n := len(p.inbox); n > 0 && (n >= maxReplay || p.inbox[n-1].Header.Height+1 != m.Blocks[0].Header.Height) {
		f.drain(p)
	}
	first := len(p.inbox) == 0
	if first {
		p.inbox = slices.Clip(m.Blocks)
	} else {
		p.inbox = append(p.inbox, m.Blocks...)
	}
	if !f.preferred(p) {
		f.drain(p) // now, so that the time is counted against its link
	} else if first {
		f.env.Post(func() { f.drain(p) })
	}
}

// drain replays the blocks that a peer pushed.
func (f *Feed) drain(p *peer) {
	blocks, before := p.inbox, f.State().Height()
	if len(blocks) == 0 {
		return
	}
	p.inbox, p.height = nil, max(p.height, blocks[len(blocks)-1].Header.Height)
	if blocks[0].Header.Height > before+1 || f.env.Uptime() < p.restUntil {
		f.pullSoon()
	} else if f.replayFrom(p, blocks) && f.State().Height() > before {
		f.noteClock(f.State().Header.Time)
	} else if _, machine := f.store.(Jumper); machine && f.nextWave != nil && p.height >= before {
		f.release() // the wave has come, with what this machine had pulled already
	}
}

func (f *Feed) replayFrom(p *peer, blocks []trust.SealedBlock) bool {
	err := f.replay(p, blocks)
	if err != nil {
		p.unreadable = errors.Is(err, trust.ErrUnknownRule) || errors.Is(err, trust.ErrMalformed)
		f.failed(p, err)
	}
	return err == nil
}

func (f *Feed) onPulledBlocks(p *peer, blocks []trust.SealedBlock) {
	if !p.asked {
		return
	}
	p.asked, p.jump = false, nil
	helped := len(blocks) > 0 && blocks[len(blocks)-1].Header.Height > p.askedAfter
	if helped {
		p.height = max(p.height, blocks[len(blocks)-1].Header.Height)
		helped = f.replayFrom(p, blocks)
	} else {
		f.rest(p)
	}
	if f.pulled(p); !helped {
		f.askProof(p, 0) // the earlier epochs show where a rival chain parted
	}
}

// pulled tells a source where its answer left us, and looks for more.
func (f *Feed) pulled(p *peer) {
	if f.byLink[p.link] == p {
		f.sendHave(p)
	}
	f.pullSoon()
}
