package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

// These are expected failures, of orders that come late or cross.

// Approvals name the authority that they replace only by its epoch's number.
func TestACoordinatorCannotSubmitALostBranchsChange(t *testing.T) {
	c := newCluster(t, 5)
	lost := trusttest.Must(c.signers[0].Draft(setBudget(7))).Change
	lost.Authority.Epoch++ // that branch had one change, and kept the first secrets
	c.replaceSecrets(trust.Secret{1})
	c.settle()
	c.send(trust.Update{Kind: trust.KindChange, Change: lost, Approvals: c.net.Approve(lost.Statement(c.net.ID))})
	c.world.Run(time.Minute)
	simtest.ExpectFault(t, !slices.Equal(c.head().Authority().Disablements, []trust.Hash{trust.Secret{1}.Hash()}), "the replaced secrets are back")
}

// The release is complete before the outage ends. Its signer returns a moment after the other.
func TestAReleaseThatIsCompletedInAnOutageOutrunsAnotherSignersDenial(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.stopReplicas()
	c.revoke(3, target)
	c.approve(c.propose(0, Draft{Release: "signer-3"}).must(), 1)
	c.world.Isolate(c.signers[1].node)
	c.startReplicas()
	c.world.Run(10 * time.Second)
	c.world.Heal()
	c.world.Run(time.Minute)
	simtest.ExpectFault(t, c.gate(target) != nil, "the released machine is revoked")
}

// The stricter removal has the same cut-off, and is completed by a signer that is cut off until the other is sealed.
func TestEverySignerNamesAKeptMachineIfTheCutOffsAreEqual(t *testing.T) {
	c := newCluster(t, 6)
	c.enrol(0, 1)
	cutOff := c.head().Height()
	intruder := c.enrol(0, 1)[0]
	c.settle()
	c.world.Isolate(c.signers[4].node)
	c.submit(4, c.approve(c.propose(3, stolen("signer-0", cutOff)).must(), 4))
	c.submit(2, c.approve(c.propose(1, stolen("signer-0", cutOff, intruder)).must(), 2)).must()
	c.world.Heal()
	c.world.Run(2 * time.Minute)
	if c.gate(intruder) == nil && len(c.signers[4].Status().Alarms) == 0 {
		t.Error("no signer names the machine")
	}
	simtest.ExpectFault(t, c.gate(intruder) == nil && len(c.signers[1].Status().Alarms) == 0, "the other signers raise no alarm")
}

// Only the command that proposes calls the new replicas.
func TestReplicasThatHaveStoppedByTheLastApprovalDoNotEndTheSealing(t *testing.T) {
	c := newCluster(t, 4)
	var present []string
	for _, replica := range c.head().Authority().Coordinators {
		present = append(present, replica.Address)
	}
	absent := []trust.Coordinator{{Address: "127.0.9.1:7400", Key: trust.GenerateKey(c.net.Entropy).Public()}}
	c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{SetReplicas: absent, DropReplicas: present}}).must(), 1))
	c.world.Run(time.Minute)
	before := c.head().Height()
	c.admit(0, c.net.NewMachine("york"))
	c.world.Run(time.Minute)
	if c.head().Height() == before {
		t.Error("nothing is sealed")
	}
}
