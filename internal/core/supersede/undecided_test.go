package supersede

import (
	"testing"

	"meshlock/internal/core/trust/trusttest"
)

func TestABackupFromBeforeTheSwitchLeavesTheRivalsRevocationsUndecided(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 4, trusttest.FirstRules)
		b.machines = b.Enrol(0, "oslo", 4)
	}
	live.Commit() // so that the two switches differ
	for name, b := range map[string]branch{"restored": live, "upgraded": lost} {
		b.Commit(b.Switch())
		b.BeginRun(name)
	}
	lost.Commit(lost.Revoke(0, lost.machines[1]))
	live.Enrol(1, "rome", 2) // these are certainly newer than the fork
	undecided := Undecided(live.State, lost.State, live.Directory.Slot)
	if len(undecided) != 1 || undecided[0].Target() != live.Credential(live.machines[1]).Target() {
		t.Fatalf("undecided are %v", undecided)
	}
	live.Commit(live.Revoke(0, live.machines[1]))
	if undecided = Undecided(live.State, lost.State, live.Directory.Slot); len(undecided) > 0 {
		t.Errorf("after the repeat, undecided are %v", undecided)
	}
}

func TestACommonRunLeavesNothingUndecided(t *testing.T) {
	live, lost := parted()
	lost.Commit(lost.Revoke(0, lost.machines[1]))
	live.Enrol(1, "rome", 2)
	if undecided := Undecided(live.State, lost.State, live.Directory.Slot); len(undecided) > 0 {
		t.Errorf("undecided are %v", undecided)
	}
}
