package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// deny gives the leader denials at one instant, with no signer to submit them.
func (c *cluster) deny(denials ...trust.Denial) {
	c.t.Helper()
	for _, d := range denials {
		if err := c.leader().Feed().Deny(d); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestVR4ALeaderSealsHoldsAndOrdersBeforeARemovalMakesThemStale(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 300})
	n := c.network
	denials := []trust.Denial{n.Hold(1, 0, c.nextMachine())}
	denials = append(denials, n.Denial(n.Remove(1, 0, n.State.Height(), true)))
	for len(c.machines) > 1 { // more than one block takes
		denials = append(denials, n.Denial(n.Order(c.nextMachine())))
	}
	c.deny(denials...)
	c.await(5*time.Second, "the removal", func() bool { return c.head().Authority().Epoch == 1 })
	if left := c.head().Summary.Machines; left != 1 {
		t.Errorf("%d machines that were denied are still in", left-1)
	}
}

func TestVR4ARemovalThatWouldStopTheLogWaitsAndHoldsNothingBack(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2, signers: 7})
	n := c.network
	c.signers[2].Crash()
	c.signers[3].Crash()
	c.Run(5 * time.Second)
	removal := n.Change(func(change *trust.Change) {
		*change = *n.Remove(1, 0, n.State.Height(), true).Change
		change.Authority.Signers[2].Votes = 3
	})
	c.deny(n.Denial(removal))
	c.save(time.Second, c.revocation(0))
	c.save(time.Second, c.rotation())
	if c.Run(3 * time.Second); c.head().Authority().Epoch != 0 {
		t.Fatal("a removal was sealed after which the running signers are no quorum")
	}
	c.signers[2].Restart()
	c.signers[3].Restart()
	c.await(10*time.Second, "the removal", func() bool { return c.head().Authority().Epoch == 1 })
}

func TestVR6TheLeaderSealsAReasonBesideAHoldThatItHasAlready(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 3})
	reason, unsigned := &trust.Reason{Text: "stolen"}, *c.network.Hold(1, 0, c.nextMachine())
	unsigned.Motive.Reason = reason.Digest()
	hold := c.network.SignHold(unsigned)
	c.save(time.Second, c.rotation()) // opens the client's link
	c.Network.Delay = 20 * time.Millisecond
	c.deny(c.network.Hold(0, 0, c.nextMachine())) // keeps the leader busy
	c.Run(time.Millisecond)
	c.deny(hold)
	c.submit(hold.Update(nil))
	saved := c.save(time.Second, hold.Update(reason))
	block := trusttest.Must(c.leader().Ledger().Blocks(saved.receipt.Head.Height-1, 0))[0]
	if entries := trusttest.Must(block.Entries()); entries[0].Update.Reason == nil {
		t.Error("the hold was sealed without its reason")
	}
}

func TestALeaderThatHasAHoldAndItsReleaseSealsTheRelease(t *testing.T) {
	c := newCluster(t, shape{replicas: 3, machines: 2})
	n := c.network
	c.deny(n.Hold(1, 0, c.nextMachine()), n.Hold(2, 0, c.nextMachine()), n.Denial(n.Burn(1)))
	c.await(time.Second, "the release", func() bool { return c.head().Authority().Epoch == 1 })
	if c.Run(time.Second); c.head().Summary.Machines != 1 || c.leader().Feed().Blocklist().InForce() != 0 {
		t.Errorf("%d machines are in, and only the released signer's should be", c.head().Summary.Machines)
	}
}
