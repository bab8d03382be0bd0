package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// Each signer that is left has discarded the same revocation, as its approver or not, before the removal.
func TestAnEarlierDiscardStopsNobodyFromStandingIn(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		for _, proposer := range []int{1, 2} {
			for _, afterDenial := range []bool{false, true} {
				c := newCluster(t, 4)
				target, successor := c.enrol(2, 1)[0], c.signers[1]
				removal := trusttest.Must(successor.Draft(retire("signer-0")))
				if afterDenial {
					c.denyAndDie(target)
				}
				p := c.propose(proposer, Draft{Revoke: []trust.Target{target}}).must()
				c.world.Run(time.Second)
				for _, s := range c.signers[1:] {
					c.check(s.Discard(p))
				}
				if c.world.Run(time.Second); !afterDenial {
					c.denyAndDie(target)
				}
				if c.enrol(2, 1); stolen {
					removal = trusttest.Must(successor.Draft(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())})))
				}
				plan := trusttest.Must(successor.Approve(removal))
				c.approve(plan.Proposal, 2)
				c.world.Run(5 * time.Second)
				if in := c.head().Holds(target); in || len(plan.DenialsSealed) != 1 || c.head().Authority().Active(0) != nil {
					t.Errorf("stolen %t, proposed by %d, after the denial %t: the machine is in: %t; the plan sealed %d", stolen, proposer, afterDenial, in, len(plan.DenialsSealed))
				}
			}
		}
	}
}

func TestADiscardTakesBackWhatTheHeirApprovedUnasked(t *testing.T) {
	for _, restored := range []bool{false, true} {
		c := newCluster(t, 5)
		target, successor := c.enrol(2, 1)[0], c.signers[1]
		c.denyAndDie(target)
		c.enrol(2, 1)
		c.stored(successor)
		backup := successor.db.Clone()
		c.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			return from != successor.node || m.Kind() != new(wire.Mail).Kind()
		}
		c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())}), 1, 2)
		c.awaitApprovals(1, 1)
		c.check(successor.Discard(successor.Proposals()[0].Proposal))
		c.world.Intercept = nil
		if c.world.Run(2 * holdingsInterval); restored {
			successor.restartWith(backup)
			c.settle()
		}
		c.enrol(2, 1)
		if c.world.Run(2 * holdingsInterval); !c.head().Holds(target) || len(successor.Proposals()) > 0 {
			t.Errorf("restored %t: it approved again", restored)
		}
	}
}

// The successor has proposed by hand to revoke a machine, which a thief then denies.
func TestNobodyStandsInForADenialThatTheHeirDidNotChoose(t *testing.T) {
	for _, discarded := range []bool{false, true} {
		c := newCluster(t, 4)
		target := c.enrol(2, 1)[0]
		p := c.propose(1, Draft{Revoke: []trust.Target{target}}).must()
		if c.world.Run(time.Second); discarded {
			c.check(c.signers[2].Discard(p))
			c.check(c.signers[3].Discard(p))
		}
		cutOff := c.head().Height()
		c.denyAndDie(target)
		c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: &cutOff}), 1, 2)
		if c.world.Run(2 * holdingsInterval); c.gate(target) != nil {
			t.Errorf("discarded %t: %v", discarded, c.gate(target))
		}
	}
}

func TestSignersFollowTheHeirThoughItsChoiceComesAfterItsProposal(t *testing.T) {
	c := newCluster(t, 4)
	target := c.enrol(2, 1)[0]
	c.denyAndDie(target)
	c.enrol(2, 1)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		mail, is := m.(*wire.Mail)
		return !is || wire.Kind(mail.Body[0]) != new(wire.Discards).Kind() && wire.Kind(mail.Body[0]) != new(wire.Retractions).Kind()
	}
	c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())}), 1, 2)
	if c.world.Run(time.Second); !c.head().Holds(target) {
		t.Fatal("they did not wait for the choice")
	}
	c.world.Intercept = nil
	if c.world.Run(2 * holdingsInterval); c.head().Holds(target) {
		t.Error("the machine is back in")
	}
}
