package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
)

func TestARetirementThatWasDraftedBeforeADenialStillRevokesFirst(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 1)
	p := c.propose(1, retire("signer-0")).must()
	c.stopReplicas()
	c.denyAndDie(targets...)
	c.startReplicas()
	if c.submit(2, c.approve(p, 2)).must(); c.head().Holds(targets[0]) {
		t.Fatal("the machine is back in")
	}
}

func TestASignerStaysStoppedWhenAnothersRemovalIsProposedToo(t *testing.T) {
	c := newCluster(t, 5)
	for _, name := range []string{"signer-2", "signer-1", "signer-3"} {
		c.propose(4, retire(name)).must()
	}
	c.world.Run(2 * health.Round)
	c.want(c.admit(2, c.net.NewMachine("depot")).wait(), ErrStopped)
	c.enrol(1, 1)
	c.enrol(3, 1)
}

func TestAThiefWhoNamesEachSignerFirstStopsOnlyOne(t *testing.T) {
	c := newCluster(t, 5)
	c.signers[4].node.Crash()
	for id, s := range c.signers[:4] {
		p := proposal.New(&c.head().Trail)
		c.check(p.Add(c.net.Remove(trust.SignerID(id), 4, 0, false).Change))
		c.check(p.Approve(c.net.Signers[4].Signing))
		s.approver.Receive(p, false)
	}
	c.world.Run(2 * health.Round)
	if stopped := slices.DeleteFunc(slices.Clone(c.signers[:4]), func(s *testSigner) bool { return !s.Status().Stopped }); len(stopped) != 1 {
		t.Errorf("%d signers are stopped", len(stopped))
	}
}

func TestARetiredSignerGetsTheReceiptOfItsRetirement(t *testing.T) {
	c := newCluster(t, 5)
	c.enrol(0, 1)
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		return to != c.signers[0].node || m.Kind() != new(wire.Receipt).Kind()
	}
	receipt := c.enact(retire("signer-0"), 1, 2)
	c.await("its block", func() bool { return c.signers[0].state().Head() == receipt.Head })
	c.world.Run(5 * time.Second)
	c.world.Intercept = nil
	saved := expect[struct{}](c)
	c.signers[0].AwaitSaved(receipt.Head.Height, func(err error) { saved.done(struct{}{}, err) })
	saved.must()
}

func TestARetirementDoesNotWaitForAnApproverThatHasGoneDown(t *testing.T) {
	c := newCluster(t, 7)
	targets := c.enrol(2, 1)
	p := c.approve(c.propose(1, retire("signer-0")).must(), 2)
	c.stopReplicas()
	c.denyAndDie(targets...)
	c.startReplicas()
	c.signers[2].node.Crash()
	if c.submit(3, c.approve(p, 3)).must(); c.head().Holds(targets[0]) {
		t.Fatal("the machine is back in")
	}
}

func TestARetirementAfterARecoveryLetsInNoDeniedMachineThatJoinedInTheLostBlocks(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"alone", "with approvals", "by its address, before it rotated"} {
		t.Run(how, func(t *testing.T) {
			r := newRack(t, "oslo")
			m := r.net.NewMachine("oslo")
			k := r.admit(0, m).must().Credential
			var d trust.Denial = r.net.SignHold(trust.Hold{Signer: 3, Machine: k.Target().Ref()})
			if how == "with approvals" {
				d = r.complete(Draft{Revoke: []trust.Target{k.Target()}}, 0, 1).Denials()[0]
			} else if how != "alone" {
				d = r.net.SignHold(trust.Hold{Signer: 3, Machine: trust.RefAt(k.Slot, r.head().Roster.Entry(k.Slot), r.head().Height())})
			}
			r.send(trust.NewRotation(r.net.ID, m.Identity, k.Target(), 1, r.net.NewMachine("oslo").Application.NodeKey, k.Address)).must()
			r.settle()
			r.loseLaterBlocks(d)
			if r.enact(retire("signer-3"), 0, 1); r.head().Holds(k.Target()) && !r.signers[0].Denials().Blocks(k.Target()) {
				t.Fatal("it is back in")
			}
		})
	}
}

