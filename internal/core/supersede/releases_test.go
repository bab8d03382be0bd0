package supersede

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func TestAReleaseOfTheRivalMustBeRepeated(t *testing.T) {
	for _, refills := range [][2]int{{0, 0}, {0, 1}, {2, 2}} {
		live, lost := parted()
		refill := func(times int) {
			for range times {
				lost.Commit(lost.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{3} }))
			}
		}
		refill(refills[0])
		lost.Commit(lost.Burn(3))
		refill(refills[1])
		if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 1 || strings.Contains(changes[0], "signer refill") != (refills[1] > 0) {
			t.Errorf("refills %v: the changes are %q", refills, changes)
		}
		live.Commit(live.Burn(3))
		if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 0 {
			t.Errorf("refills %v: after the release, the changes are %q", refills, changes)
		}
	}
}

func TestASpentBudgetIsNoRelease(t *testing.T) {
	live, lost := parted()
	for _, m := range lost.Enrol(0, "rome", int(lost.State.Authority().Policy.Budget)) {
		lost.Commit(lost.Revoke(3, m))
	}
	lost.Commit(lost.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{3} }))
	if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 0 {
		t.Errorf("the changes are %q", changes)
	}
}
