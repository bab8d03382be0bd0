package signer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
)

func TestALeaderWithoutFollowersSealsButNothingIsCalledSaved(t *testing.T) {
	c := newCluster(t, 4)
	targets, token := c.enrol(0, 1), c.token(2, TokenSpec{Uses: 1, Lifetime: time.Hour})
	for _, r := range c.replicas {
		if !r.Status().Leader {
			r.node.Crash()
		}
	}
	c.world.Run(50 * time.Millisecond)
	joined, height := c.joinNew(token, "depot"), c.revoke(1, targets[0]).must().Head.Height
	c.await("the admission", func() bool { return len(c.entries(trust.KindAdmit)) == 2 })
	saved := expect[struct{}](c)
	c.signers[1].AwaitSaved(height, func(err error) { saved.done(struct{}{}, err) })
	if c.world.Run(20 * time.Second); saved.calls > 0 || joined.calls > 0 {
		t.Fatalf("with one replica, %d revocations and %d joins were acknowledged", saved.calls, joined.calls)
	}
	c.startReplicas()
	saved.must()
	joined.must()
}

func TestARevocationClaimsOnlyTheMachinesThatItRevoked(t *testing.T) {
	for _, approved := range []bool{false, true} {
		net := trusttest.New(1, 4)
		machines := net.Enrol(0, "depot", 3)
		c := startCluster(t, net, 1)
		var targets []trust.Target
		for _, m := range machines {
			targets = append(targets, net.Credential(m).Target())
		}
		revoke := func(targets []trust.Target) ledger.Receipt {
			if approved {
				return c.enact(Draft{Revoke: targets}, 1, 2)
			}
			return c.revoke(1, targets...).must()
		}
		own := revoke(targets[:1])
		c.revoke(3, targets[1]).must()
		c.send(net.Leave(machines[2])).must()
		c.settle()
		wantRefusals := []trust.Refusal{0, trust.ErrNoSuchMachine, trust.ErrNoSuchMachine}
		if approved { // these are other proposals than the first
			own, wantRefusals[0] = ledger.Receipt{}, trust.ErrNoSuchMachine
		}
		got := revoke(targets)
		if got.Update != own.Update || !slices.EqualFunc(got.Outcomes, wantRefusals, func(o trust.Outcome, r trust.Refusal) bool { return o.Refusal == r }) {
			t.Errorf("approved %t: %+v", approved, got)
		}
	}
}

func TestSignersRememberWhoProposedARevocation(t *testing.T) {
	c := newCluster(t, 4)
	targets := c.enrol(0, 1)
	c.signers[0].node.Crash()
	p := c.propose(3, Draft{Revoke: targets}).must()
	c.world.Run(time.Second)
	c.signers[3].node.Restart()
	c.settle()
	c.submit(1, c.approve(p, 1)).must()
	c.signers[0].node.Restart()
	c.settle()
	sealed := &c.entries(trust.KindOrder)[0].Update
	for i, s := range c.signers {
		if id, known := s.Proposer(sealed); known != (i != 0) || known && id != 3 {
			t.Errorf("signer %d names %d, known: %t", i, id, known)
		}
	}
}

func TestAHeadThatAwaitsItsRecoveryIsNotYetSaved(t *testing.T) {
	r := newRack(t, "oslo")
	lost := r.grow()
	r.run(0, lost)
	r.restore(r.snapshot)
	r.stopReplicas()
	r.survey(0)
	r.approveRecovery()
	saved := func() (result error) {
		result = errors.New("no answer")
		r.signers[0].AwaitSaved(lost.Height(), func(err error) { result = err })
		return result
	}
	r.want(saved(), ErrBehind)
	r.startReplicas()
	r.await("the recovery's receipt", func() bool { return saved() == nil })
}
