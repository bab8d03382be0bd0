package feed

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/monitor"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// ErrOffPin is how a Store refuses a head outside the epoch that its machine has pinned. True blocks can
// end below that epoch too, so their source is asked for checkpoints next, which lead to its latest head.
var ErrOffPin = errors.New("the head does not descend from the one that this machine has pinned")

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
	permits   *permits

	// guess is the State's roster with what an unfinished jump has fetched. It proves nothing.
	guess roster.Roster

	// skippedAfter is where the first jump of this run began that left vouches out, or 0.
	skippedAfter uint64

	pullPosted bool
	// paused says that the last pull asked nobody, since what had come was yet to be handled.
	paused bool
	// timer runs pull at timerAt, while anything is lacking.
	timer   node.Timer
	timerAt time.Duration
	// warnAt keeps a flood of bad answers out of the log.
	warnAt time.Duration
}

// pull is what we have asked of one peer.
type pull struct {
	asked   bool
	askedAt time.Duration
	// askedAfter is the height of the pull, and pulledTo that of the last blocks which answered one.
	askedAfter, pulledTo uint64
	// offer is the peer's answer, if that is an object which has yet to be completed.
	offer *offer
	// permitUntil is how long the uplink's owner lets the machine ask it once.
	permitUntil time.Duration
	// leadsUntil is how long a source that has completed an object counts as if it were followed, so that it is asked for the next.
	leadsUntil time.Duration
	// offeredFalsely is set once a stranger's object has not been the denial that its manifest named.
	offeredFalsely bool
	// inbox gathers the blocks of one burst, so that one seal covers them all.
	inbox []trust.SealedBlock
	jump  *jump
	vouching
	// revouched came with its checkpoints. askedOwn is set while it owes an answer to AskOwn.
	revouched []trust.Credential
	askedOwn  bool
	// changed came with its checkpoints too.
	changed []roster.Change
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

func (pl *puller) resume() {
	if pl.paused {
		pl.pull()
	}
}

// maxGuestClaims is how many mobile machines a relay weighs at once as sources. Thousands of them are ahead
// of a relay that is slow, since each has another, and weighing them all would keep it behind.
const maxGuestClaims = 4

// sources returns the peers that a pull weighs. Of the mobile machines, those are the ones that it has asked
// and the ones that the scheduler would ask first, so that those which fail cannot keep the places.
func (pl *puller) sources() []*peer {
	if len(pl.settled) == len(pl.peers) {
		return pl.peers
	}
	now, own := pl.env.Uptime(), pl.State().Height()
	var best, asked []*peer
	for _, p := range pl.peers {
		if p.Roams && (p.asked || p.offer != nil) {
			asked = append(asked, p)
		}
		if !p.Roams || p.Height <= own || p.asked || p.offer != nil {
			continue
		}
		at := len(best)
		for ; at > 0; at-- {
			q := best[at-1]
			if cmp.Or(cmp.Compare(max(now, p.restUntil), max(now, q.restUntil)), p.failures-q.failures, cmp.Compare(q.delivered, p.delivered)) >= 0 {
				break
			}
		}
		best = slices.Insert(best, at, p)
		best = best[:min(len(best), maxGuestClaims)]
	}
	return slices.Concat(pl.settled, asked, best)
}

// pull asks one more source, if the scheduler chooses one.
func (pl *puller) pull() {
	pl.scout.seek()
	pl.paused = pl.backlogged()
	if pl.paused {
		pl.pump()
		return // the head is about to move
	}
	pl.fillFromDepot()
	now, own := pl.env.Uptime(), pl.State().Height()
	arriving := slices.ContainsFunc(pl.settled, pl.sendsWhole)
	var claims []fetch.Claim[*peer]
	tree := sync.OnceValue(pl.tree)
	for _, p := range pl.sources() {
		pl.review(p)
		// The scheduler knows of an offer already. Only a near one also keeps the next near source from being asked.
		if p.Height <= own || p.offer != nil && p.offer.Way != fetch.Near {
			continue
		}
		c := pl.claimOf(p, tree())
		c.Asked = c.Asked || p.offer != nil
		if mate, _ := pl.mate(p); arriving && !mate && now < c.Since+fetch.Limit-fetch.Hedge {
			c.NotBefore = max(c.NotBefore, now+fetch.Hedge)
		}
		claims = append(claims, c)
	}
	chosen, wake := pl.plan.Choose(now, claims)
	if chosen != nil {
		pl.followUp(chosen)
	}
	pl.pump()
	if len(claims) > 0 {
		pl.wakeAt(wake)
	}
}

// followUp asks a source for its head. One outside the depot takes a permit, unless the machine follows it,
// has dialled it for a few blocks, or has waited until its trial.
func (pl *puller) followUp(c *fetch.Claim[*peer]) {
	p, now := c.Source, pl.env.Uptime()
	dialledForIt := p.Chosen && !p.Patient && !p.Spare && p.Height <= pl.State().Height()+waveBlocks
	if c.Way != fetch.Standby || p.Follow != 0 || dialledForIt || now < p.permitUntil || pl.plan.TrialDue(now, c) {
		p.permitUntil = 0
		pl.askForMore(p)
		return
	}
	pl.watchDepot()
	p.pullAt = now + fetch.Patience/2 // in case of a refusal
	pl.permits.AskPermit(wire.ToFetch, func(granted bool) {
		if granted {
			p.pullAt, p.permitUntil = 0, pl.env.Uptime()+fetch.Patience
		}
		pl.pullSoon()
	})
}

// review gives up what a peer has failed to send in time, and ends its claim once this node has caught up.
func (pl *puller) review(p *peer) {
	if p.asked && pl.env.Uptime()-p.askedAt > fetch.Limit && !arrives(p.Link) {
		pl.rest(p)
	} else if pl.outrun(p) {
		pl.dropOffer(p.offer)
		p.unreadable = true
		pl.askForMore(p)
	}
	if p.toldHeight < p.pulledTo && p.pulledTo <= pl.State().Height() {
		pl.sendHave(p) // large blocks are replayed after their answer is handled, and only this mark ends the turn at their source
	}
	if p.aheadSince != 0 && p.Height <= pl.State().Height() {
		p.aheadSince = 0
		if p.Follow != 0 && pl.crosses(p) && p.toldHeight < p.Height {
			pl.sendHave(p) // or it would take this node to be behind, and push nothing
		}
	}
}

// sendsWhole reports whether a chosen source is in the middle of something that does not come in chunks:
// blocks for a server, or the start of a jump.
func (pl *puller) sendsWhole(p *peer) bool {
	chosen := p.Follow != 0 || p.asked && pl.preferred(p)
	return chosen && p.Link.Arriving() && p.Link.Silence() < fetch.Patience && (pl.isServer() || p.asked && (p.jump != nil || pl.leaps(p.Height)))
}

func (pl *puller) askForMore(p *peer) {
	p.askedAfter, p.changed = pl.State().Height(), nil
	if p.parted && !pl.isServer() {
		// The other branch may have opened epochs below this machine's height.
		p.jump = &jump{trail: pl.State().Back(0)}
		pl.ask(p, &wire.Pull{Mode: wire.PullCheckpoints})
		return
	}
	pl.ask(p, &wire.Pull{After: p.askedAfter, Mode: pl.pullMode(p)})
}

func (pl *puller) pullMode(p *peer) wire.PullMode {
	switch {
	case pl.isServer():
		return wire.PullBlocks
	case p.unreadable:
		return wire.PullCheckpoints
	case pl.crosses(p) && !pl.mobile:
		return wire.PullChunks
	default:
		return wire.PullEither
	}
}

func (pl *puller) ask(p *peer, m wire.Message) {
	p.asked, p.askedAt = true, pl.env.Uptime()
	pl.send(p, wire.Encode(m))
}

// rest gives up what was asked of a peer, and asks it nothing for a while.
func (pl *puller) rest(p *peer) {
	if p.offer != nil {
		pl.dropOffer(p.offer)
	}
	p.asked, p.jump, p.changed = false, nil, nil
	pl.stopWaitingFor(p)
	if p.Contact { // which may have a crowd of other callers
		p.failures = max(p.failures, 2)
	}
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
	if m.Pulled {
		// Blocks that answer a ping count as pushed, since the peer will not send them again.
		answersPing := p.pinged && (len(m.Blocks) == 0 || !p.asked)
		p.pinged = false
		if !answersPing {
			pl.onPulledBlocks(p, m.Blocks)
			return
		}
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
		pl.env.Post(func() {
			pl.drain(p)
			pl.resume()
		})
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
	} else if pl.replayInTurn(p, blocks) && pl.State().Height() > before {
		pl.freshness.NoteClock(pl.State().Header.Time)
	} else if p.Height >= before {
		pl.waves.Arrived()
	}
}

func (pl *puller) replayFrom(p *peer, blocks []trust.SealedBlock) bool {
	err := pl.head.replay(p, blocks)
	if err != nil {
		pl.replayFailed(p, err)
	}
	return err == nil
}

func (pl *puller) replayFailed(p *peer, err error) {
	if errors.Is(err, errNoBearing) { // no fault of the source's
		p.failures = 0
		pl.rest(p)
		pl.pullSoon()
		return
	}
	p.unreadable = errors.Is(err, trust.ErrUnknownRule) || errors.Is(err, trust.ErrMalformed) || errors.Is(err, ErrOffPin)
	pl.failed(p, err)
}

func (pl *puller) onPulledBlocks(p *peer, blocks []trust.SealedBlock) {
	if !p.asked {
		return
	}
	p.asked, p.jump = false, nil
	helped := len(blocks) > 0 && blocks[len(blocks)-1].Header.Height > p.askedAfter
	if helped {
		p.pulledTo = blocks[len(blocks)-1].Header.Height
		p.Height = max(p.Height, p.pulledTo)
		helped = pl.replayInTurn(p, blocks)
	} else {
		pl.rest(p)
	}
	if pl.pulled(p); !helped {
		pl.witness.AskCheckpoints(&p.Peer, 0) // the earlier epochs show where a rival chain parted
	}
}

// pulled tells a source where its answer left us, and looks for more.
func (pl *puller) pulled(p *peer) {
	if p.Attached() {
		pl.sendHave(p)
	}
	pl.pullSoon()
}
