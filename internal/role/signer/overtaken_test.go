package signer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

var denialsOf = map[string]func(trust.Target) Draft{
	"revocation": func(machine trust.Target) Draft { return Draft{Revoke: []trust.Target{machine}} },
	"suspension": func(machine trust.Target) Draft { return Draft{Suspend: []trust.Target{machine}} },
	"removal":    func(trust.Target) Draft { return stolen("signer-0", 0) },
}

// overtake has signers 3 and 4 complete a proposal when all have committed to another change.
func (c *cluster) overtake(d, other Draft) {
	c.lockSigners(func() { c.approve(c.propose(1, other).must(), 2) })
	c.approve(c.propose(3, d).must(), 4)
	c.world.Run(time.Second)
	c.world.Intercept = nil
	c.await("the other change", func() bool { return c.head().Authority().Epoch == 1 })
}

func (c *cluster) dropHealVotes() {
	c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.HealVote).Kind() }
}

// outByTheLog reports whether a node that has only the log refuses a machine.
func (c *cluster) outByTheLog(machine trust.Target) bool {
	k := c.newest().ledger.Directory().Target(machine)
	return k == nil || c.head().Gate(c.net.Verifier, k) != nil
}

func TestTheLogGetsTheEffectOfAnOvertakenDenialThatAQuorumEnforces(t *testing.T) {
	t.Parallel()
	for name, draft := range denialsOf {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			machine, other := c.enrol(0, 1)[0], c.enrol(1, 1)[0]
			c.signers[0].node.Crash()
			c.overtake(draft(machine), setBudget(20))
			c.stopAndStart(2)
			c.await("the machine to be out", func() bool { return c.outByTheLog(machine) })
			c.world.Run(time.Minute)
			c.check(c.gate(other))
			if heals := len(c.entries(trust.KindHeal)); heals != 1 {
				t.Errorf("the log has %d heals", heals)
			}
			for i, s := range c.signers[1:] {
				if s.Denials().Trouble().Any() != (name == "removal") || len(s.Proposals()) > 0 || s.state().Authority().Epoch != 1 {
					t.Fatalf("signer %d reports %+v, and has %d proposals in epoch %d", 1+i, s.Denials().Trouble(), len(s.Proposals()), s.state().Authority().Epoch)
				}
			}
			if name == "suspension" {
				c.enact(Draft{Resume: []trust.Target{machine}}, 1, 2)
				c.world.Run(time.Minute)
				c.check(c.gate(machine))
			}
		})
	}
}

func TestTheLastApproverOfAnOvertakenRevocationGetsItsReceipt(t *testing.T) {
	c := newCluster(t, 5)
	machines := c.enrol(0, 2)
	c.lockSigners(func() { c.approve(c.propose(1, setBudget(20)).must(), 2) })
	p := c.approve(c.propose(3, Draft{Revoke: machines}).must(), 4)
	beforeChange := c.submit(4, p)
	c.world.Run(time.Second)
	c.dropHealVotes()
	c.await("the other change", func() bool { return c.signers[4].state().Authority().Epoch == 1 })
	afterChange := c.submit(4, p)
	c.world.Intercept = nil
	for _, receipt := range []ledger.Receipt{beforeChange.must(), afterChange.must()} {
		if receipt.Update != c.entries(trust.KindHeal)[0].Update.Hash() || receipt.Outcomes[0].Refusal != 0 {
			t.Errorf("the receipt is %+v", receipt)
		}
	}
}

func TestADenialThatCrossesAChangeOnTheWireIsCarriedOut(t *testing.T) {
	t.Parallel()
	for name, draft := range denialsOf {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			machine := c.enrol(0, 1)[0]
			p := c.propose(3, draft(machine)).must()
			c.starve(4)
			c.submit(2, c.approve(c.propose(1, setBudget(20)).must(), 2)).must()
			c.world.Run(100 * time.Millisecond)
			c.approve(p, 4)
			c.world.Intercept = nil
			c.await("the machine to be out", func() bool { return c.outByTheLog(machine) })
		})
	}
}

