package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
)

func TestAStolenSignersDenialFromBeforeItsCutOffIsSealedByTheOthers(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := newCluster(t, 5)
		targets := c.enrol(2, 2)
		c.denyAndDie(targets[0])
		c.enrol(2, 1)
		cutOff := c.head().Height()
		c.check(c.signers[1].feed.Deny(c.denialOfZero(targets[1])))
		c.enrol(2, 1)
		if c.world.Run(time.Second); restart {
			for _, s := range c.signers[1:] {
				s.node.Restart()
			}
			c.settle()
		}
		c.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-0", Stolen: true, CutOff: &cutOff}}}}, 1, 2)
		c.world.Run(10 * time.Second)
		if c.head().Holds(targets[0]) || c.gate(targets[1]) != nil {
			t.Errorf("the machine that its owner denied: %v; the one that the thief may have: %v", c.gate(targets[0]), c.gate(targets[1]))
		}
	}
}

func TestADenialFromBeforeTheTimeOfTheTheftIsSealedThoughNoBlockFollowedIt(t *testing.T) {
	c := newCluster(t, 5)
	targets := c.enrol(2, 2)
	c.world.Run(2 * time.Second)
	c.denyAndDie(targets[0])
	theft := c.signers[1].env.Now()
	c.world.Run(time.Second)
	c.check(c.signers[1].feed.Deny(c.denialOfZero(targets[1])))
	c.world.Run(time.Second)
	at := func(t time.Time) Draft { return remove(proposal.Removal{Signer: "signer-0", Stolen: true, Before: t}) }
	c.propose(1, at(theft)).must()
	c.enact(at(c.signers[1].env.Now()), 1, 2) // as when "2s ago" is said again
	c.world.Run(10 * time.Second)
	if c.head().Holds(targets[0]) || c.gate(targets[1]) != nil {
		t.Errorf("the machine that its owner denied: %v; the one that the thief did: %v", c.gate(targets[0]), c.gate(targets[1]))
	}
}
