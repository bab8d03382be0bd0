package signer

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

func (c *cluster) wantLapsed(want bool) {
	c.t.Helper()
	if alarms := c.signers[3].Status().Alarms; len(alarms) > 0 != want {
		c.t.Errorf("the alarms are %q", alarms)
	}
}

func (c *cluster) stopAndStart(signer int) {
	c.stop(signer)
	c.signers[signer].node.Restart()
}

func TestAReturningSignerApprovesNoRevocationThatWasReleased(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 1)
	c.world.Isolate(c.signers[3].node)
	c.revoke(3, targets[0])
	c.releaseAndRefill()
	c.propose(0, Draft{Revoke: targets}).must()
	c.world.Run(time.Minute)
	c.world.Heal()
	c.world.Run(time.Minute)
	c.check(c.gate(targets[0]))
	c.stopAndStart(3)
	c.world.Run(time.Minute)
	c.check(c.gate(targets[0]))
	c.wantLapsed(true)
}

func TestNoRestartRenewsAReleasedRevocation(t *testing.T) {
	for _, name := range []string{"restarted", "restored", "never told the time"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			s, target := c.signers[3], c.enrol(0, 1)[0]
			s.node.Skew = 30 * time.Second
			c.rest()
			if c.world.Isolate(s.node); name == "never told the time" {
				c.stopAndStart(3)
			}
			c.revoke(3, target)
			c.stop(3)
			image := s.db.Clone()
			c.releaseAndRefill()
			c.world.Run(time.Minute)
			s.node.Skew = 0
			c.world.Heal()
			s.node.Restart()
			if c.world.Run(time.Minute); name == "restored" {
				s.restartWith(image)
				c.world.Run(time.Minute)
			}
			c.check(c.gate(target))
			c.wantLapsed(true)
		})
	}
}

func TestCorrectedClocksRenewNoReleasedRevocation(t *testing.T) {
	for name, away := range map[string]time.Duration{"before the command's date": time.Second, "after the command's date": 3 * time.Minute} {
		t.Run("the signer returns "+name, func(t *testing.T) {
			c := newCluster(t, 4)
			setClocks := func(skew time.Duration) {
				for _, s := range c.signers {
					s.node.Skew = skew
				}
				for _, r := range c.replicas {
					r.node.Skew = skew
				}
				c.world.Run(30 * time.Second)
			}
			setClocks(2 * time.Minute)
			target := c.enrol(0, 1)[0]
			c.rest()
			c.world.Isolate(c.signers[3].node)
			c.revoke(3, target)
			c.stop(3)
			setClocks(0)
			c.releaseAndRefill()
			c.world.Run(away)
			c.world.Heal()
			c.signers[3].node.Restart()
			c.world.Run(time.Minute)
			c.check(c.gate(target))
			c.wantLapsed(true)
		})
	}
}

func TestAReturningSignerDoesNotRenewADenialThatWasReleased(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.world.Isolate(c.signers[3].node)
	revoked := c.revoke(3, target)
	for _, d := range []Draft{{Release: "signer-3"}, refill("signer-3")} {
		c.submit(1, c.approve(c.propose(0, d).must(), 1)).must()
		c.world.Run(time.Second)
	}
	c.world.Run(time.Minute) // its links end, so it gets both blocks at once
	c.world.Heal()
	c.want(revoked.wait(), ErrOverruled)
	c.settle()
	c.check(c.gate(target))
	c.wantLapsed(true) // the approvers may never have seen the denial
	c.revoke(3, target).must()
	c.wantLapsed(false)
}

func (c *cluster) releaseAndRefill() {
	for _, d := range []Draft{{Release: "signer-3"}, refill("signer-3")} {
		c.submit(1, c.approve(c.propose(0, d).must(), 1)).must()
		c.world.Run(time.Second)
	}
}

func TestARevocationThatAnEarlierReleaseVoidsIsRefusedAndCanBeRepeated(t *testing.T) {
	withWrongClocks(t, func(_ *testing.T, c *cluster) {
		target := c.enrol(0, 1)[0]
		c.stop(3)
		c.releaseAndRefill()
		c.world.Isolate(c.signers[3].node)
		c.signers[3].node.Restart()
		revoked := c.revoke(3, target)
		c.world.Run(time.Minute)
		c.world.Heal()
		c.want(revoked.wait(), ErrOverruled)
		c.wantLapsed(true)
		c.rest()
		c.revoke(3, target).must()
		c.wantLapsed(false)
	})
}

