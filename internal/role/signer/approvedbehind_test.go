package signer

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// FuzzApprovalBehind checks that a row which decodes can be stored again.
func FuzzApprovalBehind(f *testing.F) {
	net := trusttest.New(1, 4)
	change := &trust.Change{Authority: net.State.Authority().Next()}
	f.Add(codec.Encode(&approvalBehind{Proposal: proposal.Proposal{Kind: proposal.KindChange, Proof: net.State.Epochs, Change: change}, known: 300}))
	f.Fuzz(func(t *testing.T, row []byte) {
		var first, second approvalBehind
		if codec.Decode(bytes.Clone(row), &first) != nil {
			return
		}
		stored := codec.Encode(&first)
		if err := codec.Decode(bytes.Clone(stored), &second); err != nil || !bytes.Equal(codec.Encode(&second), stored) {
			t.Fatalf("%x is stored again as %x, which does not read back: %v", row, stored, err)
		}
	})
}
