package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

func (c *cluster) keepOut(signer int, act proposal.Act, machines ...trust.Target) *result[ledger.Receipt] {
	r := expect[ledger.Receipt](c)
	c.signers[signer].KeepOut(act, machines, Motive{}, r.done)
	return r
}

// waysBack are the two proposals that let a machine in. Each first shuts its machines out.
var waysBack = map[proposal.Act]func(*cluster, []trust.Target) Draft{
	proposal.Revoke: func(c *cluster, machines []trust.Target) Draft {
		c.revoke(0, machines...).must()
		return Draft{Reinstate: machines}
	},
	proposal.Suspend: func(c *cluster, machines []trust.Target) Draft {
		c.enact(Draft{Suspend: machines}, 0, 1)
		return Draft{Resume: machines}
	},
}

func (c *cluster) isIn(machine trust.Target) bool {
	k := c.newest().ledger.Directory().ByIdentity(machine.Identity)
	return k != nil && !c.head().Standing(k.Slot).Suspended()
}

func TestARequestThatFindsAMachineOutOvertakesEveryEarlierProposalToLetItIn(t *testing.T) {
	for act, shutOut := range waysBack {
		c := newCluster(t, 5)
		machines := c.enrol(0, 2)
		back := shutOut(c, machines)
		c.settle()
		held, open := c.complete(back, 3, 4), c.propose(1, back).must()
		c.world.Isolate(c.signers[4].node)
		late := c.submit(4, held)
		c.keepOut(2, act, machines[1]).must()
		c.world.Run(time.Second)

		_, err := c.signers[3].Approve(open)
		c.want(err, ErrOvertaken)
		c.want(c.send(held.Updates()[0]).wait(), trust.ErrDenied)
		c.world.Heal()
		c.want(late.wait(), ErrOvertaken)
		if c.rest(); slices.ContainsFunc(machines, c.isIn) {
			t.Errorf("%v: a machine is back in", act)
		}
		if c.enact(back, 1, 3); !c.isIn(machines[0]) || !c.isIn(machines[1]) {
			t.Errorf("%v: a later proposal leaves a machine out", act)
		}
	}
}

func TestNobodyApprovesAProposalThatClaimsToFollowALaterRequest(t *testing.T) {
	for _, shutOut := range waysBack {
		c := newCluster(t, 4)
		back := shutOut(c, c.enrol(0, 1))
		c.settle()
		p := trusttest.Must(c.signers[1].Draft(back))
		p.Nonce = ledger.NonceAfter(c.head().Height() + 1)
		_, err := c.signers[2].Approve(p)
		c.want(err, ErrBehind)
	}
}

func TestASuspensionDefeatsItsSignersOwnUnsealedResumption(t *testing.T) {
	c := newCluster(t, 4)
	machine := c.enrol(0, 1)[0]
	c.suspend(1, machine).must()
	c.settle()
	c.stopReplicas()
	c.resume(1, machine)
	kept := c.keepOut(1, proposal.Suspend, machine)
	c.world.Run(time.Second)
	c.startReplicas()
	kept.must()
	c.rest()
	c.want(c.gate(machine), trust.ErrSuspended)
}

func TestAPermitGivesOneApprovalHoweverManySignersItAsks(t *testing.T) {
	for _, together := range []bool{false, true} {
		for act, shutOut := range waysBack {
			c := newCluster(t, 4)
			machines := c.enrol(0, 2)
			spec := admit.PermitSpec{Key: trust.GenerateKey(c.net.Entropy).Public(), Label: "mdm", Scopes: trust.ScopeRevoke | trust.ScopeSuspend, RevocationsPerDay: 100, PerDay: 1, TokenLifetime: time.Hour}
			issued := expect[ledger.Receipt](c)
			c.signers[0].Book().IssuePermit(spec, time.Hour, func(_ admit.PermitInfo, receipt ledger.Receipt, err error) { issued.done(receipt, err) })
			issued.must()
			c.settle()
			c.accept(1, spec.Key)
			drafts := []Draft{shutOut(c, machines[:1]), {Revoke: machines[1:]}}
			c.settle()
			for _, d := range drafts {
				d.Motive.Permit = spec.Key
				first := c.propose(0, d)
				if !together {
					c.rest()
				}
				c.propose(1, d).must()
				first.must()
			}
			if c.rest(); c.isIn(machines[0]) || !c.isIn(machines[1]) {
				t.Errorf("%v, together %v: the permit has completed a proposal", act, together)
			}
		}
	}
}
