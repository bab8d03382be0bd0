package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

func (c *cluster) suspend(signer int, machines ...trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Suspend(machines, Motive{}, r.done)
	return r
}

func (c *cluster) resume(signer int, machines ...trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Resume(machines, Motive{}, r.done)
	return r
}

func TestASignerResumesWhatItAloneHasSuspended(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 2)
	suspended := c.suspend(1, machines...)
	c.want(c.resume(1, machines...).wait(), ErrUnsealed)
	if receipt := suspended.must(); receipt.Update == (trust.Hash{}) {
		t.Errorf("the receipt is %+v", receipt)
	}
	c.suspend(1, machines...).must()
	c.settle()
	if c.want(c.gate(machines[0]), trust.ErrSuspended); c.head().Budget(1) != 14 {
		t.Errorf("the budget is %d", c.head().Budget(1))
	}
	c.want(c.resume(2, machines[0]).wait(), trust.ErrTooFewApprovals)
	for range 2 {
		c.resume(1, machines[0]).must()
		c.check(c.gate(machines[0]))
	}

	c.suspend(2, machines[1]).must()
	c.settle()
	for signer := 1; signer <= 2; signer++ {
		c.want(c.resume(signer, machines...).wait(), trust.ErrTooFewApprovals)
	}
	c.enact(Draft{Resume: machines}, 1, 3)
	c.check(c.gate(machines[1]))
	c.want(c.propose(1, Draft{Resume: machines}).wait(), ErrNothingToDo)
}

func TestARevocationBlocksAMachineThroughAResumption(t *testing.T) {
	c := newCluster(t, 4)
	machine := c.enrol(0, 1)[0]
	c.suspend(1, machine).must()
	c.settle()
	c.world.Isolate(c.signers[2].node)
	revoked := c.revoke(2, machine)
	c.resume(1, machine).must()
	c.world.Heal()
	revoked.must()
	c.want(c.gate(machine), trust.ErrNoSuchMachine)
}

func TestAResumptionThatIsLateEndsNoLaterSuspension(t *testing.T) {
	c := newCluster(t, 4)
	machine := c.enrol(0, 1)[0]
	c.suspend(1, machine).must()
	c.settle()
	p := c.propose(0, Draft{Resume: []trust.Target{machine}}).must()
	c.world.Isolate(c.signers[1].node)
	resumed := c.resume(1, machine)
	c.suspend(2, machine).must()
	c.world.Run(time.Second)
	_, err := c.signers[3].Approve(p)
	c.want(err, ErrOvertaken)
	c.world.Heal()
	c.want(resumed.wait(), trust.ErrSuspendedAgain)
	c.want(c.gate(machine), trust.ErrSuspended)
}

func TestAResumptionOfARevokedMachineIsNoSuccess(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 1)
	c.suspend(1, machines...).must()
	c.settle()
	p := c.propose(0, Draft{Resume: machines}).must()
	c.revoke(2, machines...).must()
	c.settle()
	_, err := c.signers[3].Approve(p)
	c.want(err, ErrOvertaken)
}

func TestAThiefsRemovalSuspendsAgainWhatItResumedOrStillCould(t *testing.T) {
	c := newCluster(t, 5)
	machines := c.enrol(1, 3)
	early, freed, held := machines[0], machines[1], machines[2]
	c.suspend(0, machines...).must()
	c.resume(0, early).must()
	cutOff := c.head().Height()
	c.resume(0, freed).must()
	c.settle()
	c.enact(stolen("signer-0", cutOff), 1, 2)
	c.check(c.gate(early))
	for _, machine := range []trust.Target{freed, held} {
		if standing := c.signers[1].view.Standing(machine); standing.Holder != roster.Approvers {
			t.Errorf("slot %d stands as %+v", machine.Slot, standing)
		}
	}
}

func TestAReinstatedMachineKeepsItsNameAndAddressAndNoOldStatementBlocksIt(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 2)
	was := *c.newest().ledger.Directory().Target(machines[0])
	replayed := c.complete(Draft{Revoke: machines[:1]}, 2, 3)
	c.revoke(1, machines[0]).must()
	c.settle()
	back := Draft{Reinstate: machines}
	c.propose(1, back).must()
	c.rest()
	c.submit(2, c.propose(2, back).must()).must() // another voucher joins the same proposal
	c.settle()
	k := c.newest().ledger.Directory().ByIdentity(was.Identity)
	if k == nil || k.Subject != was.Subject || k.Host() != was.Host() || !k.AwaitsKey() {
		t.Fatalf("it is back as %+v", k)
	}
	c.want(c.propose(1, back).wait(), ErrNothingToDo)
	_, err := c.signers[0].Import(replayed)
	c.want(err, ErrOvertaken)
	c.check(c.signers[0].feed.Deny(replayed.Denials()[0]))
	if c.rest(); !c.head().Holds(k.Target()) || c.signers[0].Denials().Blocks(k.Target()) {
		t.Error("an old order blocks it")
	}
	c.wantLapsed(false)
}

func TestAReinstatementIsRefusedWhileItsNameIsTaken(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 1)
	name := c.newest().ledger.Directory().Target(machines[0]).Name
	c.revoke(1, machines...).must()
	c.settle()
	p := c.propose(1, Draft{Reinstate: machines}).must()
	c.admit(0, calledBy(c.net, c.net.NewMachine("depot"), name, "depot")).must()
	c.settle()
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrNameTaken)
}

func TestNobodyApprovesTheReinstatementOfAMachineUnderAnotherName(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 1)
	k := *c.newest().ledger.Directory().Target(machines[0])
	c.revoke(1, machines...).must()
	c.settle()
	k.Name = "payroll"
	p := proposal.New(&c.head().Trail)
	c.check(p.Reinstate([]trust.Returning{trust.NewReturning(&k, trust.Tagging{}, 3, c.net.Signers[3].Signing.Sign(k.VouchStatement(c.net.ID)))}, trust.Motive{}))
	_, err := c.signers[2].Approve(p)
	c.want(err, trust.ErrMalformed)
}

// The signer has missed the revocation and the reinstatement, so its hold names an admission that has ended.
func TestARevocationOfAnOldAdmissionIsNoSuccess(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 1)
	c.world.Isolate(c.signers[3].node)
	c.revoke(1, machines...).must()
	c.world.Run(time.Second)
	c.submit(2, c.approve(c.propose(1, Draft{Reinstate: machines}).must(), 2)).must()
	late := c.revoke(3, machines...)
	c.world.Run(time.Minute)
	c.world.Heal()
	c.want(late.wait(), ErrSignAgain)
	c.rest()
	c.wantLapsed(true)
	c.revoke(3, machines...).must()
	if c.wantLapsed(false); c.newest().ledger.Directory().ByIdentity(machines[0].Identity) != nil {
		t.Error("the machine is in")
	}
}
