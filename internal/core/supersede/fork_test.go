package supersede

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func (b branch) fork(p Parting) *Fork {
	stateAt := func(height uint64) *trust.State {
		state, _, err := b.Begin().Rehearse(b.Blocks[:height])
		return trusttest.Must(state, err)
	}
	fork := &Fork{Early: stateAt(p.Likely), Late: stateAt(p.AtMost)}
	for _, block := range b.Blocks[p.Likely:] {
		for _, e := range trusttest.Must(block.Entries()) {
			if e.Update.Heal != nil {
				fork.Heals = append(fork.Heals, e.Update.Heal)
			}
		}
	}
	return fork
}

// A life is one machine on one branch, with the acts that have changed it.
type life struct {
	branch
	went *trust.Credential
	acts []string
}

func newLife(recovered bool, history []string) *life {
	l := &life{branch: branch{Network: trusttest.New(1, 4)}}
	l.BeginRun("founding")
	l.setRules(shopRules)
	l.machines = []*trusttest.Machine{l.NewMachine("oslo")}
	l.Commit(l.AdmitTagged(0, l.Tags("a", "b"), l.machines...))
	if k := l.Credential(l.machines[0]); recovered {
		l.Commit(l.Recover())
		l.Commit(trust.Update{Kind: trust.KindRestore, Credential: k, Recovered: l.State.Height()})
	}
	l.do(history...)
	l.Commit()
	l.acts = nil
	return l
}

// A condition is what restricts a machine.
type condition struct{ revoked, suspended, untagged bool }

func (l *life) condition() condition {
	m := l.machines[0]
	return condition{l.stateOf(m) == revoked, l.stateOf(m) == suspended, l.stateOf(m) != revoked && !l.TagsOf(m).Contains(l.Tags("b"))}
}

func (l *life) do(acts ...string) {
	for _, act := range acts {
		m, was := l.machines[0], l.condition()
		switch {
		case act == "churn":
			l.Commit(l.Order(l.Enrol(0, "rome", 1)...))
		case act == "reinstate" && was.revoked:
			l.Commit(l.Reinstate(2, l.went))
		case was.revoked:
			continue
		case act == "revoke":
			l.went = l.Credential(m)
			l.Commit(l.Order(m))
		case act == "suspend":
			l.Commit(l.OrderSuspension(m))
		case act == "resume" && was.suspended:
			l.Commit(l.Approved(l.Resumption(m)))
		case act == "tag" && was.untagged:
			l.Commit(l.Amendment(l.Retag(m, l.Tags("a", "b"))))
		case act == "untag" && !was.untagged:
			l.Commit(l.Amendment(l.Retag(m, l.Tags("a"))))
		case act == "rename":
			l.Commit(l.Amendment(l.Relabel(m, fmt.Sprint("name-", l.State.Height()), "")))
		default:
			continue
		}
		l.acts = append(l.acts, act)
	}
}

// takeOver heals a rival, and returns the machine's conditions before and after.
func (l *life) takeOver(t *testing.T, rival *trust.State) (before, after condition) {
	if before = l.condition(); !before.revoked {
		l.went = l.Credential(l.machines[0])
	}
	l.heal(t, rival)
	return before, l.condition()
}

func TestAHealCarriesEachActOfTheRivalOnceAndNothingElse(t *testing.T) {
	all := []string{"revoke", "reinstate", "reinstate", "suspend", "resume", "resume", "tag", "untag", "rename", "churn"}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(most int) (acts []string) {
			for range random.IntN(most + 1) {
				acts = append(acts, all[random.IntN(len(all))])
			}
			return acts
		}
		history := draw(3)
		live, lost := newLife(seed%4 == 0, history), newLife(seed%4 == 0, history)
		atFork := lost.condition()
		live.BeginRun("restored")
		live.NewMachine("rome") // the branches now draw different keys

		// carried is what the heals so far have had to do, and seen how many of the rival's acts they knew.
		var carried condition
		seen := 0
		for range 2 {
			lost.do(draw(3)...)
			lost.Commit()
			live.do(draw(4)...)
			theirs, since := lost.condition(), lost.acts[seen:]
			owes := func(act string, holds, done bool) bool {
				return holds && (slices.Contains(since, act) || slices.Contains(lost.acts, act) && !done)
			}
			owed := condition{owes("revoke", theirs.revoked, carried.revoked), owes("suspend", theirs.suspended, carried.suspended),
				theirs.untagged && !atFork.revoked && !atFork.untagged && !carried.untagged}
			before, after := live.takeOver(t, lost.State)
			want := condition{before.revoked || owed.revoked, before.suspended || owed.suspended, before.untagged || owed.untagged}
			if want.revoked {
				want = condition{revoked: true}
			}
			// A machine that the rival has reinstated may fare worse, since the key that it revoked must not come back.
			strictEnough := after.revoked || !want.revoked && (after.suspended || !want.suspended) && (after.untagged || !want.untagged)
			if !strictEnough || after != want && !slices.Contains(lost.acts, "reinstate") {
				t.Fatalf("seed %d: after %q, with %q here and %q there, a heal makes %+v of %+v, and not %+v", seed, history, live.acts, lost.acts, after, before, want)
			}
			carried, seen = condition{owed.revoked && !before.revoked, owed.suspended && !after.revoked, owed.untagged && !before.untagged && !after.revoked}, len(lost.acts)
			live.acts = append(live.acts, "heal")
		}
	}
}

func TestRevocationsDoNotWaitForTheFork(t *testing.T) {
	live, lost := parted()
	revoke(lost, lost.machines[0])
	revoke(lost, lost.machines[1])
	reinstate(live, live.machines[1])
	h := NextHeal(Log{Head: live.State, Directory: live.Directory, Fork: func(Parting) *Fork { return nil }}, lost.State, Disowned)
	if h == nil || h.Final != nil || len(h.Ends) != 1 || h.Ends[0].Machine.Slot != 0 {
		t.Errorf("the heal is %+v", h)
	}
}

func TestAnOldHeadsSuspensionIsNotThatOfALaterAdmission(t *testing.T) {
	live, _ := parted()
	suspend(live, live.machines[1])
	earlier := live.State
	reinstate(live, live.machines[1])
	live.Commit(live.Recover())
	if h := live.next(earlier, Unknown); h.Items() > 0 {
		t.Errorf("the heal of a head below a recovery is %+v", h)
	}
}

func TestAReinstatementDoesNotMakeAddressesSeemToHaveWrapped(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5)
		b.BeginRun("founding")
		b.machines = b.Enrol(0, "oslo", 2)
		reinstate(*b, b.machines[0])
	}
	live.BeginRun("restored")
	lost.Commit()
	live.Commit(live.Recover())
	reinstate(live, live.Enrol(0, "rome", 1)[0])
	if got := live.ended(lost.State); len(got) > 0 {
		t.Errorf("%v would be revoked", got)
	}
}
