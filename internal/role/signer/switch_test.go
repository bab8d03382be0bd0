package signer

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

var newRelease = wire.Release{0, 9, 0}

// upgrades returns, for each replica and then each signer, a function that restarts it as one which says its release.
func (c *cluster) upgrades() (steps []func()) {
	for _, r := range c.replicas {
		steps = append(steps, func() { r.release = newRelease; r.node.Restart() })
	}
	for _, s := range c.signers {
		steps = append(steps, func() { s.release = newRelease; s.node.Restart() })
	}
	return steps
}

func (c *cluster) upgradeAllBut(last int) {
	for i, upgrade := range c.upgrades() {
		if i != last {
			upgrade()
			c.settle()
		}
	}
}

func (c *cluster) switched() bool { return c.head().Authority().HasRecords() }

func (c *cluster) wantNoSwitch() {
	c.t.Helper()
	c.world.Run(time.Minute)
	for _, s := range c.signers {
		for _, h := range s.shelf.All() {
			if h.Change() != nil && h.Change().Authority.HasRecords() {
				c.t.Fatalf("the switch has the approvals of %v", h.Approvers())
			}
		}
	}
	if c.switched() {
		c.t.Fatal("the network has switched")
	}
}

func TestU3TheSwitchWaitsForTheLastServerAndThenComesOnce(t *testing.T) {
	for seed := range simtest.Seeds(7) {
		c := startCluster(t, trusttest.New(1, 4, trusttest.FirstRules), seed)
		last := int(seed*3) % 7
		c.upgradeAllBut(last)
		c.wantNoSwitch()

		authority := c.head().Authority()
		var name string
		if last < 3 {
			name = "replica " + authority.Coordinators[last].Address
		} else {
			name = "signer " + authority.Signers[last-3].Name
		}
		err := c.signers[(last+2)%4].RequireRecords()
		if c.want(err, ErrNotSwitched); !strings.HasSuffix(err.Error(), "the upgrade of "+name+" (0.8.0 or older)") {
			t.Errorf("only %s is old, and the refusal is: %v", name, err)
		}

		c.upgrades()[last]()
		c.await("the switch", c.switched)
		c.world.Run(time.Minute)
		if head := c.head(); head.Authority().Epoch != 1 || head.Settings().Binds {
			t.Errorf("the epoch is %d, with the settings %+v", head.Authority().Epoch, head.Settings())
		}
		c.check(c.signers[0].RequireRecords())
	}
}

func TestU3TheSwitchVoidsNoOpenChange(t *testing.T) {
	c := newCluster(t, 4, trusttest.FirstRules)
	p := c.propose(0, Draft{Edit: proposal.Edit{Budget: new(uint32(5))}}).must()
	c.world.Run(time.Second)
	c.upgradeAllBut(-1)
	c.wantNoSwitch()
	c.submit(1, c.approve(p, 1)).must()
	c.await("the switch", c.switched)
	if budget := c.head().Authority().Policy.Budget; budget != 5 {
		t.Errorf("the budget is %d", budget)
	}
}

func TestU3TheSwitchWaitsForAChangeThatOnlyItsProposerHolds(t *testing.T) {
	c := newCluster(t, 4, trusttest.FirstRules)
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		mail, is := m.(*wire.Mail)
		return !is || mail.From != c.signers[0].cfg.Sealing.Public() || wire.Kind(mail.Body[0]) != new(wire.Proposed).Kind()
	}
	c.propose(0, Draft{Edit: proposal.Edit{Budget: new(uint32(5))}}).must()
	c.world.Run(time.Second)
	c.upgradeAllBut(-1)
	c.wantNoSwitch()
}

func TestU3ASignerThatGoesBackToTheOldReleaseIsWaitedForAgain(t *testing.T) {
	c := newCluster(t, 4, trusttest.FirstRules)
	c.upgradeAllBut(0)
	c.world.Run(time.Minute)
	c.signers[3].release = wire.Release{}
	c.signers[3].node.Restart()
	c.world.Run(2 * health.Round)
	c.upgrades()[0]()
	c.wantNoSwitch()
}

func TestU3ReplicasCannotSayForASignerThatItIsUpgraded(t *testing.T) {
	c := newCluster(t, 4, trusttest.FirstRules)
	old, forged := c.signers[3], 0
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if mail, is := m.(*wire.Mail); is && mail.From == old.cfg.Sealing.Public() && wire.Kind(mail.Body[0]) == new(wire.Present).Kind() {
			mail.Body = wire.Encode(&wire.Running{Release: newRelease, Rules: trust.Rules})
			forged++
		}
		return true
	}
	c.upgradeAllBut(6)
	c.wantNoSwitch()
	if forged == 0 {
		t.Error("nothing was forged")
	}
}

func TestU3ApproversForceTheSwitchAndU5EndsOldAgentsOnlyAfterIt(t *testing.T) {
	c := newCluster(t, 4, trusttest.FirstRules)
	end := Draft{Edit: proposal.Edit{EndOldAgents: true}}
	c.want(c.propose(0, end).wait(), ErrNotSwitched)
	c.want(c.propose(0, Draft{Edit: proposal.Edit{Rules: new(uint32(trust.Rules + 1))}}).wait(), trust.ErrBadAuthority)
	c.enact(Draft{Edit: proposal.Edit{Rules: new(uint32(trust.RulesRecords))}}, 0, 1)

	p := c.propose(0, end).must()
	if told := p.Describe(); len(told) != 1 || !strings.Contains(told[0], "END SUPPORT for agents of 0.8.0") || p.EndsWait() {
		t.Errorf("approvers are told %q", told)
	}
	c.submit(1, c.approve(p, 1)).must()
	c.settle()
	if !c.head().Settings().Binds {
		t.Error("old agents are still supported")
	}
	c.want(c.propose(0, end).wait(), ErrNothingToDo)
}
