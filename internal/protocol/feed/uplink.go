package feed

import (
	"slices"
	"time"

	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
)

// This file answers the questions that the overlay and the agent have about downloads.

// Downloading reports whether verified chunks are crossing the depot's uplink, as far as this machine sees.
func (st *station) Downloading() bool { return st.plan.Downloading(st.env.Uptime()) }

// Yielding reports whether such a download will keep the uplink full for a while. Dials and rotations can wait for it.
func (st *station) Yielding() bool { return st.needsOver(fetch.Patience) && st.Downloading() }

func (st *station) needsOver(d time.Duration) bool {
	return slices.ContainsFunc(st.plan.Offers(), func(o *offer) bool { return o.Crossing() && st.plan.Left(o) > d })
}

// Supplied reports whether a newer head is on its way, so that a new link would bring it no sooner.
func (st *station) Supplied() bool { return st.Downloading() || st.awaitsAnswer() }

// awaitsAnswer reports whether a source that this node chose has only just been asked, or its answer waits for the processor.
func (st *station) awaitsAnswer() bool {
	return st.backlogged() || slices.ContainsFunc(st.settled, func(p *peer) bool {
		heardAt, owes := st.owes(p)
		return owes && p.failures == 0 && st.preferred(p) && st.env.Uptime()-heardAt < fetch.Hedge+st.plan.Slack
	})
}

// backlogged reports whether blocks or pages have come from a source that this node chose, and wait for the processor.
func (st *station) backlogged() bool {
	return len(st.replays) > 0 || slices.ContainsFunc(st.settled, func(p *peer) bool {
		continues := len(p.inbox) > 0 && p.inbox[0].Header.Height <= st.State().Height()+1 && p.pushed > st.State().Height()
		return p.failures == 0 && (continues || p.answersPosted > 0)
	})
}

// Dragging reports whether a download is so slow that another source is worth a dial.
func (st *station) Dragging() bool {
	return slices.ContainsFunc(st.plan.Offers(), func(o *offer) bool {
		return o.Crossing() && st.plan.Drags(st.env.Uptime(), o)
	})
}

// Fetching reports whether blocks above the head are still arriving, however slowly.
func (st *station) Fetching() bool {
	return slices.ContainsFunc(st.peers, func(p *peer) bool { return p.asked && p.Height > st.State().Height() && arrives(p.Link) })
}

// Flowing reports whether an object has lately been moving on a link, either way.
func (st *station) Flowing(link node.Link) bool {
	p := st.byLink[link]
	if p == nil {
		return false
	}
	heardAt, owes := st.plan.Owes(p)
	return arrives(link) || st.env.Uptime() < p.servedUntil || owes && st.env.Uptime()-heardAt < fetch.Limit/2
}

// arrives reports whether a frame is half here, and has not been given up. On a very slow line any stream stalls for seconds.
func arrives(link node.Link) bool { return link.Arriving() && link.Silence() < fetch.Limit/2 }

// Queued reports whether a link's handshake has stood in a queue, at either end of the path.
func (st *station) Queued(link node.Link) bool {
	return link.RoundTrip() >= max(longPath, st.usualTrip+longQueue)
}

// freeTrip is a link's round trip on a free line. Its own handshake may have stood in a queue.
func (st *station) freeTrip(p *peer) time.Duration {
	return min(p.Link.RoundTrip(), st.usualTrip+longQueue)
}

// gauge learns the uplink's usual round trip from a new link's handshake.
func (st *station) gauge(p *peer) {
	if trip := p.Link.RoundTrip(); st.crosses(p) && (st.usualTrip == 0 || trip < st.usualTrip) {
		st.usualTrip = trip
	}
	if st.crosses(p) && (st.Queued(p.Link) || p.Contact && p.Link.RoundTrip() >= longPath) {
		st.queuedUntil = st.env.Uptime() + fetch.Limit/2
	}
}

// yields reports whether a contact puts off its list of denials. The head that is on its way makes most of that needless.
func (st *station) yields(p *peer) bool {
	return p.Contact && st.env.Uptime()-p.since < fetch.Limit && st.crosses(p) && st.Queued(p.Link) && st.Downloading()
}

// Choked reports whether a link has met a full router, and a page would only stand in for the blocks between two heights.
// The page would take the line from the download that ends the need for all pages.
func (st *station) Choked(link node.Link, from, to uint64) bool {
	return link.RoundTrip() >= fullTrip && st.Queued(link) && !far(from, to)
}

// crosses reports whether what a peer sends is thought to come over this machine's uplink.
func (st *station) crosses(p *peer) bool {
	mate, _ := st.mate(p)
	return !st.isServer() && !mate && !st.inDepot(p)
}

func (st *station) wayOf(p *peer) fetch.Way {
	switch {
	case !st.crosses(p):
		return fetch.Near
	case (p.Follow != 0 || st.env.Uptime() < p.leadsUntil) && !st.hasParent():
		return fetch.Lead
	}
	return fetch.Standby
}

// preferred reports whether a peer is more than someone who dialled this node.
func (st *station) preferred(p *peer) bool { return p.Chosen || st.inAuthority(p) }

// LeaveToDepot is for a newcomer in a crowd. For a while it asks no signer or replica for what its parent will have.
func (st *station) LeaveToDepot() { st.depotUntil = st.env.Uptime() + fetch.Limit }

func (st *station) deferred(p *peer) bool {
	return st.env.Uptime() < st.depotUntil && st.inAuthority(p) && (p.Follow == 0 || st.State().Height() == 0)
}
