package daemon

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestASuccessorWithTheSameMarkIsNotTakenForTheMachine(t *testing.T) {
	for admitted, wanted := range map[uint64]bool{9: true, 10: true, 11: false} {
		bound := binding{Occupant: "abcd", Height: 10}
		if got := bound.allows(binding{"db", trust.PublicKey{1}, "abcd", admitted}); got != wanted {
			t.Errorf("a machine admitted at %d is taken for the one that was there at 10: %t", admitted, got)
		}
	}
}
