package trust_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// longRun returns a log of 400 rotations, which is long enough to be replayed on all cores. A quorum seals it although one is forged, if that is at 0 or later.
func longRun(forged int) *trusttest.Network {
	n := trusttest.New(1, 4)
	for i, m := range n.Enrol(0, "north", 400) {
		rotation := n.Rotate(m)
		if i == forged {
			rotation.Claim.Signature[0] ^= 1
		}
		builder := trust.NewBuilder(n.State, n.Directory, nil)
		trusttest.Must(builder.Add(&rotation))
		proposal := builder.Finish(1)
		next, applied := proposal.Adopt(n.Seal(&proposal.Block))
		n.State, n.Blocks = next, append(n.Blocks, applied[0].SealedBlock)
		n.Directory.Record(proposal.Effects)
	}
	return n
}

func TestALongReplayChecksEverySignatureSealAndBody(t *testing.T) {
	for _, forged := range []int{0, 126, 127, 300, 399} {
		n := longRun(forged)
		if _, _, err := n.Begin().Replay(n.Verifier, n.Blocks); !errors.Is(err, trust.ErrBadSignature) {
			t.Errorf("with rotation %d forged: %v", forged, err)
		}
	}
	n := longRun(-1)
	if next, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil || !bytes.Equal(next.Snapshot(), n.State.Snapshot()) {
		t.Fatalf("the true log: %v", err)
	}
	for name, spoil := range map[string]func(blocks []trust.SealedBlock){
		"another block's seal": func(blocks []trust.SealedBlock) { blocks[400].Seal = blocks[399].Seal },
		"another block's body": func(blocks []trust.SealedBlock) { blocks[200].Body = blocks[201].Body },
	} {
		blocks := slices.Clone(n.Blocks)
		spoil(blocks)
		if _, _, err := n.Begin().Replay(n.Verifier, blocks); err == nil {
			t.Errorf("it takes %s", name)
		}
	}
}
