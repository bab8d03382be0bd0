package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/vote"
	"meshlock/internal/sim"
)

// endsWait asks every signer once. It returns whether those answers end the wait of a machine at some head.
func (c *cluster) endsWait() func(*trust.State) bool {
	tally := attest.NewTally(c.net.Entropy)
	for _, s := range c.signers {
		if answer := s.sealer.Attest(tally.NextQuestion()); answer != nil {
			tally.Add(c.net.Verifier, &c.head().Sight, answer)
		}
	}
	return func(head *trust.State) bool {
		_, enough := tally.Count(&head.Sight, func(trust.SignerID) bool { return false })
		return enough
	}
}

// lockOn has an update sealed, and leaves the signers with only their locks.
func (c *cluster) lockOn(u trust.Update) {
	c.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		_, proof := m.(*wire.Front)
		for _, s := range c.signers {
			if (blocks || proof || wire.DenialIn(m) != nil) && to == s.node {
				return false
			}
		}
		return true
	}
	if receipt := c.send(u).must(); receipt.Head.Height <= c.head().Height() {
		c.t.Fatal("the sealed block was not withheld")
	}
}

func TestSignersThatHoldASealedRevocationOnlyAsALockNameItsMachine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	target := c.enrol(0, 1)[0]
	c.settle()
	c.lockOn(c.denialOfZero(target).Update(nil))
	tally := attest.NewTally(c.net.Entropy)
	for _, s := range c.signers {
		tally.Add(c.net.Verifier, &c.head().Sight, s.sealer.Attest(tally.NextQuestion()))
	}
	if undecided := tally.Undecided(&c.head().Sight); !slices.Contains(undecided, target.Slot) {
		t.Errorf("below a sealed revocation, the machine refuses the slots %v", undecided)
	}
	c.world.Intercept = nil
	if c.enrol(0, 1); len(tally.Undecided(&c.head().Sight)) > 0 {
		t.Error("the slot is still refused once the machine has that block")
	}
}

func TestALockThatShutsNobodyOutEndsAWaitAndConfirmsNoHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.enrol(0, 1)
	c.settle()
	c.lockOn(c.admissionBy(0))
	if !c.endsWait()(c.head()) {
		t.Error("the machine must wait for a seal that may never come")
	}
	tally := attest.NewSignersTally(c.net.Entropy, c.signers[0].cfg.Sealing.Public())
	for _, s := range c.signers {
		tally.Add(c.net.Verifier, &c.head().Sight, s.sealer.Attest(tally.NextQuestion()))
	}
	if tally.Confirms(&c.head().Sight) {
		t.Error("a signer's head is confirmed below a sealed block")
	}
}

func TestWithoutAReplicaARestartedSignerAnswersOnlyIfItHasLostNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "no farewell", "lost block", "lost denial", "long stop", "pause"} {
		t.Run(fault, func(t *testing.T) {
			c := newCluster(t, 4)
			s, targets := c.signers[0], c.enrol(0, 3)
			c.world.Run(time.Second)
			image := s.db.Clone()
			c.revoke(0, targets[0]).must()
			c.settle()
			c.stopReplicas()
			for _, target := range targets[1:] {
				if fault != "lost block" {
					image = s.db.Clone()
					c.revoke(0, target)
					c.world.Run(time.Second)
				}
			}
			s.node.Crash()
			switch s.farewell = s.Farewell(); fault {
			case "no farewell":
				s.farewell = Farewell{}
			case "lost block", "lost denial":
				s.db = image
			case "long stop":
				c.world.Run(vote.ShortestSleep)
			}
			for start := range 2 {
				s.node.Restart()
				if c.world.Run(time.Second); fault == "pause" && start == 0 {
					s.node.Block(vote.ShortestSleep)
				}
				c.world.Run(time.Minute)
				if answers := s.sealer.Attest(wire.Question{}) != nil; answers != (fault == "none") || s.Status().Ready {
					t.Fatalf("after start %d it answers: %t, and votes: %t", start, answers, s.Status().Ready)
				}
				s.node.Crash()
				s.farewell = s.Farewell()
			}
		})
	}
}