func TestNoClockMakesAReleasedRevocationSeemLater(t *testing.T) {
	withWrongClocks(t, func(_ *testing.T, c *cluster) {
		target := c.enrol(0, 1)[0]
		c.world.Isolate(c.signers[3].node)
		revoked := c.revoke(3, target)
		c.releaseAndRefill()
		c.world.Run(time.Minute)
		c.signers[3].node.Skew = 0
		c.world.Heal()
		c.want(revoked.wait(), ErrOverruled)
		c.rest()
		c.check(c.gate(target))
	})
}

func TestARevocationFromBeforeTheRefillStaysReleased(t *testing.T) {
	for name, given := range map[string][3]bool{"retried": {true, true}, "first given": {false, true}, "retried past the refill": {true, true, true}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			target := c.enrol(0, 1)[0]
			c.world.Isolate(c.signers[3].node)
			steps := []Draft{{Release: "signer-3"}, refill("signer-3")}
			for i := range given {
				if given[i] {
					c.revoke(3, target)
				}
				if i < len(steps) {
					c.submit(1, c.approve(c.propose(0, steps[i]).must(), 1)).must()
				}
				c.world.Run(10 * time.Second)
			}
			c.world.Heal()
			c.world.Run(time.Minute)
			c.check(c.gate(target))
		})
	}
}

func TestASignerThatFollowsItsReleaseRaisesNoAlarm(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.dropRevocations()
	revoked := c.revoke(3, target)
	p := c.propose(0, Draft{Release: "signer-3"}).must()
	c.awaitApprovals(3, 1)
	c.submit(1, c.approve(p, 1)).must()
	c.want(revoked.wait(), ErrOverruled)
	c.wantLapsed(false)
	c.want(c.propose(1, Draft{Release: "signer-3"}).wait(), ErrNothingToDo)
}

func TestAReleaseIsDoneOnlyIfTheLogHasIt(t *testing.T) {
	c := newCluster(t, 4, func(a *trust.Authority) { a.Policy.Budget = 2 })
	targets := c.enrol(0, 3)
	overtaken := c.propose(0, Draft{Release: "signer-3"}).must()
	c.revoke(3, targets[:2]...).must()
	c.revoke(2, targets[2]).must()
	sealed := c.approve(c.propose(0, Draft{Release: "signer-2"}).must(), 1)
	c.submit(1, sealed).must()
	for _, when := range []string{"at once", "after a refill"} {
		c.settle()
		c.submit(0, sealed).must()
		c.want(c.propose(0, Draft{Release: "signer-2"}).wait(), map[string]error{"at once": ErrNothingToDo}[when])
		if review, err := c.signers[0].Review(overtaken); err != nil || review.Done || review.Problem == nil || c.submit(0, overtaken).wait() == nil {
			t.Errorf("%s, a release that nobody approved is done: %+v, %v", when, review, err)
		}
		if _, err := c.signers[0].Draft(Draft{Release: "signer-3"}); errors.Is(err, ErrNothingToDo) {
			t.Errorf("%s, its repeat is done", when)
		}
		c.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-2", "signer-3"}}}, 0, 1)
	}
}

func TestAReleaseThatIsCompletedOutOfReachOutrunsItsDenial(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.stop(3)
	c.world.Isolate(c.signers[3].node)
	c.signers[3].node.Restart()
	c.revoke(3, target)
	c.approve(c.propose(0, Draft{Release: "signer-3"}).must(), 3)
	c.world.Run(5 * time.Second)
	c.world.Heal()
	c.world.Run(time.Minute)
	c.check(c.gate(target))
}

func TestAReleaseForAnEarlierEpochThatFreesNobodyIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.world.Isolate(c.signers[3].node)
	c.submit(1, c.approve(c.propose(0, setBudget(7)).must(), 1)).must()
	c.await("the change", func() bool { return c.signers[0].state().Authority().Epoch == 1 })
	c.stopReplicas()
	c.revoke(0, target)
	_, err := c.signers[0].Approve(c.propose(3, Draft{Release: "signer-0"}).must())
	c.want(err, trust.ErrWrongEpoch)
}
