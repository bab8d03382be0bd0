package daemon

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestASuccessorWithTheSameMarkIsNotTakenForTheMachine(t *testing.T) {
	for admitted, wanted := range map[uint64]bool{9: true, 10: true, 11: false} {
		bound := binding{Occupant: "abcd", Height: 10}
		if got := bound.allows(binding{"db", trust.PublicKey{1}, "abcd", admitted, ""}); got != wanted {
			t.Errorf("a machine admitted at %d is taken for the one that was there at 10: %t", admitted, got)
		}
	}
}

func TestAReinstatedMachineIsToldFromASuccessorByTheStartOfItsIdentity(t *testing.T) {
	own := trust.PublicKey{1}
	bound := binding{Occupant: "abcd", Height: 10, Start: startOf(own[:])}
	if !bound.allows(binding{Identity: own, Occupant: "0123", Height: 20}) || bound.allows(binding{Identity: trust.PublicKey{2}, Occupant: "abcd", Height: 5}) {
		t.Error("the machine is refused, or another is taken for it")
	}
}