// rivalRemovals has signer 0 deny a machine in an outage, which goes on. Signer 1 then proposes the same removal of
// signer 0 twice: one revokes the machine, and one releases it.
func rivalRemovals(t *testing.T, how proposal.Removal) (c *cluster, denied trust.Target, revoking, releasing *proposal.Proposal) {
	c = newCluster(t, 6)
	denied = c.enrol(1, 1)[0]
	c.settle()
	c.stopReplicas()
	c.check(c.signers[1].feed.Deny(c.denialOfZero(denied)))
	propose := func(release bool) *proposal.Proposal {
		how.Signer, how.Release = "signer-0", release
		return c.approve(trusttest.Must(c.signers[1].Draft(remove(how))), 1)
	}
	return c, denied, propose(false), propose(true)
}

// endOutageWith seals one of the rivalRemovals.
func (c *cluster) endOutageWith(p *proposal.Proposal) {
	if len(p.Change().Burn) > 0 {
		c.dropRevocations() // or the leader would seal the hold first
		defer func() { c.world.Intercept = nil }()
	}
	sealed := c.submit(1, c.approve(p, 2))
	c.startReplicas()
	sealed.must()
}

func TestARemovalIsNotDoneBecauseARivalWithTheSameChangeIs(t *testing.T) {
	for _, releaseWins := range []bool{true, false} {
		c, _, winner, loser := rivalRemovals(t, proposal.Removal{})
		if releaseWins {
			winner, loser = loser, winner
		}
		c.endOutageWith(winner)
		c.settle()
		_, err := c.signers[3].Approve(loser)
		c.want(err, trust.ErrWrongEpoch)
		if review := trusttest.Must(c.signers[3].Approve(winner)); !review.Done {
			t.Errorf("the sealed one is not done: %v", review.Problem)
		}
	}
}

func TestARetirementThatIsApprovedInAnOutageRevokesAfterIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c, denied, revoking, _ := rivalRemovals(t, proposal.Removal{})
		c.signers[1].node.Crash() // it alone holds the denial
		c.approve(revoking, 5)
		c.world.Run(time.Minute)
		if restart {
			c.signers[5].node.Restart()
		}
		c.startReplicas()
		c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
		c.want(c.gate(denied), trust.ErrNoSuchMachine)
	}
}

func TestARemovalAndItsRevocationsLeaveTogether(t *testing.T) {
	for _, how := range []proposal.Removal{{}, {Stolen: true, CutOff: new(uint64)}} {
		c, denied, revoking, _ := rivalRemovals(t, how)
		c.world.Isolate(c.signers[5].node)
		c.approve(revoking, 5)
		if set := c.signers[5].Denials(); set.Stolen(0) != how.Stolen || !set.Blocks(denied) {
			t.Errorf("stolen: %t; the removal is out: %t; the revocation is out: %t", how.Stolen, set.Stolen(0), set.Blocks(denied))
		}
	}
}

// The signer cannot tell its own isolation from an outage, so it sends out what it completes. No other node takes that.
func TestAVoidRemovalThatALaggingSignerCompletesRevokesNothing(t *testing.T) {
	for _, how := range []proposal.Removal{{}, {Stolen: true, CutOff: new(uint64)}} {
		c, denied, revoking, releasing := rivalRemovals(t, how)
		c.world.Isolate(c.signers[5].node)
		c.endOutageWith(releasing)
		late := c.submit(5, c.approve(revoking, 5))
		c.world.Run(time.Minute)
		c.world.Heal()
		c.want(late.wait(), trust.ErrWrongEpoch)
		c.rest()
		if c.check(c.gate(denied)); !names(c.signers[5].Denials().Trouble().Stale, denied) {
			t.Errorf("the signer that enforces it reports %+v", c.signers[5].Denials().Trouble())
		}
	}
}

func TestARetirementThatAVouchOvertakesShutsOutNobodyAndCanBeRepeated(t *testing.T) {
	c := newCluster(t, 5)
	var late *result[Admitted]
	c.lockSigners(func() { late = c.admit(0, c.net.NewMachine("depot")) })
	first := c.submit(2, c.approve(c.propose(1, retire("signer-0")).must(), 2))
	c.world.Intercept = nil
	c.want(first.wait(), trust.ErrVouchedAfterCutOff)
	c.settle()
	c.enact(retire("signer-0"), 1, 2)
	c.check(c.gate(late.must().Credential.Target()))
}
