package signer

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/signer/health"
)

// The last approvers are cut off while a replacement takes the name of the first machine.
func TestAReinstatementThatWasRefusedNeverTakesEffect(t *testing.T) {
	t.Parallel()
	for count, late := range map[int][]int{1: {2}, 2: {2, 3}} {
		c := newCluster(t, 7, func(a *trust.Authority) { a.Policy.Approvals = 3 })
		machines := c.enrol(0, count)
		name := c.signers[0].ledger.Directory().Target(machines[0]).Name
		c.revoke(0, machines...).must()
		c.settle()
		p := c.approve(c.propose(0, Draft{Reinstate: machines}).must(), 1)
		for _, id := range late {
			c.world.Isolate(c.signers[id].node)
		}
		m := c.net.NewMachine("depot")
		m.Application = trust.NewApplication(c.net.ID, m.Identity, name, "depot", m.Application.NodeKey, m.Application.Address)
		replacement := c.admit(0, m).must().Credential.Target()
		var copies []*proposal.Proposal
		for _, id := range late {
			copies = append(copies, c.approve(p, id))
		}
		c.world.Heal()
		c.settle()
		for i, id := range late {
			c.want(c.submit(id, copies[i]).wait(), trust.ErrNameTaken)
		}
		c.revoke(0, replacement).must()
		if c.world.Run(time.Minute); c.newest().ledger.Directory().ByIdentity(machines[0].Identity) != nil {
			t.Errorf("with %d machines, it is back", count)
		}
	}
}

func TestAMachineWhoseAddressIsReservedIsRefusedItsReinstatement(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 1)
	c.revoke(0, machines...).must()
	c.enact(Draft{Edit: proposal.Edit{Reserve: []netip.Prefix{netip.MustParsePrefix("100.64.0.0/24")}}}, 0, 1)
	c.want(c.propose(0, Draft{Reinstate: machines}).wait(), trust.ErrAddressTaken)
}

func TestAProposalReachesASignerThatWasOffWhileItsMachineWasRenamed(t *testing.T) {
	c := newCluster(t, 5)
	machines := c.enrol(0, 2)
	c.stop(4)
	p := c.propose(0, Draft{Revoke: machines}).must()
	c.enact(Draft{Amend: []Wish{{Machine: machines[0], Name: "lobby"}}}, 0, 1)
	c.signers[4].node.Restart()
	c.world.Run(3 * health.Round)
	held := trusttest.Must(c.signers[4].shelf.Find(p.ID()))
	if name := held.Machines(proposal.Revoke)[0].Name; name != "lobby" {
		t.Errorf("it shows the machine as %q", name)
	}
	if name := trusttest.Must(c.signers[2].Review(p)).Proposal.Machines(proposal.Revoke)[0].Name; name != "lobby" {
		t.Errorf("a signer that had the proposal shows the machine as %q", name)
	}
	c.submit(4, c.approve(held, 4)).must()
}

func TestASignerKnowsAsManySealedProposalsAsOneMayHaveOpen(t *testing.T) {
	c := newCluster(t, 4)
	var open []*proposal.Proposal
	for _, machine := range c.enrol(0, 70) {
		open = append(open, c.propose(0, Draft{Revoke: []trust.Target{machine}}).must())
	}
	for _, p := range open {
		c.approve(p, 1)
	}
	c.await("the seals", func() bool { return c.signers[0].state().Summary.Machines == 0 })
	c.stopAndStart(0)
	for _, p := range open {
		trusttest.Must(c.signers[0].shelf.Find(p.ID()))
	}
}
