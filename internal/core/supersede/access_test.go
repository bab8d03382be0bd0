package supersede

import (
	"slices"
	"testing"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const (
	shopTags  = `"a": ["signer-0"], "b": ["signer-0"], "c": ["signer-0"]`
	shopRules = `{"tags": {` + shopTags + `}, "rules": [{"from": ["a"], "to": ["a"], "same_depot": true, "allow": ["*"]}]}`
)

func (b branch) setRules(text string) {
	settings := b.State.Settings()
	current := trusttest.Must(rules.Decode(settings.Tags, settings.Access()))
	set := trusttest.Must(trusttest.Must(rules.Parse([]byte(text))).Compile(current, b.State.Authority()))
	b.Commit(b.SetRules(set.Tags, string(set.Encode())))
}

// partedWithTags gives each machine the tags a and b before the fork.
func partedWithTags() (live, lost branch) {
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.machines = b.Enrol(0, "oslo", 5)
		b.setRules(shopRules)
		for _, m := range b.machines {
			b.Commit(b.Amend(0, b.Retag(m, b.Tags("a", "b"))))
		}
		b.Commit()
	}
	live.BeginRun("restored")
	return live, lost
}

func TestAHealGivesNoMachineBackATagOrADepotThatTheRivalTook(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		live, lost := partedWithTags()
		retag := func(b branch, i int, tags ...string) { b.Commit(b.Amend(0, b.Retag(b.machines[i], b.Tags(tags...)))) }
		retag(lost, 0, "a", "c")
		retag(lost, 1, "b")
		lost.Commit(lost.Suspension(1, 0, lost.machines[1]).Update(nil))
		lost.Commit(lost.Amend(0, lost.Relabel(lost.machines[2], "", "rome")))
		lost.Commit(lost.Amend(0, lost.Relabel(lost.machines[4], "renamed", "")))
		for range 10 {
			live.Commit()
		}
		retag(live, 1, "a", "b", "c")
		retag(live, 3, "a", "b", "c")
		if recovers {
			live.Commit(live.Recover())
		}
		if !Revives(lost.State, live.State) {
			t.Error("a machine that jumps from the rival suspects nothing")
		}
		live.heal(t, lost.State)
		regiven := []string{"b", "c"}
		if recovers {
			regiven = []string{"b"} // nothing says that the machine lacked c at the fork
		}
		for slot, want := range [][]string{{"a"}, regiven, nil, {"a", "b", "c"}, {"a", "b"}} {
			if got := live.State.Settings().TagNames(live.State.Roster.Entry(uint32(slot)).Binding.Tags); !slices.Equal(got, want) {
				t.Errorf("after a recovery: %t; machine %d has %q, not %q", recovers, slot, got, want)
			}
		}
		if !live.State.Healed().Names(lost.State.Head()) || !live.State.Roster.Entry(1).Standing.Suspended() {
			t.Error("the heal is not whole")
		}
	}
}

// The branches have given one number to different tags, so the same file compiles to other bytes on each.
func TestTheRivalsRulesMustBeApprovedAgain(t *testing.T) {
	const theirs = `{"tags": {` + shopTags + `, "d": ["signer-1"]}, "rules": [{"from": ["d"], "to": ["a"], "allow": ["tcp:443"]}]}`
	live, lost := partedWithTags()
	lost.setRules(theirs)
	live.setRules(`{"tags": {` + shopTags + `, "e": []}, "rules": [{"from": ["e"], "to": ["a"], "allow": ["tcp:443"]}]}`)
	rival := trusttest.Must(trust.Restore(lost.Verifier, lost.ID, lost.State.Snapshot(), nil))
	if live.heal(t, rival); len(Unrepeated(&live.State.Trail, &rival.Trail)) != 2 || live.State.Healed().Names(rival.Head()) {
		t.Fatalf("approvers are asked for %q", Unrepeated(&live.State.Trail, &rival.Trail))
	}
	live.setRules(theirs)
	if live.heal(t, rival); !live.State.Healed().Names(rival.Head()) {
		t.Errorf("approvers are still asked for %q", Unrepeated(&live.State.Trail, &rival.Trail))
	}
}