// Signer 4 is away, and completes a proposal whose epoch has ended. So could a thief.
func TestWhatFewSignersEnforceStaysInForceThereUntilItIsRepeatedOrDismissed(t *testing.T) {
	t.Parallel()
	for name, draft := range denialsOf {
		for _, dismiss := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", dismiss), func(t *testing.T) { testLateDenial(t, draft, dismiss) })
		}
	}
}

func testLateDenial(t *testing.T, draft func(trust.Target) Draft, dismiss bool) {
	c := newCluster(t, 5)
	machine, s := c.enrol(0, 1)[0], c.signers[4]
	p := c.propose(3, draft(machine)).must()
	c.world.Isolate(s.node)
	c.submit(2, c.approve(c.propose(1, setBudget(20)).must(), 2)).must()
	c.world.Run(2 * time.Second)
	p = c.approve(p, 4)
	late := c.submit(4, p)
	c.world.Heal()
	c.want(late.wait(), trust.ErrWrongEpoch)
	c.stopAndStart(4)
	c.world.Run(time.Minute)
	if !s.blockedOrGone(machine) || !s.Denials().Trouble().Any() || c.outByTheLog(machine) || c.signers[1].blockedOrGone(machine) {
		t.Fatalf("it reports %+v, and the log has the machine out: %t", s.Denials().Trouble(), c.outByTheLog(machine))
	}
	if alarms := c.signers[1].Status().Alarms; len(alarms) != 1 || !strings.HasPrefix(alarms[0], "unsealed") {
		t.Errorf("another signer's alarms are %q", alarms)
	}
	next := draft(machine)
	if dismiss {
		next = Draft{Edit: proposal.Edit{Dismiss: true}}
		if plan := trusttest.Must(s.Review(trusttest.Must(s.Draft(next)))); len(plan.Released) != 1 {
			t.Errorf("the plan lets %v back in", plan.Released)
		}
	}
	c.enact(next, 1, 2)
	if in := !s.blockedOrGone(machine) && !c.outByTheLog(machine); in != dismiss || s.Denials().Trouble().Any() {
		t.Errorf("the machine is in: %t, and the trouble is %+v", in, s.Denials().Trouble())
	}
	if alarms := c.signers[1].Status().Alarms; len(alarms) > 0 {
		t.Errorf("another signer's alarms stay: %q", alarms)
	}
}

func TestDenialsThatFewSignersEnforceHoldNoOtherUp(t *testing.T) {
	c := newCluster(t, 5)
	machines := c.enrol(0, 40)
	var few []trust.Denial
	for _, machine := range machines[1:] {
		few = append(few, c.complete(Draft{Revoke: []trust.Target{machine}}, 3, 4).Denials()...)
	}
	c.signers[0].node.Crash()
	c.lockSigners(func() { c.approve(c.propose(1, setBudget(20)).must(), 2) })
	c.approve(c.propose(3, Draft{Revoke: machines[:1]}).must(), 4)
	c.world.Run(time.Second)
	c.dropHealVotes()
	c.await("the other change", func() bool { return c.head().Authority().Epoch == 1 })
	c.settle()
	c.signers[1].feed.RestoreDenials(few[:20])
	c.signers[2].feed.RestoreDenials(few[20:])
	c.world.Intercept = nil
	c.await("the machine to be out", func() bool { return c.outByTheLog(machines[0]) })
	if c.world.Run(time.Minute); c.head().Summary.Machines != 39 {
		t.Errorf("%d machines are left", c.head().Summary.Machines)
	}
}

