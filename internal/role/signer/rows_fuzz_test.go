package signer

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// FuzzRows checks that a row which decodes can be stored again.
func FuzzRows(f *testing.F) {
	net := trusttest.New(1, 4)
	change := proposal.Proposal{Kind: proposal.KindChange, Proof: net.State.Epochs, Change: &trust.Change{Authority: net.State.Authority().Next()}}
	machine := trust.Target{Slot: 7, Admitted: 99}
	samples := []codec.Value{
		&approvalDate{height: 300, behind: true},
		&doubt{machine: machine, stolen: 2, spared: true},
		&held{Proposal: change, order: 5, charged: 2, discarded: true},
		&lapse{machine: machine, ended: 1 << 40},
	}
	decode := func(kind int, row []byte) (codec.Value, error) {
		v := []codec.Value{new(approvalDate), new(doubt), new(held), new(lapse)}[kind]
		return v, codec.Decode(bytes.Clone(row), v)
	}
	for kind, sample := range samples {
		if _, err := decode(kind, codec.Encode(sample)); err != nil {
			f.Fatalf("the sample of %T does not decode: %v", sample, err)
		}
		f.Add(uint8(kind), codec.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, pick uint8, row []byte) {
		kind := int(pick) % len(samples)
		first, err := decode(kind, row)
		if err != nil {
			return
		}
		stored := codec.Encode(first)
		if second, err := decode(kind, stored); err != nil || !bytes.Equal(codec.Encode(second), stored) {
			t.Fatalf("%T: %x is stored again as %x, which does not read back: %v", first, row, stored, err)
		}
	})
}
