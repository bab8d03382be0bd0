package supersede

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func (b branch) release(id trust.SignerID) trust.Update {
	release := &trust.Release{Signer: id, Before: b.State.Authority().Epoch + 1}
	return trust.Update{Kind: trust.KindRelease, Release: release, Approvals: b.Approve(release.Statement(b.ID))}
}

func TestAReleaseOfTheRivalMustBeRepeated(t *testing.T) {
	for _, refills := range [][2]int{{0, 0}, {0, 1}, {2, 2}} {
		live, lost := parted()
		refill := func(times int) {
			for range times {
				lost.Commit(lost.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{3} }))
			}
		}
		refill(refills[0])
		lost.Commit(lost.release(3))
		refill(refills[1])
		if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 1 || strings.Contains(changes[0], "signer refill") != (refills[1] > 0) {
			t.Errorf("refills %v: the changes are %q", refills, changes)
		}
		live.Commit(live.release(3))
		if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 0 {
			t.Errorf("refills %v: after the release, the changes are %q", refills, changes)
		}
	}
}

func TestASpentBudgetIsNoRelease(t *testing.T) {
	live, lost := parted()
	machines := lost.Enrol(0, "rome", int(lost.State.Authority().Policy.Budget))
	lost.Commit(lost.Revoke(3, machines...))
	if changes := Unrepeated(&live.State.Trail, &lost.State.Trail); len(changes) != 0 || lost.State.Summary.DenialsFrom(3) == 0 {
		t.Errorf("the changes are %q", changes)
	}
}