// Every replica has lost the removal, so only the signers' votes keep the key out.
func TestAKeyWhoseRemovalWasOvertakenGainsNothingAndStallsNothing(t *testing.T) {
	c := newCluster(t, 5)
	victim := c.enrol(1, 1)[0]
	c.signers[0].node.Crash()
	c.overtake(stolen("signer-0", 0), setBudget(20))
	c.settle()
	for _, r := range c.replicas {
		r.node.Crash()
		r.db = kvtest.NewMemory()
		r.node.Restart()
		c.world.Run(10 * time.Second)
	}
	c.signers[0].node.Restart()
	c.settle()
	if c.replicas[0].Feed().Blocklist().Stolen(0) || c.signers[0].Denials().Stolen(0) {
		t.Fatal("the removal was passed on")
	}
	planted, revoked := c.admit(0, c.net.NewMachine("depot")), c.revoke(0, victim)
	change := c.approve(c.propose(1, setBudget(5)).must(), 0)
	c.send(change.Updates()[0])
	c.world.Run(time.Minute)
	if planted.calls+revoked.calls > 0 || c.outByTheLog(victim) || c.head().Summary.Machines != 1 || c.head().Authority().Epoch != 1 {
		t.Fatalf("the key has acted: %d machines are in, in epoch %d", c.head().Summary.Machines, c.head().Authority().Epoch)
	}
	c.admit(1, c.net.NewMachine("depot")).must()
	c.submit(2, c.approve(change, 2)).must()
	c.signers[0].node.Crash()
	c.settle()
	c.submit(4, c.approve(c.propose(3, stolen("signer-0", 0)).must(), 4)).must()
}

func TestOnlyALeaderThatHeedsSuspectsIsRefusedTheirUpdates(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		c := newCluster(t, 5)
		c.overtake(stolen("signer-0", 0), setBudget(20))
		c.settle()
		// The leader hears of no suspects. An old one does not say that it would, either.
		c.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
			if word, is := m.(*wire.Running); is && old {
				word.Signature = trust.Signature{}
			}
			return m.Kind() != new(wire.Suspects).Kind()
		}
		for signer := range c.signers {
			c.stopAndStart(signer)
		}
		c.settle()
		c.send(c.steal(0, trust.NewRecord(&trust.Cancel{Mandate: trust.Hash{1}})))
		if c.world.Run(20 * time.Second); (len(c.entries(trust.KindCancel)) > 0) != old {
			t.Errorf("with an old leader (%t), the log has %d of the key's updates", old, len(c.entries(trust.KindCancel)))
		}
	}
}

func TestAMachineThatTheOvertakingRemovalKeepsIsSuspendedOnce(t *testing.T) {
	c := newCluster(t, 5)
	machines := c.enrol(0, 2)
	c.signers[0].node.Crash()
	c.overtake(stolen("signer-0", 0, machines[1]), stolen("signer-0", 0, machines...))
	c.dropHealVotes()
	c.world.Run(time.Second)
	c.stopAndStart(1)
	c.world.Intercept = nil
	c.await("the suspension", func() bool { return c.outByTheLog(machines[0]) })
	c.settle()
	c.check(c.gate(machines[1]))
	c.enact(Draft{Resume: machines[:1]}, 1, 2)
	for signer := range 4 {
		c.stopAndStart(1 + signer)
	}
	c.world.Run(time.Minute)
	c.check(c.gate(machines[0]))
}

func TestOneSignersRepeatEndsAnOvertakenSuspension(t *testing.T) {
	c := newCluster(t, 5)
	machines, s := c.enrol(0, 2), c.signers[4]
	p := c.propose(3, Draft{Suspend: machines}).must()
	c.world.Isolate(s.node)
	c.submit(2, c.approve(c.propose(1, setBudget(20)).must(), 2)).must()
	c.world.Run(2 * time.Second)
	c.approve(p, 4)
	c.world.Heal()
	c.world.Run(time.Minute)
	repeat := expect[ledger.Receipt](c)
	c.signers[1].Suspend(machines, Motive{}, repeat.done)
	repeat.must()
	c.await("the order to end", func() bool { return s.Denials().Len() == 0 })
	c.settle()
	c.enact(Draft{Resume: machines}, 1, 2)
	if c.world.Run(time.Minute); s.blockedOrGone(machines[0]) || c.outByTheLog(machines[0]) {
		t.Error("the machine is still out")
	}
}
