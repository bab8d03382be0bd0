package signer

import (
	"fmt"
	"slices"

	"meshlock/internal/role/signer/amend"
)

// CheckUnchanged is for the wishes that a plan finds fulfilled. It fails while an amendment of one of those machines has
// all its approvals and waits to be sealed, since no barrier stops that.
func (s *Signer) CheckUnchanged(wishes []Wish, plan amend.Plan) error {
	waiting := map[uint32]string{}
	for _, h := range s.shelf.Listed() {
		if h.Missing() > 0 {
			continue
		}
		for _, m := range h.Amends() {
			if entry := s.state().Entry(m.Machine.Slot); m.Machine.In(entry) && entry.Binding.Amended == m.After {
				waiting[m.Machine.Slot] = h.ID()
			}
		}
	}
	for _, k := range plan.Machines {
		delete(waiting, k.Slot)
	}
	if i := slices.IndexFunc(wishes, func(w Wish) bool { return waiting[w.Machine.Slot] != "" }); i >= 0 {
		return fmt.Errorf("%w: proposal %s has all its approvals, and is yet to change one of those machines", ErrBusy, waiting[wishes[i].Machine.Slot])
	}
	return nil
}
