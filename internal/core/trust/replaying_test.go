package trust_test

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAReplayInSlicesGivesNoHeadBeforeEverySignatureIsChecked(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Enrol(0, "oslo", 300)
	replay := func(blocks []trust.SealedBlock) (next *trust.State, steps int, err error) {
		v := new(trust.Verifier)
		r, err := n.Begin().BeginReplay(v, blocks)
		for ; err == nil && next == nil; steps++ {
			next, _, err = r.Continue(v)
		}
		return next, steps, err
	}
	for _, m := range n.Enrol(0, "oslo", 300) {
		n.Commit(n.Rotate(m))
	}
	if next, steps, err := replay(n.Blocks); err != nil || next.Head() != n.State.Head() || steps < 3 {
		t.Fatalf("%d slices, and %v", steps, err)
	}
	// The seal's votes are in the last slice.
	forged := slices.Clone(n.Blocks)
	seal := &forged[len(forged)-1].Seal
	seal.Votes = slices.Clone(seal.Votes)
	seal.Votes[len(seal.Votes)-1].Signature[0] ^= 1
	if next, _, err := replay(forged); next != nil || !errors.Is(err, trust.ErrBadSignature) {
		t.Errorf("a forged seal gave %v", err)
	}
}
