package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim/simtest"
)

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

// staysInAfterAVoidRemoval has a signer that is cut off complete the revoking removal, after the releasing one is sealed.
func staysInAfterAVoidRemoval(t *testing.T, how proposal.Removal) bool {
	c, denied, revoking, releasing := rivalRemovals(t, how)
	c.world.Isolate(c.signers[5].node)
	c.endOutageWith(releasing)
	late := c.submit(5, c.approve(revoking, 5))
	c.world.Run(time.Minute)
	c.world.Heal()
	c.world.Run(time.Minute)
	if c.gate(denied) != nil {
		return false
	}
	c.want(late.wait(), trust.ErrWrongEpoch)
	return true
}

// This is an expected failure. A retirement that waited for a quorum instead would be lost to any other change.
func TestAVoidRetirementThatALaggingSignerApprovesRevokesNothing(t *testing.T) {
	fail := simtest.ExpectedFailure(t)
	if !staysInAfterAVoidRemoval(t, proposal.Removal{}) {
		fail("the released machine is revoked")
	}
}

// This is an expected failure. The signer cannot tell its own isolation from an outage, in which a thief's removal must go out.
func TestAVoidRemovalOfAThiefThatALaggingSignerApprovesRevokesNothing(t *testing.T) {
	fail := simtest.ExpectedFailure(t)
	if !staysInAfterAVoidRemoval(t, proposal.Removal{Stolen: true, CutOff: new(uint64)}) {
		fail("the released machine is revoked")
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

func TestARetirementThatIsApprovedInAnOutageOutlastsALaterChange(t *testing.T) {
	c, denied, revoking, _ := rivalRemovals(t, proposal.Removal{})
	c.approve(revoking, 2)
	c.approve(trusttest.Must(c.signers[1].Draft(setSecret(1))), 1, 2)
	c.world.Run(time.Minute)
	c.startReplicas()
	c.await("the retirement", func() bool { return c.head().Authority().Active(0) == nil })
	c.awaitGone(denied)
}

func TestARemovalAndItsRevocationsLeaveTogether(t *testing.T) {
	for _, how := range []proposal.Removal{{}, {Stolen: true, CutOff: new(uint64)}} {
		c, denied, revoking, _ := rivalRemovals(t, how)
		c.world.Isolate(c.signers[5].node)
		c.approve(revoking, 5)
		if set := c.signers[5].Denials(); !set.Suspends(0) || !set.Blocks(denied) {
			t.Errorf("stolen: %t; the removal is out: %t; the revocation is out: %t", how.Stolen, set.Suspends(0), set.Blocks(denied))
		}
	}
}
