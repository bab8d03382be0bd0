package denial_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

func FuzzAdd(f *testing.F) {
	b := newBoard(f, 1, 2)
	signed := map[trust.Hash]bool{}
	for _, d := range []*trust.OldDenial{b.singleSigner(1, 0, 1), b.approved([]int{1}, 1, 2, 3), b.release(1, 1), removalOf(b.Remove(1, 0, 0, true))} {
		signed[d.ID()] = true
		f.Add(codec.Encode(d))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d, set := new(trust.OldDenial), denial.NewSet(&b.State.Sight)
		if codec.Decode(data, d) != nil {
			return
		}
		if news, _ := set.Add(new(trust.Verifier), d); news && !signed[d.ID()] {
			t.Fatalf("it takes %+v, which nobody signed", d)
		}
		set.Trouble()
	})
}
