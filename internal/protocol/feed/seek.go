package feed

import (
	"slices"

	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A machine that a peer is ahead of catches up from its depot, and not from that peer. Its word goes up the tree until
// it meets a node that has the head. So however many contacts wait for a block, that block crosses the uplink once.

// seekEvery bounds how often a node passes such word up. Whoever waits repeats it.
const seekEvery = fetch.Hedge / 3

// SeekEntry says that traffic waits for the entry which a slot has at a height. The height may be a stranger's word.
// The caller repeats the call for as long as it waits.
func (f *Feed) SeekEntry(slot uint32, height uint64) {
	if height <= f.Sight().At(slot).Height() {
		return
	}
	f.pacer.CatchUp()
	f.Seek()
	f.SeekNewcomer(slot)
	if f.env.Uptime() < f.seekAgainAt {
		return
	}
	f.seekAgainAt = f.env.Uptime() + seekEvery
	source := f.supplier()
	for _, p := range f.settled {
		if p == source || p.Follow != 0 && p.far && f.inDepot(p) { // the latter is on trial, perhaps for a parent that has frozen
			f.send(p, wire.Encode(&wire.Seek{Slot: slot, Height: height}))
		}
	}
	if f.seeking != nil {
		f.seeking()
	}
}

// OnSeek sets the one function that is called whenever the node passes such word up, or has nobody to pass it to.
func (f *Feed) OnSeek(seeking func()) { f.seeking = seeking }

func (f *Feed) onSeek(from *peer, m *wire.Seek) {
	if from.Follower == 0 {
		return
	}
	f.pushOne(&from.Peer)
	if !f.isServer() {
		f.SeekEntry(m.Slot, m.Height)
	}
}

// AskProof asks the other end of a contact for a slot's page, and for the other pages that the machine needs beside it,
// unless another peer is about to send those. A machine for which blocks are cheaper pulls them instead.
//
// It leaves that to the depot only if the link has stood in a queue
// behind the depot's download, since pages for each of its contacts would leave no room for the blocks that end the need for them.
// A peer that has tried to bring its page has found room for it.
func (f *Feed) AskProof(link node.Link, slot uint32) {
	switch p, keeper := f.byLink[link], f.config.Evidence; {
	case p == nil || f.owesFront(p):
	case keeper != nil && keeper.PrefersBlocks() && p.Height > f.State().Height() && !f.leaps(p.Height):
		f.Hurry(link)
	case f.plan.Rank > 0 && f.hasParent() && f.crosses(p) && !f.leaps(p.Claim()) && f.Queued(link) && f.Downloading() && !p.triedPage:
		f.SeekEntry(slot, p.Claim())
	case keeper != nil && keeper.AwaitsHead() && !slices.ContainsFunc(f.settled, func(q *peer) bool { return f.answersSoon(q) && q.question.renews }):
		f.askForNeeds(p, true)
	default:
		f.askFor(p, []uint32{slot})
	}
}

// DepotSupplies reports whether SeekEntry can be expected to work: the machine follows a source, and that brings it heads or beacons.
// A depot that has been cut off is overdue until it has its whole roster, although its tree has pages long before.
func (f *Feed) DepotSupplies() bool {
	source := f.supplier()
	return source != nil && (!f.Overdue() || f.Downloading() || f.backlogged() || source.failures == 0 && source.Claim() > f.State().Height())
}

// supplier returns the node's parent, or else the source that it follows outside its depot, or nil.
func (st *station) supplier() *peer {
	if parent := st.parent(); parent != nil {
		return parent
	}
	if i := slices.IndexFunc(st.settled, func(p *peer) bool { return p.Follow != 0 && p.Marked && !st.inDepot(p) }); i >= 0 {
		return st.settled[i]
	}
	return nil
}
