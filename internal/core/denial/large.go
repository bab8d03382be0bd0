package denial

import (
	"slices"

	"meshlock/internal/core/trust"
)

// manyTargets makes a revocation large. Only approvers can make such a one, so few are ever open.
const manyTargets = 8

// A large revocation is searched where it lies. Entering a thousand machines in bySlot would cost a node more than
// the signatures do, and would come before it closes a single tunnel.
type large struct {
	*entry
	// order has each target's slot in the upper half of a word and its place in Targets in the lower, and is sorted.
	order []uint64
	// gone counts the first targets that the whole head shows to have gone.
	gone int
}

func newLarge(e *entry) *large {
	order := make([]uint64, len(e.Targets))
	for i := range e.Targets {
		order[i] = uint64(e.Targets[i].Slot)<<32 | uint64(i)
	}
	slices.Sort(order)
	return &large{entry: e, order: order}
}

// namings returns the revocations in force of machines in a slot that the whole head does not show to have gone.
func (set *Set) namings(slot uint32) []naming {
	found := slices.Clip(set.bySlot[slot])
	for _, l := range set.large {
		at, _ := slices.BinarySearch(l.order, uint64(slot)<<32)
		for ; at < len(l.order) && uint32(l.order[at]>>32) == slot; at++ {
			if t := l.Targets[uint32(l.order[at])]; !set.whole.Gone(t) {
				found = append(found, naming{l.entry, t})
			}
		}
	}
	return found
}

// settleLarge ends the large revocations whose machines have all gone.
func (set *Set) settleLarge() {
	var stay []*large
	for _, l := range set.large {
		for l.gone < len(l.Targets) && set.whole.Gone(l.Targets[l.gone]) {
			l.gone++
		}
		if l.gone < len(l.Targets) {
			stay = append(stay, l)
		} else {
			set.weigh(l.entry, -1)
			set.forget(l.entry)
		}
	}
	set.large = stay
}

// IDOf returns a denial's ID, without hashing a large revocation again if the set holds it.
func (set *Set) IDOf(d *trust.OldDenial) trust.Hash {
	for _, l := range set.large {
		if l.OldDenial == d {
			return l.id
		}
	}
	return d.ID()
}
