package roster_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// edited changes and adds random entries. They are all IPv4 unless mixed.
func edited(r *rand.Rand, table roster.Roster, changed, added int, mixed bool) roster.Roster {
	draft := table.Edit()
	for i := range changed + added {
		slot, entry := draft.Slots(), randomEntry(r)
		if i >= added {
			slot = r.Uint32N(slot)
		}
		if !mixed && entry.Occupied() {
			entry.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, 1}), entry.Address.Port())
		}
		draft.Set(slot, entry)
	}
	return draft.Finish()
}

func applied(t *testing.T, old roster.Roster, changes []roster.Change, slots uint32) roster.Roster {
	t.Helper()
	draft := old.Edit()
	for _, change := range changes {
		var decoded roster.Change
		if err := codec.Decode(codec.Encode(&change), &decoded); err != nil {
			t.Fatal(err)
		}
		if err := draft.Apply([]roster.Change{decoded}, slots); err != nil {
			t.Fatal(err)
		}
	}
	table, err := draft.FinishPages(slots)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestChangesLeadFromAnOlderRosterToANewerOne(t *testing.T) {
	for seed := range uint64(40) {
		r, mixed := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		old, changed, added := edited(r, roster.Roster{}, 0, 1+r.IntN(5000), mixed), r.IntN(200), r.IntN(2)*r.IntN(300)
		next := edited(r, old, changed, added, mixed)
		changes, ok := next.Since(old, changed+added)
		if !ok && !mixed || ok && applied(t, old, changes, next.Slots()).Root() != next.Root() {
			t.Fatalf("seed %d: Since gave %d changes, %v", seed, len(changes), ok)
		}
		if _, ok := next.Since(old, len(changes)-1); ok && len(changes) > 0 {
			t.Fatalf("seed %d: Since went over its limit", seed)
		}
	}
}

// Either roster may be the larger, since a machine can jump to another branch.
func TestDifferingLeavesOutNoEntryThatDiffers(t *testing.T) {
	for seed := range uint64(40) {
		r, mixed := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		old := edited(r, roster.Roster{}, 0, 1+r.IntN(2000), mixed)
		next := edited(r, old, r.IntN(200), r.IntN(2)*r.IntN(300), mixed)
		if seed%4 >= 2 {
			old, next = next, old
		}
		found := map[uint32]roster.Entry{}
		for change := range next.Differing(old) {
			found[change.Slot] = change.Entry
		}
		for slot := range next.Slots() {
			entry, listed := found[slot]
			differs := slot >= old.Slots() || next.Entry(slot) != old.Entry(slot)
			if listed && entry != next.Entry(slot) || differs && !listed || listed && !differs && !mixed {
				t.Fatalf("seed %d: slot %d differs: %t; it is listed: %t", seed, slot, differs, listed)
			}
		}
	}
}

func TestChangesCannotLeaveAGapOrPassTheEnd(t *testing.T) {
	old := edited(rand.New(rand.NewPCG(1, 0)), roster.Roster{}, 0, 10, false)
	for slot, limit := range map[uint32]uint32{10: 10, 11: 20, 1 << 31: 1<<32 - 1} {
		if old.Edit().Apply([]roster.Change{{Slot: slot}}, limit) == nil {
			t.Errorf("slot %d was set below %d", slot, limit)
		}
	}
}

func TestRunsRebuildARosterThatCanBeEdited(t *testing.T) {
	for seed, slots := range []int{1, 2048, 2049, roster.RunPages * roster.PageSlots, 20_000} {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		source := edited(r, edited(r, roster.Roster{}, 0, slots, true), 30, 0, true)
		draft := roster.Roster{}.Edit()
		for first := uint32(0); first < source.Pages(); first += roster.RunPages {
			var run roster.Run
			count := min(roster.RunPages, source.Pages()-first)
			if err := codec.Decode(codec.Encode(new(source.Run(first))), &run); err != nil {
				t.Fatal(err)
			}
			if (roster.Roster{}).Edit().AppendRun(run, count+1) == nil && count < roster.RunPages || (roster.Roster{}).Edit().AppendRun(run, count-1) == nil {
				t.Fatalf("%d slots: a run of the wrong size was taken", slots)
			}
			if err := draft.AppendRun(run, count); err != nil {
				t.Fatal(err)
			}
		}
		rebuilt, err := draft.FinishPages(source.Slots())
		if err != nil || rebuilt.Root() != source.Root() {
			t.Fatalf("%d slots: another roster, %v", slots, err)
		}
		edit := func(table roster.Roster) [32]byte {
			return edited(rand.New(rand.NewPCG(9, 9)), table, 500, 300, true).Root()
		}
		if edit(rebuilt) != edit(source) {
			t.Fatalf("%d slots: it is edited differently", slots)
		}
	}
}

// A jump takes some of the changes, and then patches or replaces the pages that still differ. Their widths may change at each step.
func TestPagesCompleteARosterThatHasTakenOnlySomeChanges(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		old := edited(r, roster.Roster{}, 0, 1+r.IntN(3000), true)
		next, draft := edited(r, old, r.IntN(400), r.IntN(300), true), old.Edit()
		_ = draft.Apply(slices.DeleteFunc(slices.Collect(next.Differing(old)), func(roster.Change) bool { return r.IntN(100) == 0 }), next.Slots())
		base, pages := draft.Finish(), make([][]byte, next.Pages())
		for i := range next.Pages() {
			if i < base.Pages() && base.PageHash(i) == next.PageHash(i) {
				continue
			}
			if pages[i] = next.Page(i); i < base.Pages() && base.PageBytes(i) == len(pages[i]) {
				sums := [roster.PageSumsBytes]byte(roster.PageSums(base.Page(i)))
				if _, err := roster.Patched(base.Page(i), roster.PatchFor(pages[i], &sums)); err != nil {
					t.Fatalf("seed %d, the patch of page %d: %v", seed, i, err)
				}
			}
		}
		draft = base.Edit()
		if err := draft.SetPages(0, pages); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if table, err := draft.FinishPages(next.Slots()); err != nil || table.Root() != next.Root() {
			t.Fatalf("seed %d: the roster is wrong: %v", seed, err)
		}
	}
}

// A rotation reuses the hash of its page's bindings.
func TestRotationsAmongOtherEditsKeepTheRootThatOfThePages(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		table := edited(r, roster.Roster{}, 0, 1+r.IntN(300), seed%2 == 1)
		for range 100 {
			draft := table.Edit()
			for range 1 + r.IntN(3) {
				slot, other := r.Uint32N(draft.Slots()), randomEntry(r)
				if entry := draft.Entry(slot); entry.Occupied() && other.Occupied() && r.IntN(4) > 0 {
					entry.Fingerprint, entry.Address = other.Fingerprint, other.Address
					other = entry
				}
				if draft.Set(slot, other); draft.Entry(slot) != other {
					t.Fatalf("seed %d: slot %d has another entry", seed, slot)
				}
			}
			table = draft.Finish()
			checkAgainstItsPages(t, table)
		}
	}
}
