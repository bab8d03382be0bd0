package denial_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/trust"
)

// A forged copy has the ID of the real denial, and may come before it or after it.
func TestABatchHasTheOutcomesOfItsDenialsOneByOne(t *testing.T) {
	eachSeed(t, func(b *board) {
		denials := b.randomDenials()
		for range 8 {
			denials = append(denials, b.singleSigner(trust.SignerID(b.IntN(3)), b.IntN(len(b.machines)), 1))
		}
		for range b.IntN(3) {
			forged := *denials[len(denials)-1-b.IntN(8)]
			forged.Signature[0]++
			forged.Issued += b.Uint64N(2)
			denials = append(denials, &forged)
		}
		b.Shuffle(len(denials), func(i, j int) { denials[i], denials[j] = denials[j], denials[i] })
		singly, together := b.set(), b.set()
		for i, got := range together.AddAll(b.Verifier, denials) {
			if news, err := singly.Add(b.Verifier, denials[i]); got.News != news || !errors.Is(got.Err, err) {
				b.t.Fatalf("denial %d: the batch gave %v and %v, and Add %v and %v", i, got.News, got.Err, news, err)
			}
		}
	})
}
