package denial_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

func BenchmarkTakeAnApprovedRevocationOfAThousand(bench *testing.B) {
	b := newBoard(bench, 1, 1000)
	machines := make([]int, len(b.machines))
	for i := range machines {
		machines[i] = i
	}
	encoded := codec.Encode(b.approved(machines, 0, 1, 2, 3))
	bench.ReportAllocs()
	for bench.Loop() {
		var d trust.OldDenial
		if err := codec.Decode(encoded, &d); err != nil {
			bench.Fatal(err)
		}
		if news, err := denial.NewSet(&b.State.Sight).Add(b.Verifier, &d); !news {
			bench.Fatal(err)
		}
	}
}

func BenchmarkTakeABurstOf21(bench *testing.B) {
	b := newBoard(bench, 1, 21)
	var denials []*trust.OldDenial
	for i := range b.machines {
		denials = append(denials, b.singleSigner(trust.SignerID(i/denialBudget), i, 1))
	}
	bench.Run("singly", func(bench *testing.B) {
		for bench.Loop() {
			b.offer(denial.NewSet(&b.State.Sight), denials)
		}
	})
	bench.Run("together", func(bench *testing.B) {
		for bench.Loop() {
			denial.NewSet(&b.State.Sight).AddAll(b.Verifier, denials)
		}
	})
}
