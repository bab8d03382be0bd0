package feed

import (
	"math"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// A machine proves that it is downloading by passing on the manifest and verified chunks. Those always go up the depot's tree.
// They go down to the machines that watch, which would otherwise fetch the same from outside, and to all if the download lasts.
// Pages are many and move no head, so only the second root, which may have to finish the download, is sent all of them.
// Others get one now and then, as proof. So a machine that is late draws no copy of the roster.

// maxShared bounds the offers of one class that the depot can make a machine hold.
const maxShared = 16

// maxSharedBacklog leaves a link room for the answers that its peer asks for.
const maxSharedBacklog = maxUnread / 2

// proofGap is the mean time between two full chunks that serve as proof. It is half of the shortest wait for one.
const proofGap = fetch.Patience / 4

// sharing is what has passed on one link about the depot's downloads.
type sharing struct {
	// watchesUntil is when the peer's Watch ends, and watchAgainAt when this machine repeats its own.
	watchesUntil, watchAgainAt time.Duration
	// provedUntil is when the peer is next due a chunk as proof.
	provedUntil time.Duration
	// knows names the open offers whose manifests have crossed the link.
	knows []wire.ObjectName
}

// leadsUp reports whether a peer is this machine's parent, or the parent's twin.
func (st *station) leadsUp(p *peer) bool { return p.Chosen && p.Standing() && !st.crosses(p) }

// watchDepot asks the machines above this one to share what is crossing the uplink.
func (st *station) watchDepot() {
	now := st.env.Uptime()
	for _, p := range st.settled {
		if now >= p.watchAgainAt && st.leadsUp(p) {
			p.watchAgainAt = now + fetch.Limit/4
			st.send(p, wire.Encode(&wire.Watch{}))
		}
	}
}

func (pl *puller) onWatch(p *peer) {
	if !pl.isServer() && (!pl.crosses(p) || p.Lazy) {
		p.watchesUntil = pl.env.Uptime() + fetch.Limit
		pl.watchDepot()
		pl.shareOffers()
	}
}

// sharesWith sends nothing up that has come from above.
func (st *station) sharesWith(p, from *peer) bool {
	now := st.env.Uptime()
	// On an overloaded host every download lasts and every machine watches, though the uplink has room.
	// The waves' gauge lapses while the head stands still, and the download's own timer does not.
	if (now < st.table.CrowdedUntil || st.plan.Slack > fetch.Patience/2) && !st.leadsUp(p) {
		return false
	}
	return (now < p.watchesUntil || p.Follower != 0 && st.plan.Lasting(now) && !st.crosses(p) || st.leadsUp(p) && !st.leadsUp(from)) && p.Marked && p.Link.Backlog() <= maxSharedBacklog
}

// shareOffers sends the manifests of what is crossing, and the chunks so far, to those who lack them.
func (st *station) shareOffers() {
	for _, o := range st.plan.Offers() {
		if !o.Crossing() {
			continue
		}
		for _, p := range st.settled {
			if st.sharesWith(p, o.Source) && isOfUse(o, p) && !slices.Contains(p.knows, o.Name()) {
				st.shareOffer(p, o)
			}
		}
	}
}

// isOfUse keeps a newcomer's first roster from machines that replay.
func isOfUse(o *offer, to *peer) bool {
	return o.Class == wire.ClassDenial || to.Height < o.Height && (o.Class == wire.ClassBlocks || o.Base.Slots() > 0 || far(to.Height, o.Height))
}

func (st *station) shareOffer(p *peer, o *offer) {
	p.knows = append(slices.DeleteFunc(p.knows, func(name wire.ObjectName) bool { return !st.isOpen(name) }), o.Name())
	if p == o.Source {
		return
	}
	m := *o.Manifest
	m.Shared = true
	if o.Trail != nil {
		m.Checkpoints = wire.CheckpointsAfter(o.Trail, p.Height).Checkpoints
	}
	st.send(p, wire.Encode(&m))
	all := o.Class != wire.ClassPages || st.leadsUp(p) || p == st.deputy()
	for i, chunk := range o.Chunks {
		if bytes := o.Chunk(i); bytes != nil && len(bytes) <= wire.MaxPiece && p.Link.Backlog() <= maxSharedBacklog && (all || st.dueProof(p)) {
			st.sendChunk(p, wire.Encode(&wire.SharedChunk{Hash: chunk.Hash, Bytes: bytes}))
		}
	}
}

// deputy returns the depot's second root, if this machine is the first. Ranks follow slots, so that is the follower with the lowest.
func (st *station) deputy() (found *peer) {
	if st.hasParent() {
		return nil
	}
	lowest := uint32(math.MaxUint32)
	for _, p := range st.settled {
		if link, guarded := p.Link.(memberLink); guarded && p.Follower != 0 && !st.crosses(p) {
			if slot, proved := link.Member(); proved && slot < lowest {
				found, lowest = p, slot
			}
		}
	}
	return found
}

func (st *station) dueProof(p *peer) bool { return st.env.Uptime() >= p.provedUntil }

// sendChunk lets the next proof come early if this one is late. They would otherwise thin out with each level of the tree.
func (st *station) sendChunk(p *peer, frame wire.Frame) {
	now := st.env.Uptime()
	p.provedUntil = min(max(p.provedUntil, now-proofGap), now) + proofGap*time.Duration(min(len(frame), trust.ChunkSize))/trust.ChunkSize
	st.send(p, frame)
}

func (st *station) isOpen(name wire.ObjectName) bool {
	return slices.ContainsFunc(st.plan.Offers(), func(o *offer) bool { return o.Name() == name })
}

func (st *station) shareChunk(from *peer, chunk *wire.SharedChunk) {
	if len(chunk.Bytes) > wire.MaxPiece { // a whole body from before version 3 of the rules
		return
	}
	frame, deputy := wire.Encode(chunk), st.deputy()
	all := slices.ContainsFunc(st.plan.Offers(), func(o *offer) bool {
		return o.Class != wire.ClassPages && slices.ContainsFunc(o.Chunks, func(c wire.Chunk) bool { return c.Hash == chunk.Hash })
	})
	for _, p := range st.settled {
		if p != from && slices.ContainsFunc(p.knows, st.isOpen) && st.sharesWith(p, from) && (all || st.leadsUp(p) || p == deputy || st.dueProof(p)) {
			st.sendChunk(p, frame)
		}
	}
}

// takesShared reports whether a shared manifest is from the depot, is new, and has room.
func (st *station) takesShared(from *peer, m *wire.Manifest) bool {
	name, held := m.Name(), 0
	for _, o := range st.plan.Offers() {
		if o.Shared && o.Name() == name {
			return false
		}
		if o.Shared && o.Class == m.Class {
			held++
		}
	}
	return !st.isServer() && !st.crosses(from) && held < maxShared
}

func (pl *puller) onSharedChunk(from *peer, chunk *wire.SharedChunk) {
	if !pl.crosses(from) && pl.plan.Take(pl.env.Uptime(), chunk) {
		pl.shareChunk(from, chunk)
		pl.pump()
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
