package signer

import (
	"flag"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

var knownMisses = flag.Bool("known-misses", false, "fail the tests of known issues that show their faults")

// rackWithOldAgents has a roster without bindings.
func rackWithOldAgents(t *testing.T) *rack {
	net := trusttest.New(1, 4, trusttest.FirstRules)
	net.Commit(net.Switch())
	return rackOn(t, net, "oslo", "rome")
}

// admitLookalike fills a vacant slot with a machine whose roster entry has the same two bytes as the last holder's had.
func (r *rack) admitLookalike(earlier trust.Target) trust.Target {
	m, target := r.net.NewMachine("rome"), trust.Target{Slot: earlier.Slot, Admitted: r.head().Height() + 1}
	want := trust.HashOf("occupant", &earlier)
	for {
		m.Identity = trust.GenerateKey(r.net.Entropy)
		target.Identity = m.Identity.Public()
		if hash := trust.HashOf("occupant", &target); [2]byte(hash[:]) == [2]byte(want[:]) {
			break
		}
	}
	m.Application = trust.NewApplication(r.net.ID, m.Identity, "lookalike", "rome", m.Application.NodeKey, m.Application.Address)
	r.admit(0, m).must()
	r.settle()
	if k := r.signers[0].ledger.Directory().Slot(earlier.Slot); k == nil || k.Target() != target {
		r.t.Fatalf("the slot has %+v, and not the lookalike %+v", k, target)
	}
	return target
}

// recoverFromSnapshot loses the blocks since the snapshot. One machine has their last head.
func (r *rack) recoverFromSnapshot(meanwhile func()) {
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	meanwhile()
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

// replayRevokesLookalike revokes a machine, gives its slot to a lookalike in blocks that are lost, and sends the old denials again.
func replayRevokesLookalike(t *testing.T, revocationSurvives bool) bool {
	r := rackOn(t, trusttest.New(1, 4, trusttest.FirstRules, func(a *trust.Authority) { a.Policy.Rest = 0 }), "oslo", "rome")
	earlier := r.net.Credential(r.members[1]).Target()
	single := trust.NewDenialIn(r.head().Authority().Epoch, r.net.ID, 3, r.net.Signers[3].Signing, earlier, 1)
	approved := &trust.Denial{Kind: trust.DenyApproved, Targets: single.Targets, Approvals: r.net.Approve(trust.RevokeStatement(r.net.ID, single.Targets))}
	r.revoke(3, earlier).must()
	r.settle()
	if revocationSurvives {
		r.stored(r.signers[0])
		r.snapshot = r.signers[0].db.Clone()
	}
	lookalike := r.admitLookalike(earlier)
	r.switchRules()
	r.settle()
	r.recoverFromSnapshot(func() {})
	for _, d := range []*trust.Denial{single, approved} {
		r.check(r.signers[1].feed.Deny(d))
		r.world.Run(time.Minute)
	}
	return !r.head().Holds(lookalike)
}

func TestAnOldDenialRevokesNoLaterHolderOfItsSlot(t *testing.T) {
	if replayRevokesLookalike(t, true) {
		t.Error("the later holder is revoked")
	}
}

// This is an expected failure. The servers read the same bytes as in the next test, where they must revoke.
func TestADenialThatLostBlocksSealedRevokesNoLaterHolderOfItsSlot(t *testing.T) {
	switch {
	case !replayRevokesLookalike(t, false):
		t.Log("open, but passed: see docs/known-issues.md")
	case *knownMisses:
		t.Error("the later holder is revoked")
	default:
		t.Log("expected failure: the later holder is revoked")
	}
}

func TestASignerSealsItsDenialOfAnUnknownMachineThatHasNoBinding(t *testing.T) {
	r := rackWithOldAgents(t)
	stolen := r.net.Credential(r.members[1]).Target()
	r.send(r.net.Rotate(r.members[1])).must() // so that no signer has its credential
	r.grow()
	r.recoverFromSnapshot(func() {
		r.revoke(3, stolen)
		r.await("the denial", func() bool { return r.signers[0].Denials().Blocks(stolen) })
	})
	r.await("the seal", func() bool { return !r.head().Holds(stolen) })
}

// This is an expected failure. Only its signer can tell the denial from a replay, and sign it anew.
// Meanwhile the denial must stay in force, and any other signer's revocation must end the wait.
func TestADeadSignersDenialOfAnUnknownMachineThatHasNoBindingIsSealed(t *testing.T) {
	r := rackWithOldAgents(t)
	stolen := r.net.Credential(r.members[1]).Target()
	r.send(r.net.Rotate(r.members[1])).must()
	r.grow()
	r.recoverFromSnapshot(func() {
		r.revoke(3, stolen)
		r.await("the denial", func() bool { return r.signers[0].Denials().Blocks(stolen) })
		r.signers[3].node.PowerOff()
	})
	r.world.Run(time.Minute)
	switch {
	case !r.head().Holds(stolen):
		t.Log("open, but passed: see docs/known-issues.md")
		return
	case *knownMisses:
		t.Error("the denial is not sealed")
	default:
		t.Log("expected failure: the denial is not sealed")
	}
	standIn := r.signers[0].ledger.Directory().Slot(stolen.Slot)
	for _, s := range r.signers[:3] {
		r.want(s.Denials().Refuses(standIn), trust.ErrDenied)
	}
	r.revoke(0, standIn.Target()).must()
	r.await("the end of the denial", func() bool { return !r.head().Holds(stolen) && r.signers[1].Denials().Len() == 0 })
}

// This is an expected failure. A backdated denial of an unknown machine takes the leader's room and cannot be sealed,
// so the thief's denial of a known machine never reaches the seal. Meanwhile each node must keep to one budget, and a release must end both.
func TestG4AThiefsBackdatedDenialsOfUnknownMachinesEndWithTheSeal(t *testing.T) {
	const thief = 3
	net := trusttest.New(1, 4, trusttest.FirstRules, func(a *trust.Authority) { a.Policy.Budget = 1 })
	net.Commit(net.Switch())
	r := rackOn(t, net, "oslo", "rome")
	unknown := r.net.Credential(r.members[1]).Target()
	r.send(r.net.Rotate(r.members[1])).must()
	r.grow()
	r.recoverFromSnapshot(func() {})
	known := r.enrol(0, 1)[0]
	r.settle()
	r.signers[thief].node.PowerOff()

	key, leader, other := r.net.Signers[thief].Signing, r.replicas[0].Feed(), r.signers[1].Feed()
	r.check(leader.Deny(trust.NewDenialIn(0, r.net.ID, thief, key, unknown, 1)))
	r.check(other.Deny(trust.NewDenialIn(r.head().Authority().Epoch, r.net.ID, thief, key, known, 2)))
	r.world.Run(time.Minute)
	switch held := max(leader.Denials().Len(), other.Denials().Len()); {
	case held > 1:
		t.Fatalf("a node holds %d budgets", held)
	case held == 0:
		t.Log("open, but passed: see docs/known-issues.md")
		return
	case *knownMisses:
		t.Error("the thief still blocks machines, though sealing is up")
	default:
		t.Logf("expected failure: the thief's denials last though sealing is up; the known machine is blocked: %t", other.Denials().Blocks(known))
	}
	release := trust.Release{Signer: thief, Before: trust.AllEpochs}
	r.check(leader.Deny(trust.NewReleaseDenial(release, r.net.Approve(release.Statement(r.net.ID)))))
	r.await("the end of the denials", func() bool { return leader.Denials().Len()+other.Denials().Len() == 0 })
	if !r.head().Holds(unknown) || !r.head().Holds(known) {
		t.Error("a released machine was revoked")
	}
}
