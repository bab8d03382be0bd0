package replica_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/client"
	"meshlock/internal/sim"
)

// insistOnChange submits a change again and again, as its approvers do.
func (c *cluster) insistOnChange(budget uint32) {
	change := c.network.Change(func(change *trust.Change) { change.Authority.Policy.Budget = budget })
	var insist func()
	insist = func() {
		c.client.Submit(&change, func(client.Receipt, error) { c.After(250*time.Millisecond, insist) })
	}
	insist()
}

func (c *cluster) refuseChangesAt(signer *sim.Node, refuses func(*trust.Change) bool) {
	c.refuseAt(signer, func(b *trust.Block) bool {
		return slices.ContainsFunc(trusttest.Must(b.Entries()), func(e trust.Entry) bool { return e.Update.Change != nil && refuses(e.Update.Change) })
	})
}

func TestAChangeThatOneNeededSignerRefusesHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Node){"another is down": (*sim.Node).Crash, "another is frozen": (*sim.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, shape{replicas: 3, machines: 2})
			lose(c.signers[0])
			c.refuseChangesAt(c.signers[1], func(*trust.Change) bool { return true })
			c.insistOnChange(20)
			c.Run(time.Second)
			c.save(5*time.Second, c.revocation(2))
			c.save(5*time.Second, c.rotation())
		})
	}
}

func TestOfTwoChangesTheOneThatANeededSignerTakesIsSealed(t *testing.T) {
	t.Parallel()
	for _, taken := range []uint32{20, 21} {
		c := newCluster(t, shape{replicas: 3, machines: 2})
		c.signers[0].Crash()
		c.refuseChangesAt(c.signers[1], func(change *trust.Change) bool { return change.Authority.Policy.Budget != taken })
		c.insistOnChange(20)
		c.insistOnChange(21)
		c.await(5*time.Second, "the change", func() bool { return c.head().Authority().Policy.Budget == taken })
	}
}
