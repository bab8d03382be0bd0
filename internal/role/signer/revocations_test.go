package signer

import (
	"testing"
	"time"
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
