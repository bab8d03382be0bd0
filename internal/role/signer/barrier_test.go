package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/sim"
)

func TestNoEarlierAmendmentFollowsABarrier(t *testing.T) {
	t.Run("for all machines", func(t *testing.T) { testBarrier(t, false) })
	t.Run("for its machine", func(t *testing.T) { testBarrier(t, true) })
}

func testBarrier(t *testing.T, named bool) {
	c := newFirm(t)
	machine := c.enrol(2, 1)[0]
	c.settle()
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, submits := m.(*wire.Submit)
		return !submits || from != c.signers[0].node
	}
	wish := Wish{Machine: machine, Add: []string{"till"}}
	earlier, unsealed := c.amend(0, wish), func() int { return len(c.signers[0].outbox.Unsealed(trust.SequenceControl)) }
	c.await("the amendment is signed", func() bool { return unsealed() == 1 })
	signed := *c.signers[0].outbox.Unsealed(trust.SequenceControl)[0]
	if named {
		c.amend(1, Wish{Machine: machine}).must()
	} else {
		c.amend(1).must()
	}
	c.want(earlier.wait(), retry.ErrBehind)
	c.world.Intercept = nil
	sending := c.signers[1].outbox.Submit(signed) // a copy that was still on its way
	c.world.Run(2 * time.Second)
	sending.Cancel()
	c.wantTags(machine)
	c.amend(0, wish).must()
	c.wantTags(machine, "till")
}

func TestABarrierEndsNoAmendmentOfAnotherMachine(t *testing.T) {
	c := newFirm(t)
	machines := c.enrol(2, 2)
	c.settle()
	c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, submits := m.(*wire.Submit)
		return !submits || from != c.signers[0].node
	}
	earlier := c.amend(0, Wish{Machine: machines[0], Add: []string{"till"}})
	c.await("the amendment is signed", func() bool { return len(c.signers[0].outbox.Unsealed(trust.SequenceControl)) == 1 })
	before := c.signers[1].state().Height()
	if c.amend(1, Wish{Machine: machines[1]}).must().Head.Height <= before {
		t.Fatal("no barrier was logged")
	}
	c.world.Intercept = nil
	earlier.must()
	c.wantTags(machines[0], "till")
}

func TestNoWishIsFulfilledWhileAnApprovedAmendmentWaits(t *testing.T) {
	c := newFirm(t)
	machine := c.enrol(2, 1)[0]
	c.settle()
	c.stopReplicas()
	add, remove := []Wish{{Machine: machine, Add: []string{"wms"}}}, []Wish{{Machine: machine, Remove: []string{"wms"}}}
	check := func(wishes []Wish) error {
		plan, _ := c.signers[1].PlanAmend(wishes) // it may need approvals
		return c.signers[1].CheckUnchanged(wishes, plan)
	}
	p := c.propose(0, Draft{Amend: add}).must()
	c.world.Run(time.Second)
	c.check(check(remove))
	c.approve(p, 1)
	c.want(check(remove), ErrBusy)
	c.check(check(add))
}
