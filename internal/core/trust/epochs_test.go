package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func refill(n *trusttest.Network, times int) {
	for range times {
		n.Commit(n.Change(func(c *trust.Change) { c.Refill = c.Authority.ActiveIDs()[:1] }))
	}
}

func addSigner(n *trusttest.Network) {
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, n.NewSigner()) }))
}

func proofBytes(proof []trust.Checkpoint) (size int) {
	for i := range proof {
		size += len(codec.Encode(&proof[i]))
	}
	return size
}

func TestVR9ProofsAndSnapshotsDoNotGrowWithChangesThatKeepTheSigners(t *testing.T) {
	n := trusttest.New(1, 12)
	refill(n, 31)
	snapshot, proof := len(n.State.Snapshot()), len(n.State.Proof())
	refill(n, 480)
	if len(n.State.Proof()) != proof || len(n.State.Thinned().Epochs) != proof || len(n.State.Snapshot()) > snapshot*11/10 {
		t.Errorf("the proof went from %d to %d checkpoints, and the snapshot from %d to %d bytes", proof, len(n.State.Proof()), snapshot, len(n.State.Snapshot()))
	}
	if short := n.State.ShortProof(); len(short) != 2 || trust.CheckShortProof(n.Verifier, n.ID, short) != nil {
		t.Errorf("the short proof has %d checkpoints, or is refused", len(short))
	}
}

func TestAThinProofLeadsOnFromEveryEarlierHeadAndReachesItsPin(t *testing.T) {
	n := trusttest.New(1, 4)
	heads := []*trust.State{n.State}
	for step := range 90 {
		switch step {
		case 20, 21, 50:
			addSigner(n)
		case 35:
			n.Commit(n.Recover())
		case 60:
			n.Commit(n.Remove(1, 0, n.State.Height(), true))
		case 10, 40, 89:
			n.Commit()
		default:
			refill(n, 1)
		}
		heads = append(heads, n.State.Thinned())
	}
	restored := trusttest.Must(trust.Restore(n.Verifier, n.ID, n.State.Snapshot(), nil))
	if len(restored.Epochs) > 20 {
		t.Errorf("a machine keeps %d of %d epochs", len(restored.Epochs), len(n.State.Epochs))
	}
	for _, head := range heads {
		trail, err := head.Follow(n.Verifier, trust.Above(restored.Proof(), head.Height()))
		if err != nil || trail.Head() != n.State.Head() || trail.Pin() != n.State.Pin() {
			t.Fatalf("from height %d: %v", head.Height(), err)
		}
		if !restored.Reaches(head.Pin()) || !head.Precedes(&restored.Trail) || head.Pin() != n.State.PinAt(head.Height()) {
			t.Fatalf("the head at height %d is not taken for an ancestor", head.Height())
		}
		if head.Height() > 0 && restored.CheckSeal(n.Verifier, &head.SealedHeader) != nil {
			t.Fatalf("the seal at height %d cannot be checked", head.Height())
		}
	}
}

func TestAProofMayNotSkipAChangeOfSigners(t *testing.T) {
	n := trusttest.New(1, 12)
	refill(n, 2)
	addSigner(n)
	refill(n, 2)
	if _, err := n.Begin().Follow(n.Verifier, []trust.Checkpoint{*n.State.Opened()}); !errors.Is(err, trust.ErrWrongEpoch) {
		t.Errorf("a trail without the checkpoint that pins name gives %v", err)
	}
}

func TestEveryEpochIsKeptWhileOldAgentsRun(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.ThirdRules)
	n.Commit(n.Switch())
	if refill(n, 30); len(n.State.Proof()) != 32 {
		t.Errorf("the proof has %d of 32 epochs", len(n.State.Proof()))
	}
	pin := trust.Pin{Height: n.State.Height(), Epoch: n.State.EpochAfter(), Opening: n.State.Opened().Header.Hash()} // as 0.9.1 makes it
	n.Commit(n.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
	refill(n, 30)
	if restored, err := trust.Restore(n.Verifier, n.ID, n.State.Snapshot(), nil); err != nil || len(restored.Epochs) > 33+8 || !restored.Reaches(pin) {
		t.Errorf("once they have ended: %v", err)
	}
}

// An agent of 0.9.1 pins every change. A proof that has dropped the change looks like that of a branch which never had it.
func TestNoProofReachesAnOldAgentsPinFromAfterTheEndOfItsSupport(t *testing.T) {
	n := trusttest.New(1, 4)
	refill(n, 1)
	pin := trust.Pin{Height: n.State.Height(), Epoch: n.State.EpochAfter(), Opening: n.State.Opened().Header.Hash()}
	for later := 1; later <= 9; later++ {
		refill(n, 1)
		if restored := trusttest.Must(trust.Restore(n.Verifier, n.ID, n.State.Snapshot(), nil)); restored.Reaches(pin) != (later < 8) {
			t.Errorf("%d changes later, the proof reaches the pin: %t", later, later >= 8)
		}
	}
}

func TestAShortProofFollowsSignersThatAreAllReplacedAndNoThief(t *testing.T) {
	n := trusttest.New(1, 12)
	for id := range trust.SignerID(24) {
		addSigner(n)
		n.Commit(n.Remove(id, id+1, n.State.Height(), false))
		refill(n, 2)
	}
	short := n.State.ShortProof()
	if err := trust.CheckShortProof(n.Verifier, n.ID, short); err != nil || proofBytes(short) > 100_000 {
		t.Errorf("a proof of %d bytes gives %v", proofBytes(short), err)
	}
	if trust.CheckShortProof(n.Verifier, n.ID, []trust.Checkpoint{short[0], short[len(short)-1]}) == nil {
		t.Error("a checkpoint is taken on the word of signers that the genesis does not know")
	}
}
