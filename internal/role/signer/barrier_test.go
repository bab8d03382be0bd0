package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/sim"
)

func (c *cluster) bar(signer int, wishes ...Wish) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].Bar(wishes, Motive{}, r.done)
	return r
}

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
		c.bar(1, Wish{Machine: machine}).must()
	} else {
		c.bar(1).must()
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
	if c.bar(1, Wish{Machine: machines[1]}).must().Head.Height <= before {
		t.Fatal("no barrier was logged")
	}
	c.world.Intercept = nil
	earlier.must()
	c.wantTags(machines[0], "till")
}

func TestABarrierEndsOnlyTheProposalsThatWouldUndoAWish(t *testing.T) {
	for _, test := range []struct {
		wish  Wish
		voids bool
	}{{Wish{Remove: []string{"wms"}}, true}, {Wish{Clear: true}, true}, {Wish{Remove: []string{"till"}}, false}, {Wish{Add: []string{"wms"}}, false}} {
		for _, complete := range []bool{false, true} {
			c := newFirm(t)
			test.wish.Machine = c.enrol(2, 1)[0]
			c.settle()
			draft := Draft{Amend: []Wish{{Machine: test.wish.Machine, Add: []string{"wms"}}}}
			p := c.propose(0, draft).must()
			c.world.Run(time.Second)
			c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
				submit, is := m.(*wire.Submit)
				return !is || submit.Update.Kind != trust.KindAmendment
			}
			if complete {
				c.approve(p, 1)
			}
			c.bar(2, test.wish).must()
			c.settle()
			if c.world.Intercept = nil; !complete {
				_, _ = c.signers[1].Approve(p) // the tags show what came of it
			}
			if c.world.Run(time.Minute); test.voids {
				c.wantTags(test.wish.Machine)
				c.approve(c.propose(0, draft).must(), 1)
				c.world.Run(time.Second)
			}
			c.wantTags(test.wish.Machine, "wms")
		}
	}
}
