package roster

import (
	"math/rand/v2"
	"testing"
)

// rotated returns a roster in which some entries have changed, and its pages that differ.
func rotated(random *rand.Rand, old Roster, changes int) (next Roster, pages [][]byte) {
	draft := old.Edit()
	for range changes {
		slot := random.Uint32N(old.Slots())
		e := draft.Entry(slot)
		e.Fingerprint[0]++
		draft.Set(slot, e)
	}
	next, pages = draft.Finish(), make([][]byte, old.Pages())
	for index := range old.Pages() {
		if next.PageHash(index) != old.PageHash(index) {
			pages[index] = next.Page(index)
		}
	}
	return next, pages
}

func withPages(t testing.TB, base Roster, pages [][]byte, slots uint32) Roster {
	draft := base.Edit()
	if err := draft.SetPages(0, pages); err != nil {
		t.Fatal(err)
	}
	table, err := draft.FinishPages(slots)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func inPool(t testing.TB, table Roster) Roster {
	var pages [][]byte
	for index := range table.Pages() {
		pages = append(pages, table.Page(index))
	}
	return withPages(t, new(Pool).Empty(), pages, table.Slots())
}

func TestAPoolGivesAMachineOnlyThePagesThatItHashed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	old := inPool(t, scattered(random, 2*shelfSlots+300, 10))
	next, pages := rotated(random, old, 200)
	if got := withPages(t, old, pages, old.Slots()); got.Root() != next.Root() || got.shelves[2].shelf != next.shelves[2].shelf {
		t.Error("equal pages gave another roster, or a copy")
	}
	for index, page := range pages {
		if page == nil {
			continue
		}
		pages[index] = append([]byte{page[0] + 1}, page[1:]...)
		if got := withPages(t, old, pages, old.Slots()); got.Root() == next.Root() || got.Page(uint32(index))[0] != page[0]+1 {
			t.Errorf("the pool mended a wrong page %d", index)
		}
		pages[index] = page
	}
}

// BenchmarkTenfoldFrom3000Behind times each step of catching up that reads most of the roster.
func BenchmarkTenfoldFrom3000Behind(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	old := inPool(b, scattered(random, 400000, 3000))
	next, pages := rotated(random, old, 3000)
	b.Run("sums", func(b *testing.B) {
		for b.Loop() {
			for _, page := range pages {
				if page != nil {
					PageSums(page)
				}
			}
		}
	})
	b.Run("pooled", func(b *testing.B) {
		for b.Loop() {
			withPages(b, old, pages, next.Slots())
		}
	})
	hashes, own := make([][32]byte, len(pages)), old
	own.pool = nil
	for index := range next.Pages() {
		hashes[index] = next.PageHash(index)
	}
	b.Run("own", func(b *testing.B) {
		for b.Loop() {
			withPages(b, own, pages, next.Slots())
		}
	})
	b.Run("own-hashed", func(b *testing.B) {
		for b.Loop() {
			draft := own.Edit()
			if err := draft.SetHashedPages(0, pages, hashes); err != nil || draft.Finish().Root() != next.Root() {
				b.Fatal("another roster: ", err)
			}
		}
	})
	b.Run("since", func(b *testing.B) {
		for b.Loop() {
			next.Since(old, 50000)
		}
	})
}
