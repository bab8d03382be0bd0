package roster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// checkAgainstItsPages requires a roster's root and entries to be those of its pages, which are all that the root covers.
func checkAgainstItsPages(t *testing.T, table roster.Roster) {
	draft := roster.Roster{}.Edit()
	for index := range table.Pages() {
		if err := draft.SetPage(index, table.Page(index)); err != nil {
			t.Fatal(err)
		}
	}
	plain, err := draft.FinishPages(table.Slots())
	if err != nil || plain.Root() != table.Root() {
		t.Fatalf("the root is not that of the pages: %v", err)
	}
	for slot := range table.Slots() {
		if table.Entry(slot) != plain.Entry(slot) {
			t.Fatalf("slot %d is not as in its page", slot)
		}
	}
}

func changeList(changes *[]roster.Change) codec.Func {
	return func(c *codec.Coder) { codec.List(c, changes, 1<<10) }
}

// FuzzChanges applies a source's changes across the end of a shelf.
func FuzzChanges(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	old := edited(r, edited(r, roster.Roster{}, 0, 2040, false), 30, 0, false)
	for _, mixed := range []bool{false, true} {
		changes := slices.Collect(edited(r, old, 3, 12, mixed).Differing(old))
		f.Add(codec.Encode(changeList(&changes)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var changes []roster.Change
		draft := old.Edit()
		if codec.Decode(data, changeList(&changes)) == nil && draft.Apply(changes, old.Slots()+200) == nil {
			checkAgainstItsPages(t, draft.Finish())
		}
		checkAgainstItsPages(t, old)
	})
}

func FuzzRun(f *testing.F) {
	for _, mixed := range []bool{false, true} {
		f.Add(codec.Encode(new(edited(rand.New(rand.NewPCG(1, 0)), roster.Roster{}, 0, 200, mixed).Run(0))), uint16(200))
	}
	f.Fuzz(func(t *testing.T, data []byte, slots uint16) {
		var run roster.Run
		draft := roster.Roster{}.Edit()
		if slots == 0 || codec.Decode(data, &run) != nil || draft.AppendRun(run, roster.PagesFor(uint32(slots))) != nil {
			return
		}
		if table, err := draft.FinishPages(uint32(slots)); err == nil {
			checkAgainstItsPages(t, table)
		}
	})
}
