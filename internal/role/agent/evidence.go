package agent

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

// evidenceKeeper is the feed's view of a machine that may know more than its whole head.
type evidenceKeeper struct{ *Agent }

// Needs lists the machine itself, those that wait to be peers, the live and the answered ones, and those that wait to read.
func (a evidenceKeeper) Needs() []uint32 {
	slots := append([]uint32{a.ownSlot()}, a.undecided()...)
	if !a.inStep() || a.gateAwaitsPages() {
		for p := range a.peers.All() {
			slots = append(slots, p.Credential.Slot)
		}
		slots = append(slots, a.meetings.Unconfirmed()...)
	}
	return slices.Concat(slots, a.guard.Unproved())
}

func (a evidenceKeeper) Awaited() []uint32 { return slices.Concat(a.undecided(), a.guard.Unproved()) }

// undecided lists the machines that wait to be peers.
func (a evidenceKeeper) undecided() (slots []uint32) {
	for _, w := range a.wants {
		slots = append(slots, w.slot)
	}
	for _, c := range a.contacts.list() {
		if c.theirs != nil && !c.admitted {
			slots = append(slots, c.theirs.Credential.Slot)
		}
	}
	return append(slots, a.meetings.Awaited()...)
}

func (a evidenceKeeper) AwaitsHead() bool {
	return a.ready() != nil || a.gateAwaitsPages() || a.await.wanted > a.head.At(a.ownSlot()).Height()
}

// The gate moves to a checkpoint only with the pages of all live peers, and each later peer then needs its page too.
// With more than fewPeers, those pages are more bytes than any blocks that a machine replays.
const fewPeers = 16

func (a evidenceKeeper) PrefersBlocks() bool {
	return a.peers.Len() > fewPeers && a.inStep() && !a.feed.Yielding() && !a.feed.Starved()
}

func (a evidenceKeeper) gateAwaitsPages() bool { return a.peers.HeldBack() && !a.PrefersBlocks() }

// inStep reports whether the machine follows the log, and any evidence that it has is only a little ahead. A contact has then shown it one page.
// It judges the other slots as it did before that, or one caller's proof would make it fetch a page for every peer and every later caller.
func (a *Agent) inStep() bool { return a.relay != nil && a.relay.WasLevel() && a.feed.Near() }

// knowsLately reports whether the machine may judge a slot without first asking for its newest page. A page from below the gate's head lets nobody in.
func (a *Agent) knowsLately(slot uint32) bool {
	if a.head.Known.Knows(slot) {
		return true
	}
	counts := a.feed.Renewed(slot) || a.inStep() && a.head.Entry(slot).Occupied() && a.gateView().Proves(slot)
	return counts && a.peers.Head().Known.Knows(slot)
}

func (a evidenceKeeper) Stored() *trust.Sight { return a.head }

// Accepts takes no page from below the floor. It would let nobody talk, but a former machine could read by it.
func (a evidenceKeeper) Accepts(height uint64, newest *trust.Trail) bool {
	return height >= a.floor && a.keys.onPinnedPath(newest)
}

// Proved stores all the evidence anew. Unless the machine waits for that, one write follows all the proofs that have been read.
func (a evidenceKeeper) Proved(sight *trust.Sight) {
	awaited := a.AwaitsHead()
	a.chain.Lead(sight)
	a.enforceHead(nil)
	if awaited {
		a.chain.Save()
	} else {
		a.env.After(0, a.chain.Save)
	}
	a.guard.Review()
}

// headMoved follows the gate. A checkpoint above the whole head becomes the floor, which no restart lowers.
func (a *Agent) headMoved(head *trust.Sight) {
	if owed := a.kept.journal.Owed(); !head.Known.Whole() && owed.Height < head.Height() {
		a.kept.journal.Owe(store.Owed{Unknown: owed.Unknown, Height: head.Height()})
		a.setFloor()
	}
}

// Reported returns the head by which a restart would judge, or nil if none is durable.
func (a *Agent) Reported() *trust.Sight {
	stored := a.Stored()
	if stored != nil && a.storedAhead != nil && a.storedAhead.Height() > stored.Height() {
		return a.storedAhead
	}
	return stored
}

// tellStored follows each write.
func (a *Agent) tellStored() {
	if head := a.peers.Head(); head.Known.Whole() {
		a.storedAhead = nil
	} else if a.kept.journal.Saved() && a.chain.Proved().Height() >= head.Height() {
		a.storedAhead = head
	}
	if tell, proved := a.cfg.Observer.Evidence, a.chain.Proved(); tell != nil && a.Stored() != nil && proved != a.toldStored && !proved.Known.Whole() {
		a.toldStored = proved
		tell(proved, true)
	}
}

// ownSlot is a replica's word while the machine joins, and beyond every roster before that.
func (a *Agent) ownSlot() uint32 {
	if own := cmp.Or(a.comeback.offer, a.self.credential); own != nil {
		return own.Slot
	}
	if a.joining != nil && a.joining.offer.Credential != nil {
		return a.joining.offer.Credential.Slot
	}
	return roster.MaxSlots
}
