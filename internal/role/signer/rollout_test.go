package signer

import (
	"strings"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
)

var theSwitch = Draft{Edit: proposal.Edit{Rules: new(uint32(trust.Rules))}}

// passForOld has some servers say on their own links that they run 0.9.1, and withholds the word that such a signer mails.
func (c *cluster) passForOld(nodes ...*sim.Node) {
	c.world.Intercept = func(from, _ *sim.Node, message wire.Message) bool {
		for _, old := range nodes {
			switch m := message.(type) {
			case *wire.Running:
				if from == old {
					m.Release, m.Rules = wire.Release{0, 9, 1}, trust.RulesRecords
				}
			case *wire.Mail:
				if m.From == old.Key && wire.Kind(m.Body[0]) == new(wire.Running).Kind() {
					m.Body = wire.Encode(&wire.Running{Rules: trust.Rules}) // a replica's forgery
				}
			}
		}
		return true
	}
	for _, r := range c.replicas {
		r.node.Restart()
	}
	for _, s := range c.signers {
		s.node.Restart()
	}
	c.settle()
	c.world.Run(2 * health.Round)
}

func TestUP3TheSwitchNeedsAQuorumOfUpgradedSignersAndMostReplicas(t *testing.T) {
	c := newCluster(t, 4, trusttest.ThirdRules)
	for name, old := range map[string][]*sim.Node{
		"signer signer-3 (not heard)":                                          {c.signers[2].node, c.signers[3].node},
		"replica " + c.head().Authority().Coordinators[1].Address + " (0.9.1)": {c.replicas[0].node, c.replicas[1].node},
	} {
		c.passForOld(old...)
		err := c.propose(0, theSwitch).wait()
		if c.want(err, ErrTooFewUpgraded); !strings.Contains(err.Error(), name) {
			t.Errorf("the refusal does not name %s: %v", name, err)
		}
	}
	c.passForOld(c.signers[3].node, c.replicas[0].node)
	c.enact(theSwitch, 0, 1)
	c.enact(refill("signer-1"), 0, 1)
	if c.replicas[0].Status().Leader {
		t.Error("an old replica leads after the switch")
	}
}

func TestUP3NoSignerSwitchesUnasked(t *testing.T) {
	c := newCluster(t, 4, trusttest.ThirdRules)
	c.world.Run(6 * health.Round)
	if len(c.signers[0].Proposals()) > 0 || c.head().Authority().HasTickets() {
		t.Error("the signers have approved something")
	}
}

// Its first approval may have been discarded under 0.9.1.
func TestUP3AChangeThatCanWaitForTheSwitchIsNotApprovedBeforeIt(t *testing.T) {
	c := newCluster(t, 4, trusttest.ThirdRules)
	c.want(c.propose(0, Draft{Edit: proposal.Edit{Budget: new(uint32(5))}}).wait(), proposal.ErrNeedsSwitch)
	c.want(c.propose(0, Draft{Edit: proposal.Edit{EndOldAgents: true}}).wait(), proposal.ErrNeedsSwitch)

	file := proposal.New(&c.head().Trail)
	c.check(file.Add(c.net.Change(func(k *trust.Change) { k.Authority.Policy.Budget = 5 }).Change))
	c.check(file.Approve(c.net.Signers[0].Signing))
	_, err := c.signers[1].Approve(file)
	c.want(err, proposal.ErrNeedsSwitch)

	c.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-3", Stolen: true, CutOff: new(uint64(0))}}}}, 0, 1)
}

func TestSupportForOldAgentsDoesNotEndWhileASignerRunsAnOldRelease(t *testing.T) {
	c := newCluster(t, 4, trusttest.ThirdRules)
	c.world.Run(2 * health.Round)
	c.enact(theSwitch, 0, 1)
	end, nonce := Draft{Edit: proposal.Edit{EndOldAgents: true}}, trust.Hash{1}
	word := &wire.Running{Release: wire.Release{0, 9, 1}, Rules: trust.RulesRecords}
	word.Signature = c.net.Signers[3].Sealing.Sign(word.Statement(c.net.ID, nonce))
	c.signers[0].rollout.NoteSigner(3, word, nonce)
	if _, err := c.signers[0].Draft(end); err == nil || !strings.Contains(err.Error(), "signer-3 runs 0.9.1") {
		t.Errorf("the draft gives %v", err)
	}
	c.world.Run(2 * health.Round)
	c.enact(end, 0, 1)
}

func TestBeforeTheSwitchAReleaseOfNothingHoldsNoRemovalUp(t *testing.T) {
	c := newCluster(t, 5, trusttest.ThirdRules)
	machine, d := c.enrol(1, 1)[0], stolen("signer-0", 0)
	d.Edit.Remove[0].Release = true
	trusttest.Must(c.signers[2].Draft(d))
	c.stopReplicas()
	c.check(c.signers[2].feed.Deny(c.net.Deny(0, machine)))
	_, err := c.signers[2].Draft(d)
	c.want(err, proposal.ErrNeedsSwitch)
}
