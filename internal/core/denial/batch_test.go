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

func TestALargeRevocationBlocksAndEndsAsSmallOnesDo(t *testing.T) {
	eachSeed(t, func(b *board) {
		machines := b.Perm(len(b.machines))[:12]
		large, small := b.set(b.approved(machines, 0, 1, 2)), b.set(b.approved(machines[:6], 0, 1, 2), b.approved(machines[6:], 0, 1, 2))
		for sealed, i := range b.Perm(len(machines)) {
			b.want("the large one", large, b.refused(small)...)
			if got := len(b.refused(large)); got != len(machines)-sealed || large.Len() != 1 {
				b.t.Fatalf("with %d sealed, %d denials block %d machines", sealed, large.Len(), got)
			}
			b.seal(trust.SignerID(sealed/denialBudget), machines[i])
		}
		if large.Len() != 0 || large.InForce() != 0 || large.Digest() != [8]byte{} || len(large.Forgotten()) != 1 {
			b.t.Fatal("the revocation has outlived its machines")
		}
	})
}
