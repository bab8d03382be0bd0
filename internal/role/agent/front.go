package agent

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

// frontKeeper is the feed's view of a machine whose head may be ahead of its roster.
type frontKeeper struct {
	*store.Fill
	agent *Agent
}

// Needs lists, after the live peers, the machine itself, those that wait to be peers, those that are denied, and those that wait to read.
func (k frontKeeper) Needs() (live, others []uint32) {
	a := k.agent
	for _, p := range a.peers.live {
		live = append(live, p.Credential.Slot)
	}
	others = append(others, a.ownSlot())
	for _, w := range a.wants {
		others = append(others, w.slot)
	}
	for _, c := range a.contacts {
		if c.theirs != nil && !c.admitted {
			others = append(others, c.theirs.Credential.Slot)
		}
	}
	return live, slices.Concat(others, a.denials.Slots(), a.guard.Unproved())
}

func (k frontKeeper) Stored() *trust.Sight           { return k.agent.head }
func (k frontKeeper) Accepts(head *trust.Trail) bool { return k.agent.keys.onPinnedPath(head) }

func (k frontKeeper) Lead(front *trust.Sight) {
	a := k.agent
	a.chain.Lead(front)
	a.enforceHead(nil)
	a.chain.Save()
	a.guard.Review()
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

// likely returns a slot's entry at the head or, if that is not known, in the last whole
// roster. It says where to dial and whom to ask, and must decide nothing else.
func (v *view) likely(slot uint32) roster.Entry {
	if entry, known := v.head.Known.Entry(slot); known {
		return entry
	}
	return v.older.Entry(slot)
}
