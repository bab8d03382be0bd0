package signer

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust/trusttest"
)

func (c *cluster) planTheft(successor, stolen int) Review {
	s := c.signers[successor]
	removal := proposal.Removal{Signer: s.state().Authority().Signers[stolen].Name, Stolen: true, CutOff: new(uint64)}
	return trusttest.Must(s.Review(trusttest.Must(s.Draft(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{removal}}}))))
}

func TestARemovalsPlanCountsUnknownMachines(t *testing.T) {
	c, _, _ := recoveredWithout(t)
	if plan := c.planTheft(1, 0); len(plan.ShutOut) != 2 || plan.Unknown != 1 {
		t.Errorf("it shuts out %d, and is unsure of %d", len(plan.ShutOut), plan.Unknown)
	}
}

func TestARemovalsPlanCountsInheritedMachines(t *testing.T) {
	n := trusttest.New(1, 5)
	n.Enrol(4, "oslo", 3)
	n.Commit(n.Remove(4, 0, 1, false))
	if plan := startCluster(t, n, 1).planTheft(1, 0); plan.Adopted != 3 {
		t.Errorf("it hands over %d", plan.Adopted)
	}
}
