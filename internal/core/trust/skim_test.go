package trust_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestASkimRestsOnTheSealTheGateAndEachChangesApprovals(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "leeds", 1)[0]
	// sealed is the next block as a quorum that checks nothing would seal it.
	sealed := func(u trust.Update) []trust.SealedBlock {
		b := trust.NewBuilder(n.State, n.Directory, nil)
		trusttest.Must(b.Add(&u))
		block := b.Finish(0).Block
		return []trust.SealedBlock{{Block: block, Seal: n.Seal(&block)}}
	}
	good := sealed(n.Rotate(m))
	replayed, _, _ := n.State.Replay(n.Verifier, good)
	if next, applied, err := n.State.Skim(n.Verifier, good); err != nil || next.Head() != replayed.Head() || !applied[0].Skimmed {
		t.Fatalf("a good block: %v", err)
	}
	good[0].Seal.Votes[0].Signature[0]++
	if _, _, err := n.State.Skim(n.Verifier, good); !errors.Is(err, trust.ErrBadSignature) {
		t.Errorf("a false seal: %v", err)
	}

	forged := n.Rotate(m)
	forged.Claim.Signature[0]++
	next, applied, err := n.State.Skim(n.Verifier, sealed(forged))
	if err != nil || !errors.Is(next.Gate(n.Verifier, applied[0].Effects[0].New), trust.ErrBadSignature) {
		t.Errorf("a forged key must stop at the gate: %v", err)
	}

	change := n.Change(func(c *trust.Change) { c.Authority.Policy.Rest++ })
	change.Approvals[0].Signature[0]++
	if _, _, err := n.State.Skim(n.Verifier, sealed(change)); err == nil {
		t.Error("a change with a false approval was taken")
	}
}
