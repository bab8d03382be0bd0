package fleet

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// One machine blocks a peer for the thief. Every other node is full of the thief's denials of machines that never join.
func TestG4SealingEndsADenialThatFindsEveryOtherNodeFull(t *testing.T) {
	variants(t, mostlyOff, []string{"as news", "muted"}, func(f *fleet, spread string) {
		holder, victim, budget := f.machines[3], f.machines[4], f.newest().authority.Policy.Budget
		victim.doomed = true
		if spread == "muted" {
			for range 3 {
				for slot := range budget - 1 {
					d := f.denial(thief, trust.Target{Slot: 1000 + slot, Admitted: f.newest().height + 1}, 1)
					f.require(f.machines[0].agent.Deny(d) == nil, "the script: no room")
				}
				f.run(time.Second)
				f.extendAtRest(func() {
					f.commit(f.network.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{{Slot: 999, Admitted: 1}}}))
				})
				f.run(20 * time.Second)
			}
		}
		f.island(holder)
		f.require(holder.agent.Deny(f.denial(thief, victim.tunnel.own.Target(), 1)) == nil, "the script: no room")
		f.denyMachinesToCome(1)
		f.within(time.Minute, "G4, with sealing up", func() error {
			if f.machines[0].agent.State().Budget(thief) > 0 {
				return errors.New("a machine is full, and the thief has budget left")
			}
			return nil
		})
		f.Heal()
		f.await("G4", func() error {
			if holder.agent.Denials().Len() > 0 {
				return fmt.Errorf("%s still blocks for the thief", describe(holder))
			}
			return nil
		})
		f.mustTalk("G4", holder, victim)
	})
}
