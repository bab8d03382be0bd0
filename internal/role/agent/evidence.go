package agent

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// evidenceKeeper is the feed's view of a machine that may know more than its whole head.
type evidenceKeeper struct{ *Agent }

// Needs lists the machine itself, those that wait to be peers, the live ones, and those that wait to read.
func (a evidenceKeeper) Needs() []uint32 {
	slots := []uint32{a.ownSlot()}
	for _, w := range a.wants {
		slots = append(slots, w.slot)
	}
	for _, c := range a.contacts.list() {
		if c.theirs != nil && !c.admitted {
			slots = append(slots, c.theirs.Credential.Slot)
		}
	}
	for p := range a.peers.All() {
		slots = append(slots, p.Credential.Slot)
	}
	return slices.Concat(slots, a.guard.Unproved())
}

func (a evidenceKeeper) Stored() *trust.Sight { return a.head }

// Accepts takes no page from below the floor. It would let nobody talk, but a former machine could read by it.
func (a evidenceKeeper) Accepts(height uint64, newest *trust.Trail) bool {
	return height >= a.floor && a.keys.onPinnedPath(newest)
}

func (a evidenceKeeper) Proved(sight *trust.Sight) {
	a.chain.Lead(sight)
	a.enforceHead(nil)
	a.chain.Save()
	a.guard.Review()
}

// tellStored follows each write.
func (a *Agent) tellStored() {
	if tell, proved := a.cfg.Observer.Evidence, a.chain.Proved(); tell != nil && a.Stored() != nil && proved != a.toldStored && !proved.Known.Whole() {
		a.toldStored = proved
		tell(proved, true)
	}
}

// ownSlot is a replica's word while the machine joins, and beyond every roster before that.
func (a *Agent) ownSlot() uint32 {
	if a.self.credential != nil {
		return a.self.credential.Slot
	}
	if a.joining != nil && a.joining.offer.Credential != nil {
		return a.joining.offer.Credential.Slot
	}
	return roster.MaxSlots
}
