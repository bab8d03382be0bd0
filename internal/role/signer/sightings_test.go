package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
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
	for _, lastGiven := range []string{"a time", "a height"} {
		c := newCluster(t, 5)
		targets := c.enrol(2, 2)
		c.world.Run(2 * time.Second)
		c.denyAndDie(targets[0])
		successor := c.signers[1]
		theft := successor.env.Now()
		c.world.Run(time.Second)
		c.check(successor.feed.Deny(c.denialOfZero(targets[1])))
		c.world.Run(time.Second)
		plan := func(at time.Time) { // a dry run
			d := remove(proposal.Removal{Signer: "signer-0", Stolen: true, Before: at})
			trusttest.Must(successor.ReviewPlan(d, trusttest.Must(successor.Draft(d))))
		}
		shown := remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())})
		shown.TheftTime = theft
		plan(theft.Add(-2 * time.Second))
		c.propose(1, shown).must()
		if shown.TheftTime = successor.env.Now(); lastGiven == "a height" { // "2s ago" is said again, or not
			shown.TheftTime = time.Time{}
		}
		plan(theft.Add(-2 * time.Second)) // if it were proposed, it would outrank the first time
		plan(theft)
		c.enact(shown, 1, 2)
		c.world.Run(10 * time.Second)
		if c.head().Holds(targets[0]) == (lastGiven == "a time") || c.gate(targets[1]) != nil {
			t.Errorf("given %s, the machine that its owner denied: %v; the one that the thief did: %v", lastGiven, c.gate(targets[0]), c.gate(targets[1]))
		}
	}
}

func TestSignersThatGetADenialAsTheyStartFollowTheHeir(t *testing.T) {
	c := newCluster(t, 5)
	target := c.enrol(2, 1)[0]
	c.settle()
	for _, s := range c.signers[2:] {
		s.node.Crash()
	}
	c.denyAndDie(target)
	c.stopReplicas()
	for _, s := range c.signers[2:] {
		s.node.Restart()
		c.check(s.feed.Deny(c.signers[1].Denials().Open()[0]))
	}
	c.startReplicas()
	c.settle()
	c.enrol(2, 1)
	if !c.head().Holds(target) {
		t.Fatal("the revocation was sealed")
	}
	c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())}), 1, 2)
	if c.world.Run(10 * time.Second); c.head().Holds(target) {
		t.Error("the machine is back in")
	}
}

func TestARemovalsPlanSaysWhatBecomesOfEachDenial(t *testing.T) {
	for _, given := range []string{"a height", "a time", "a retirement"} {
		c := newCluster(t, 5)
		targets := c.enrol(2, 2)
		successor := c.signers[1]
		c.world.Run(2 * time.Second)
		retirement := trusttest.Must(successor.Draft(retire("signer-0")))
		c.denyAndDie(targets[0])
		removal := proposal.Removal{Signer: "signer-0", Stolen: true, Before: successor.env.Now()}
		if given == "a height" {
			c.enrol(2, 1)
			removal.CutOff, removal.Before = new(c.head().Height()), time.Time{}
		}
		c.world.Run(time.Second)
		c.check(successor.feed.Deny(c.denialOfZero(targets[1])))
		c.world.Run(time.Second)

		var plan Review
		if given == "a retirement" { // which was drafted before the denials came
			plan = trusttest.Must(successor.Approve(retirement))
			c.approve(plan.Proposal, 2)
		} else {
			p := trusttest.Must(successor.Draft(remove(removal)))
			plan = trusttest.Must(successor.ReviewPlan(remove(removal), p))
			if other := trusttest.Must(c.signers[2].Review(p)); other.Successor != "signer-1" || plan.Successor != "" {
				t.Errorf("given %s, another signer leaves it to %q, and the heir to %q", given, other.Successor, plan.Successor)
			}
			shown := remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: &handOverIn(p, 0).CutOff.Height})
			shown.TheftTime = removal.Before
			c.enact(shown, 1, 2)
		}
		c.world.Run(20 * time.Second)
		for i, target := range targets {
			is := func(k *trust.Credential) bool { return k.Target() == target }
			ended, sealed := slices.ContainsFunc(plan.DenialsEnded, is), slices.ContainsFunc(plan.DenialsSealed, is)
			if in := c.head().Holds(target); ended != in || sealed == in {
				t.Errorf("given %s, machine %d is in: %t; the plan ended its denial: %t, and sealed it: %t", given, i, in, ended, sealed)
			}
		}
	}
}
