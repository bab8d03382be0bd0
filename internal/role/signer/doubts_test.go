package signer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/rows"
)

func TestARemovalIsNotDoneWhileAMachineThatAnotherKeptIsIn(t *testing.T) {
	t.Parallel()
	for _, sameCutOff := range []bool{false, true} {
		c := newCluster(t, 5)
		c.enrol(0, 1)
		late, early := c.head().Height(), uint64(0)
		if sameCutOff {
			early = late
		}
		machines := c.enrol(0, 3)
		intruder, accepted, agreed := machines[0], machines[1], machines[2]
		c.lockSigners(func() { c.approve(c.propose(1, stolen("signer-0", late, machines...)).must(), 2) })
		strict := c.submit(4, c.approve(c.propose(3, stolen("signer-0", early, agreed)).must(), 4))
		c.world.Run(time.Second)
		c.dropHealVotes() // or they would suspend those machines
		names := func(what, text string) {
			t.Helper()
			if !strings.Contains(text, "meshlock revoke") || !strings.Contains(text, intruder.Identity.String()) || strings.Contains(text, agreed.Identity.String()) {
				t.Errorf("%s says %q", what, text)
			}
		}
		names("the command", strict.wait().Error())
		c.world.Run(time.Minute)
		if !sameCutOff {
			names("the correction", c.submit(4, c.approve(c.propose(3, stolen("signer-0", early, agreed)).must(), 4)).wait().Error())
			c.settle()
		}
		names("its repeat", c.propose(3, stolen("signer-0", early, agreed)).wait().Error())
		c.signers[1].node.Crash()
		c.signers[1].node.Restart()
		c.world.Run(time.Minute)
		for _, s := range c.signers[1:] {
			names("the alarm", strings.Join(s.Status().Alarms, ""))
			s.Revouch([]trust.Target{accepted}, func(_ ledger.Receipt, err error) { c.check(err) })
		}
		c.revoke(1, intruder).must()
		c.world.Run(time.Minute)
		for _, s := range c.signers[1:] {
			if alarms := s.Status().Alarms; len(alarms) > 0 {
				t.Errorf("the alarm stays: %q", alarms)
			}
		}
		if err := c.propose(3, stolen("signer-0", early, agreed)).wait(); !errors.Is(err, ErrNothingToDo) {
			t.Errorf("a repeat after the operator has decided: %v", err)
		}
	}
}

func TestThePlanOfACorrectionNamesTheMachinesThatStayIn(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	late := c.head().Height()
	kept := c.enrol(0, 1)[0]
	c.enact(stolen("signer-0", late, kept), 1, 2)
	c.settle()
	if plan := trusttest.Must(c.signers[1].Review(c.propose(1, stolen("signer-0", 0)).must())); len(plan.StaysIn) != 1 || plan.StaysIn[0].Target() != kept {
		t.Errorf("the plan has %v", plan.StaysIn)
	}
}

func TestADraftThatWasNeverApprovedAsksForNoRevocation(t *testing.T) {
	c := newCluster(t, 5)
	kept := c.enrol(0, 1)[0]
	c.propose(1, stolen("signer-0", 0)).must()
	c.enact(stolen("signer-0", 0, kept), 1, 2)
	c.settle()
	if err := c.propose(1, stolen("signer-0", 0)).wait(); !errors.Is(err, ErrNothingToDo) {
		t.Error(err)
	}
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
	for i, s := range c.signers[1:] {
		if !strings.Contains(strings.Join(s.Status().Alarms, ""), intruder.Identity.String()) {
			t.Errorf("signer %d does not name the machine", 1+i)
		}
	}
}

func TestALostVouchIsNotBlamedForAnotherSignersRemoval(t *testing.T) {
	c := newCluster(t, 5)
	s, machine := c.signers[1], c.enrol(0, 1)[0]
	c.enact(stolen("signer-0", 0), 1, 2)
	for voucher, want := range map[trust.SignerID]int{0: 1, 3: 0} {
		rows.Put(s.ledger.Disk, rows.Key(rows.Doubts, machine.Identity), codec.Func(func(c *codec.Coder) {
			machine.Code(c)
			codec.Uint(c, &voucher)
			c.Bool(new(false))
		}))
		c.stopAndStart(1)
		if c.rest(); len(s.Status().Alarms) != want {
			t.Errorf("a doubt about signer %d raises %q", voucher, s.Status().Alarms)
		}
	}
}
