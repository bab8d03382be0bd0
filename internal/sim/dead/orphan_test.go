package dead

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// A wait inquires, inquires again of those that have not confirmed, and lists as off the machines that answered neither time.
// No signer can dial the orphan, which takes seconds to find out that its parent has died and that its spare link is broken.
func TestAWaitHearsAMachineWhoseParentHasJustDiedAndThatHasNoSpare(t *testing.T) {
	for name, switchedOff := range map[string][]int{"among running machines": {0}, "after others that are off": {0, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				orphan, refused := w.leeds[7], []trust.Target{w.york[7].target}
				w.part(orphan, w.leeds[1:2])
				for _, rank := range switchedOff {
					w.leeds[rank].PowerOff()
				}
				w.signers[0].Revoke(refused, func(ledger.Receipt, error) {})
				first := w.inquire(&wire.Inquiry{Refused: refused})
				if _, answered := first[orphan.target.Slot]; answered {
					w.t.Fatal("the tree still reaches the orphan")
				}
				var unconfirmed []uint32
				for _, m := range w.all {
					if !first[m.target.Slot] {
						unconfirmed = append(unconfirmed, m.target.Slot)
					}
				}
				second := w.inquire(&wire.Inquiry{Refused: refused, Only: wire.NewSlotSet(unconfirmed)})
				for rank, m := range w.leeds {
					_, answered := second[m.target.Slot]
					if off := !answered && !first[m.target.Slot]; off != slices.Contains(switchedOff, rank) {
						w.t.Errorf("%s would be listed with off=%v", m.Name, off)
					}
				}
			})
		})
	}
}
