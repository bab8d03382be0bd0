package sealing

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestPreferIsOneOrder(t *testing.T) {
	low, high := trust.Hash{1}, trust.Hash{2}
	bestFirst := []Rival{
		{Hash: high, Sealed: true},
		{Hash: high, Prepares: &trust.Certificate{Round: 2}},
		{Hash: low, Prepares: &trust.Certificate{Round: 1}, Weight: 9},
		{Hash: high, Prepares: &trust.Certificate{}},
		{Hash: high, Weight: 5},
		{Hash: high, Weight: 4, Removal: true},
		{Hash: low, Weight: 4},
		{Hash: high, Weight: 4},
	}
	for i, a := range bestFirst {
		for j, b := range bestFirst {
			if got := Prefer(a, b); got != (i < j) {
				t.Errorf("Prefer(rival %d, rival %d) = %t", i, j, got)
			}
		}
	}
	if Prefer(Rival{Hash: low, Sealed: true, Weight: 9}, bestFirst[0]) {
		t.Error("one seal displaces another")
	}
}
