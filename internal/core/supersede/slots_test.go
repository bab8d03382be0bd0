package supersede

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// Both branches give freed slots to newcomers, and then a recovery leaves the live one only stand-ins.
func TestAStandInHasEndedOnTheRivalWhoeverHasItsSlotThere(t *testing.T) {
	for _, recoveries := range []int{1, 2} {
		live, lost := parted()
		if recoveries == 2 {
			live.Commit(live.Recover())
		}
		want := []trust.Target{live.Directory.Slot(1).Target()}
		lost.Commit(lost.Revoke(0, lost.machines[1]))
		lost.Enrol(0, "oslo", 1)
		live.Commit(live.Approved(trust.NewRevocation([]trust.Target{live.Directory.Slot(3).Target()})))
		live.Enrol(1, "rome", 2) // the rival has never had these
		live.Commit(live.Recover())
		got := live.ended(lost.State)
		if !slices.EqualFunc(got, want, func(a, b trust.Target) bool { return a.Names(b) }) {
			t.Errorf("after %d recoveries: got %v, want %v", recoveries, got, want)
		}
	}
}

// Both branches have ended the same machines. The live one gave their slots to newcomers after its first recovery.
func TestANewcomerDoesNotEndWithItsSlotsLastMachine(t *testing.T) {
	live, lost := parted()
	live.Commit(live.Order(live.machines[1], live.machines[2]))
	live.Commit(live.Recover())
	live.Enrol(1, "rome", 2)
	live.Commit(live.Recover())
	lost.Enrol(0, "oslo", 3)
	lost.Commit(lost.Order(lost.machines[1], lost.machines[2]))
	lost.Enrol(0, "oslo", 1)
	if got := live.ended(lost.State); len(got) > 0 {
		t.Errorf("%v would be revoked", got)
	}
}

// reuseASlot has the live branch give a slot that was free at the fork to a newcomer, whose credential a recovery then loses.
func reuseASlot() (live, lost branch) {
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.machines = b.Enrol(0, "oslo", 4)
		b.Commit(b.Revoke(0, b.machines[2]))
	}
	live.BeginRun("restored")
	live.NewMachine("rome") // the branches now draw different keys
	live.Enrol(1, "rome", 1)
	live.Commit(live.Recover())
	lost.Commit()
	return live, lost
}

func TestANewcomerStaysIfTheRivalHasNotGivenOutItsAddress(t *testing.T) {
	live, lost := reuseASlot()
	if got := live.ended(lost.State); len(got) > 0 {
		t.Errorf("%v would be revoked", got)
	}
}

func TestANewcomerStaysIfAnotherMachineHasItsAddressOnTheRival(t *testing.T) {
	live, lost := reuseASlot()
	lost.Commit(lost.Revoke(0, lost.machines[1]))
	lost.Enrol(0, "oslo", 1)
	if got := live.ended(lost.State); len(got) != 1 || got[0].Slot != 1 {
		t.Errorf("%v would be revoked, want the machine in slot 1", got)
	}
}

func TestAStandInHasEndedThoughTheRivalsAddressesHaveWrapped(t *testing.T) {
	live, lost := parted()
	live.Commit(live.Recover())
	lost.Commit(lost.Revoke(0, lost.machines[2]))
	wrapped := *lost.State
	wrapped.Summary.Extension.NextAddress -= 3
	if got := live.ended(&wrapped); len(got) != 1 || got[0].Slot != 2 {
		t.Errorf("%v would be revoked, want the machine in slot 2", got)
	}
}

// The rival's vacant slot still names the machine that had the address.
func TestANewcomerStaysIfTheRivalRevokedAnotherMachineAtItsAddress(t *testing.T) {
	live, lost := reuseASlot()
	lost.Commit(lost.Revoke(0, lost.Enrol(0, "oslo", 1)...))
	if got := live.ended(lost.State); len(got) > 0 {
		t.Errorf("%v would be revoked", got)
	}
}

// But for the address with which the live branch's run began, the two heads would be the same if the newcomer had joined before the fork.
func TestANewcomerStaysIfTheRivalHasForgottenWhoHadItsAddress(t *testing.T) {
	live, lost := reuseASlot()
	lost.Commit(lost.Revoke(0, lost.Enrol(0, "oslo", 1)...))
	lost.Enrol(0, "oslo", 1)
	if got := live.ended(lost.State); len(got) > 0 {
		t.Errorf("%v would be revoked", got)
	}
}

func TestTheLastMachineBeforeTheForkEndsThoughTheRivalHasForgottenIt(t *testing.T) {
	live, lost := parted()
	live.Commit(live.Recover())
	lost.Commit(lost.Revoke(0, lost.machines[3]))
	lost.Enrol(0, "oslo", 1)
	if got := live.ended(lost.State); len(got) != 1 || got[0].Slot != 3 {
		t.Errorf("%v would be revoked, want the machine in slot 3", got)
	}
}
