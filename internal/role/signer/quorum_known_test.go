package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// Every signer runs and the log goes on, but the replicas say that nobody votes.
// The removal must be enforced at once. That its seal waits for their word is an expected failure.
func TestAStolenSignersRemovalNeverWaitsForTheReplicasWord(t *testing.T) {
	c := newCluster(t, 6)
	thiefs := c.enrol(3, 1)[0]
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Health:
			m.Voters = nil
		case *wire.Standby:
			m.Keys = nil
		}
		return true
	}
	relink := func() {
		c.stopReplicas()
		c.startReplicas()
		c.world.Run(health.Round)
	}
	relink()
	c.orderRemoval(3, proposal.Removal{Stolen: true, CutOff: new(uint64)})
	for _, wait := range []time.Duration{time.Second, 3 * health.Round} {
		if c.world.Run(wait); c.gate(thiefs) == nil {
			t.Fatal("the thief's machine is in")
		}
	}
	if c.enrol(0, 1); c.head().Authority().Active(3) != nil {
		simtest.ExpectedFailure(t)("the stolen key keeps its vote and its approval, while other updates are sealed")
	}
	c.world.Intercept = nil
	relink()
	c.await("the removal", func() bool { return c.head().Authority().Active(3) == nil })
}
