package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestARecoveryEndsWhatASignerHeldBeforeItAndNothingAfterIt(t *testing.T) {
	for _, c := range []struct {
		lostEpochs int
		withheld   bool // no machine gives the blocks back
	}{{0, false}, {2, false}, {0, true}, {2, true}} {
		r := newRack(t, "oslo")
		r.keepPasts()
		for range c.lostEpochs {
			r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1, 2)
		}
		r.growLarge()
		r.world.Run(time.Second)
		r.restore(r.snapshot)
		late := r.signers[3]
		late.node.Crash()
		r.world.Run(time.Second)
		r.approveRecovery()
		r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
		r.world.Run(5 * time.Second)
		recovered := r.signers[0].db.Clone()
		r.run(0, r.head())
		r.signers[2].node.Crash()
		late.node.Restart()
		r.resumesWithin(20*time.Second, 3)

		r.signers[2].node.Restart()
		latest := r.growLarge()
		r.world.Run(time.Second)
		r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			_, blocks := m.(*wire.Blocks)
			return !blocks || !c.withheld
		}
		r.restore(recovered)
		for _, s := range r.signers {
			if r.world.Run(time.Second); !s.startup.SetBack() && s.ledger.State().Height() < latest.Height() {
				t.Errorf("a signer has forgotten height %d", latest.Height())
			}
		}
	}
}
