package blocklist_test

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const budget = 3

// A fixture is a network, a list that follows its head, and the disk of that list's node.
type fixture struct {
	*trusttest.Network
	t        testing.TB
	machines []*trusttest.Machine
	list     *blocklist.List
	// stored keeps what has ended, as a machine's disk may.
	stored []trust.Denial
}

func newFixture(t testing.TB, machines int, edits ...func(*trust.Authority)) *fixture {
	n := trusttest.New(1, 7, append(edits, func(a *trust.Authority) { a.Policy.Budget, a.Policy.Rest = budget, 0 })...)
	f := &fixture{Network: n, t: t, machines: n.Enrol(0, "oslo", machines)}
	f.list = blocklist.New(&n.State.Sight)
	return f
}

func (f *fixture) target(machine int) trust.Target { return f.Credential(f.machines[machine]).Target() }

// offer returns the outcome of one denial.
func (f *fixture) offer(d trust.Denial) blocklist.Outcome {
	outcome := f.list.Add(f.Verifier, d)[0]
	if outcome.News {
		f.stored = append(f.stored, d)
	}
	return outcome
}

func (f *fixture) take(denials ...trust.Denial) {
	f.t.Helper()
	for _, d := range denials {
		if outcome := f.offer(d); !outcome.News {
			f.t.Fatalf("%T was not taken: %v", d, outcome.Err)
		}
	}
}

func (f *fixture) refuse(what string, d trust.Denial, want error) {
	f.t.Helper()
	if outcome := f.offer(d); outcome.News || !errors.Is(outcome.Err, want) {
		f.t.Errorf("%s: got %+v, want %v", what, outcome, want)
	}
}

func (f *fixture) commit(updates ...trust.Update) {
	f.Commit(updates...)
	f.advance(&f.State.Sight)
}

func (f *fixture) advance(head *trust.Sight) { f.store(f.list.Advance(head)) }

func (f *fixture) store(change blocklist.Change) {
	f.stored = slices.DeleteFunc(append(f.stored, change.Leftovers...), func(d trust.Denial) bool { return slices.Contains(change.Replaced, d.ID()) })
}

// restart makes the list again, from the bytes of what was stored.
func (f *fixture) restart() {
	var read []trust.Denial
	all := func(list *[]trust.Denial) codec.Value {
		return codec.Func(func(c *codec.Coder) { codec.ListOf(c, list, 1<<16, trust.CodeDenial) })
	}
	if err := codec.Decode(codec.Encode(all(&f.stored)), all(&read)); err != nil {
		f.t.Fatal(err)
	}
	f.list = blocklist.New(&f.State.Sight)
	f.store(f.list.Restore(read))
}

// want checks which members the list refuses, and how many it reports as stale, before and after a restart.
func (f *fixture) want(what string, stale int, refused ...int) {
	f.t.Helper()
	for _, when := range []string{"", ", after a restart"} {
		if got, trouble := f.refused(), f.list.Trouble(); !slices.Equal(got, refused) || len(trouble.Stale) != stale {
			f.t.Fatalf("%s%s: it refuses %v and reports %+v; want %v, with %d stale", what, when, got, trouble, refused, stale)
		}
		f.restart()
	}
}

func (f *fixture) refused() (machines []int) {
	for i, m := range f.machines {
		if k := f.Credential(m); k != nil && f.list.Refuses(k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

func (f *fixture) newEpoch() { f.commit(f.Change(func(*trust.Change) {})) }
func (f *fixture) dismiss()  { f.commit(f.Change(func(c *trust.Change) { c.Dismiss = true })) }

// evidence returns an earlier sight with the newest checkpoint, and the pages of some slots.
func (f *fixture) evidence(s *trust.Sight, slots ...uint32) *trust.Sight {
	return trusttest.Must(s.Learn(f.Verifier, &trust.Evidence{Checkpoints: f.State.Proof(), Proof: f.State.Known.Prove(roster.Wants(slots))}))
}
