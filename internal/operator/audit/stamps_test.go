package audit_test

import (
	"bytes"
	"testing"
	"time"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

// The coordinator dates block h at h seconds. The signers' clocks say that it stood from 100h to 100h+90.
func TestATimeIsFoundByTheSignersStampsAlone(t *testing.T) {
	n := trusttest.New(1, 4)
	var stamps []stamp.Stamp
	for height := uint64(1); height <= 5; height++ {
		n.Enrol(0, "oslo", 1)
		for i := range uint64(8) {
			s := stamp.Stamp{Signer: trust.SignerID(i / 2), Head: n.State.Head(), Time: (100*height + i%2*90) * 1000}
			if height == 4 {
				s.Head.Hash[0]++ // they were on another branch
			}
			s.Signature = n.Signers[s.Signer].Sealing.Sign(s.Statement(n.ID))
			stamps = append(stamps, s)
		}
	}
	file := export(n, stamps...)
	whole := trusttest.Must(audit.Verify(t.Context(), bytes.NewReader(file), n.ID, theEnd))
	for seconds, want := range map[int64]stamp.Span{
		3: {High: 1, Bounded: true}, 250: {Low: 2, High: 2, Bounded: true}, 295: {Low: 2, High: 3, Bounded: true},
		450: {Low: 3, High: 5, Bounded: true}, 900: {Low: 5},
	} {
		if got := whole.Stamps.At(time.Unix(seconds, 0)); got != want {
			t.Errorf("at %d s: %v", seconds, got)
		}
	}
	if then, err := whole.Revisit(t.Context(), bytes.NewReader(file), audit.Point{Height: 2}); err != nil || len(then.Credentials) != 2 {
		t.Errorf("a second pass: %v", err)
	}
	n.Enrol(0, "oslo", 1)
	if _, err := whole.Revisit(t.Context(), bytes.NewReader(export(n)), theEnd); err == nil {
		t.Error("a second pass took another file")
	}
}

func TestAFileOfAnEarlierReleaseVerifies(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	empty := export(n)
	n.Enrol(0, "oslo", 1)
	const noStamps, end = 2, 1 // the bytes of those records
	file := append(bytes.Replace(empty[:len(empty)-noStamps-end], []byte("log 2"), []byte("log 1"), 1), export(n)[len(empty)-end:]...)
	if result, err := audit.Verify(t.Context(), bytes.NewReader(file), n.ID, theEnd); err != nil || result.Head.Height() != 1 || result.Stamps.At(time.Now()).Bounded {
		t.Errorf("got %v", err)
	}
}
