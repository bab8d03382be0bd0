package roster_test

import (
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// countKnown fails if a part knows any entry that is not the table's.
func countKnown(t *testing.T, part roster.Part, table roster.Roster) (pages uint32) {
	t.Helper()
	for slot := range table.Slots() {
		entry, known := part.Entry(slot)
		if known && entry != table.Entry(slot) || !known && entry != (roster.Entry{}) {
			t.Fatalf("slot %d is not the roster's", slot)
		}
		if known && slot%roster.PageSlots == 0 {
			pages++
		}
	}
	return pages
}

func TestALocationAndAStandingAreThoseOfTheEntry(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 0))
	table := edited(r, roster.Roster{}, 0, 2500, true)
	for step := range 120 { // enough for patches, and for a shelf that has outgrown them
		draft, slot := table.Edit(), r.Uint32N(table.Slots())
		changed := randomEntry(r)
		if changed.Occupied() && step%8 == 0 {
			changed.Standing = roster.Standing{Holder: roster.Holder(r.IntN(3)), Times: uint16(1 + step), Ordered: 1}
		}
		draft.Set(slot, changed)
		table = draft.Finish()
		for _, part := range []roster.Part{table.Part(), table.Part().Outline()} {
			for slot := range table.Slots() + 2 {
				want, _ := part.Entry(slot)
				if part.Location(slot) != (roster.Location{Depot: want.Depot, Address: want.Address}) || part.Standing(slot) != want.Standing {
					t.Fatalf("slot %d has %v and %v, and the entry %v", slot, part.Location(slot), part.Standing(slot), want)
				}
			}
		}
	}
}

func TestAPartKnowsWhatWasProvedAndNothingFalse(t *testing.T) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		table := edited(r, roster.Roster{}, 0, 5000+r.IntN(5000), seed%2 == 0)
		old, last := table.Part(), table.Part()
		for range 10 {
			table = edited(r, table, r.IntN(30), r.IntN(200), seed%2 == 0)
			slots := []uint32{r.Uint32N(table.Slots()), r.Uint32N(table.Slots()), table.Slots() - 1}
			proof := table.Part().Prove(roster.Wants(slots, last, old))
			outline, err := roster.Outlined(table.Root(), table.Slots(), &proof)
			if err != nil || countKnown(t, outline, table) != 0 || outline.Whole() {
				t.Fatalf("seed %d: an outline should verify, and know no page: %v", seed, err)
			}
			last = outline.With(&proof, last, old)
			handedOn := last.Prove(roster.Wants(slots))
			second := outline.With(&handedOn)
			for _, slot := range slots {
				if !last.Knows(slot) || !second.Knows(slot) {
					t.Fatalf("seed %d: slot %d was asked for, and is unknown", seed, slot)
				}
			}
			if countKnown(t, last, table); countKnown(t, second, table) > 3 || countKnown(t, second.With(nil, table.Part()), table) != table.Pages() {
				t.Fatalf("seed %d: the wrong number of pages is known", seed)
			}
		}
	}
}

func TestPagesThatHaveNotChangedAreNotSentAgain(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	old := edited(r, roster.Roster{}, 0, 5000, false)
	draft := old.Edit()
	draft.Set(0, roster.Vacancy(1))
	table := draft.Finish()
	proof := table.Part().Prove(roster.Wants([]uint32{0, 200, 4000}, old.Part()))
	outline, _ := roster.Outlined(table.Root(), table.Slots(), &proof)
	if known := countKnown(t, outline.With(&proof, old.Part()), table); len(proof.Pages) != 1 || known != table.Pages() {
		t.Errorf("%d pages were sent, and %d of %d are known", len(proof.Pages), known, table.Pages())
	}
}

// FuzzProof lets no proof teach a part anything but the roster's own entries.
func FuzzProof(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	old := edited(r, roster.Roster{}, 0, 2200, true)
	table := edited(r, old, 2, 10, true)
	wants := roster.Wants([]uint32{0, 2100})
	good := table.Part().Prove(wants)
	f.Add(codec.Encode(&good))
	f.Add(codec.Encode(new(old.Part().Prove(wants))))
	outline, _ := roster.Outlined(table.Root(), table.Slots(), &good)
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof roster.Proof
		if codec.Decode(data, &proof) != nil {
			return
		}
		countKnown(t, outline.With(&proof, old.Part()), table)
		if part, err := roster.Outlined(table.Root(), table.Slots(), &proof); err == nil {
			countKnown(t, part.With(&proof), table)
		}
	})
}
