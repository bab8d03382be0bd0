package feed

import (
	"slices"
	"time"

	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// A machine that is downloading passes on the manifest, and says which chunks it holds. Its neighbours pull those, and take
// them as proof that the download goes on. The word always goes up the depot's tree, and goes down toward the machines that
// watch: the ones that would otherwise fetch the same from outside. The rest of the depot gets the whole object from its
// parents afterwards, unless the download lasts. Every machine then pulls the chunks as they come, and puts off its own dials.

// maxShared bounds the offers of one class that the depot can make a machine hold.
const maxShared = 16

// A download that is over within shareAfter goes down the tree whole. No other machine starts so soon.
const shareAfter = fetch.Hedge / 3

// sharing is what has passed on one link about the depot's downloads.
type sharing struct {
	// watchesUntil is when the peer's Watch ends, and watchAgainAt when this machine repeats its own.
	watchesUntil, watchAgainAt time.Duration
	// told has the last word about each open object whose manifest has crossed the link.
	told map[wire.ObjectName]word
	// sharedUpTo is the height of the last blocks of which the peer was offered every chunk.
	sharedUpTo uint64
}

// A word is the manifest or the wire.HaveChunks that was sent last. The next waits until quietUntil, unless it completes the object.
type word struct {
	chunks     int
	quietUntil time.Duration
}

// leadsUp reports whether a peer is this machine's parent, or the parent's twin.
func (st *station) leadsUp(p *peer) bool { return p.Chosen && p.Standing() && !st.crosses(p) }

// WatchDepot asks the machines above this one to share what is crossing the uplink. Downloading knows of nothing else.
func (st *station) WatchDepot() {
	now := st.env.Uptime()
	for _, p := range st.peers {
		if now >= p.watchAgainAt && st.leadsUp(p) {
			p.watchAgainAt = now + fetch.Limit/4
			st.send(p, wire.Encode(&wire.Watch{}))
		}
	}
}

func (pl *puller) onWatch(p *peer) {
	if !pl.isServer() && (!pl.crosses(p) || p.Lazy) {
		p.watchesUntil = pl.env.Uptime() + fetch.Limit
		pl.WatchDepot()
		pl.shareOffers()
	}
}

// shareOffers tells the depot of the objects that are crossing, and of the chunks that have come since its last word.
func (pl *puller) shareOffers() {
	for _, o := range pl.plan.Offers() {
		if !o.Crossing() {
			continue
		}
		if wait := shareAfter - o.Age(pl.env.Uptime()); wait > 0 && !o.Shared {
			pl.wakeAt(pl.env.Uptime() + wait)
			continue
		}
		holding, chunks := o.HaveChunks()
		for _, p := range pl.peers {
			if pl.shares(o, p) {
				pl.share(o, p, holding, chunks)
			}
		}
	}
}

// shares reports whether a peer is to hear of an offer. Nothing goes up that has only come from above.
func (st *station) shares(o *offer, p *peer) bool {
	now := st.env.Uptime()
	switch {
	case !p.Marked || !isOfUse(o, p) || p.Link.Backlog() > maxUnread:
		return false
	case now < p.watchesUntil:
		return true
	case st.leadsUp(p):
		return o.ComesFrom(func(from *peer) bool { return !st.leadsUp(from) })
	}
	return p.Follower != 0 && o.Class != wire.ClassPages && o.After.Height <= p.Height && o.Age(now) > fetch.Patience+st.plan.Slack && !st.crosses(p)
}

// isOfUse keeps a newcomer's first roster from machines that replay.
func isOfUse(o *offer, to *peer) bool {
	return o.Class == wire.ClassDenial || to.Height < o.Height && (o.Class == wire.ClassBlocks || o.Base.Slots() > 0 || far(to.Height, o.Height))
}

func (st *station) share(o *offer, p *peer, holding *wire.HaveChunks, chunks int) {
	now := st.env.Uptime()
	last, knows := p.told[o.Name()]
	if knows && (chunks <= last.chunks || now < last.quietUntil && !o.Whole()) {
		return
	}
	st.shelve(o.Partial())
	var frames wire.Frame
	if !knows && p != o.Source {
		m := *o.Manifest
		m.Shared = true
		if o.Trail != nil {
			m.Checkpoints = wire.CheckpointsAfter(o.Trail, p.Height).Checkpoints
		}
		frames = wire.Encode(&m)
	}
	if chunks > 0 {
		frames = append(frames, wire.Encode(holding)...)
	}
	if p.told == nil {
		p.told = map[wire.ObjectName]word{}
	}
	p.told[o.Name()] = word{chunks, now + fetch.Hedge}
	if o.Class == wire.ClassBlocks && o.Whole() && max(o.After.Height, o.Held) <= p.Height && st.takesChunks(p) {
		p.sharedUpTo = o.Height
	}
	if frames != nil {
		st.send(p, frames)
	}
}

// takesShared reports whether a shared manifest is from the depot, is new, and has room.
func (st *station) takesShared(from *peer, m *wire.Manifest) bool {
	others := slices.DeleteFunc(slices.Clone(st.plan.Offers()), func(o *offer) bool { return !o.Shared || o.Class != m.Class })
	return !st.isServer() && !st.crosses(from) && len(others) < maxShared && st.plan.SharedOffer(m.Name()) == nil
}

func (pl *puller) onHaveChunks(from *peer, m *wire.HaveChunks) {
	if o := pl.plan.SharedOffer(m.Object); o != nil && !pl.crosses(from) {
		o.HeldBy(from, m)
		from.pushed = max(from.pushed, o.Height)
		pl.pump()
	}
}

// forgetShared follows the end of an offer. If its object is offered again, the depot is sent the manifest again.
func (st *station) forgetShared(name wire.ObjectName) {
	if !slices.ContainsFunc(st.plan.Offers(), func(o *offer) bool { return o.Name() == name && o.Crossing() }) {
		for _, p := range st.peers {
			delete(p.told, name)
		}
	}
}

// stopWaitingFor follows a parent's failure to give what it has. It will share no more of that either.
func (pl *puller) stopWaitingFor(p *peer) {
	for _, o := range pl.plan.Offers() {
		if o.Shared && o.Class != wire.ClassDenial && o.Height <= p.Height && pl.leadsUp(p) {
			pl.dropOffer(o)
			pl.plan.Advanced(pl.env.Uptime())
		}
	}
}
