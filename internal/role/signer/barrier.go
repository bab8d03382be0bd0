package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// Bar logs a barrier for the machines of some wishes, after which no signer's earlier amendment of those takes effect.
// Nor does a proposal that this signer holds, if it would undo a wish that is fulfilled.
func (s *Signer) Bar(wishes []Wish, why Motive, done func(ledger.Receipt, error)) {
	s.ifAmendable(why, done, func() {
		var slots, contested []uint32
		bySlot := map[uint32]*Wish{}
		for i, wish := range wishes {
			slots, bySlot[wish.Machine.Slot] = append(slots, wish.Machine.Slot), &wishes[i]
		}
		for _, h := range s.shelf.Listed() {
			if barred, err := s.view.KeptOut(&h.Proposal); err != nil {
				done(ledger.Receipt{}, err)
				return
			} else if h.Nonce < ledger.NonceAfter(barred) {
				continue // an earlier barrier has ended it
			}
			amends := h.Amends()
			undoes := func(m trust.Amend) bool { w := bySlot[m.Machine.Slot]; return w != nil && w.Contests(s.view, &m) }
			if i := slices.IndexFunc(amends, undoes); i >= 0 && !slices.Contains(contested, amends[i].Machine.Slot) {
				contested = append(contested, amends[i].Machine.Slot)
			}
		}
		if err := s.outbox.Enqueue(trust.NewRecord(ledger.NewBarrier(slots, contested, why.Permit)), done); err != nil {
			done(ledger.Receipt{}, err)
		}
	})
}
