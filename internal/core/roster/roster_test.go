package roster_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
)

func randomEntry(r *rand.Rand) roster.Entry {
	if r.IntN(5) == 0 {
		vacancy := roster.Vacancy(r.Uint64())
		vacancy.Binding = randomBinding(r)
		return vacancy
	}
	ip := netip.AddrFrom4([4]byte{10, 0, byte(r.Uint32()), byte(r.Uint32())})
	if r.IntN(400) == 0 {
		ip = netip.AddrFrom16([16]byte{0: 0xfd, 15: byte(r.Uint32())})
	}
	var binding roster.Binding
	if r.IntN(4) > 0 {
		binding = randomBinding(r)
	}
	return roster.Entry{
		Fingerprint: [16]byte{0: byte(r.Uint32()), 15: byte(r.Uint32())}, Occupant: [2]byte{byte(r.Uint32()), byte(r.Uint32())},
		Depot: roster.Depot(1+r.IntN(3)) << 21, Address: netip.AddrPortFrom(ip, uint16(r.Uint32())), Binding: binding,
	}
}

// The root depends on the edits alone, not on how they were grouped into drafts
// or on sharing, and finished rosters never change.
func TestRosterMatchesAPlainTable(t *testing.T) {
	for seed := range uint64(5) {
		r := rand.New(rand.NewPCG(seed, 0))
		var model, earlierModel []roster.Entry
		var stepwise, earlier roster.Roster
		atOnce := new(roster.Pool).Empty().Edit()
		for step := range 4000 {
			slot, entry := uint32(len(model)), randomEntry(r)
			if slot > 0 && r.IntN(3) == 0 {
				slot = r.Uint32N(slot)
				model[slot] = entry
			} else {
				model = append(model, entry)
			}
			draft := stepwise.Edit()
			draft.Set(slot, entry)
			stepwise = draft.Finish()
			atOnce.Set(slot, entry)
			if step == 2000 {
				earlier, earlierModel = stepwise, slices.Clone(model)
			}
		}
		if atOnce.Finish().Root() != stepwise.Root() || earlier.Root() == stepwise.Root() {
			t.Fatalf("seed %d: the root does not follow the contents", seed)
		}
		expectEntries(t, stepwise, model)
		expectEntries(t, earlier, earlierModel)
	}
}

func expectEntries(t *testing.T, table roster.Roster, model []roster.Entry) {
	t.Helper()
	var members []uint32
	for slot, want := range append(slices.Clone(model), roster.Entry{}) {
		if got := table.Entry(uint32(slot)); got != want {
			t.Fatalf("slot %d holds %v, want %v", slot, got, want)
		}
		if want.Depot == 1<<21 {
			members = append(members, uint32(slot))
		}
	}
	if got := slices.Collect(table.Members(1 << 21)); !slices.Equal(got, members) {
		t.Fatalf("members are %v, want %v", got, members)
	}
}

func TestPagesRebuildARosterOnlyIfAllAreThere(t *testing.T) {
	r, draft := rand.New(rand.NewPCG(1, 0)), roster.Roster{}.Edit()
	for slot := range uint32(300) {
		draft.Set(slot, randomEntry(r))
	}
	source := draft.Finish()
	for _, c := range []struct {
		pages []uint32
		whole bool
	}{{[]uint32{2, 0, 1}, true}, {[]uint32{0, 2}, false}, {[]uint32{0, 1, 3}, false}, {[]uint32{0, 1, 2, 3}, false}} {
		draft := roster.Roster{}.Edit()
		for _, index := range c.pages {
			if err := draft.SetPage(index, source.Page(index%3)); err != nil {
				t.Fatal(err)
			}
		}
		if copied, err := draft.FinishPages(300); (err == nil) != c.whole || c.whole && copied.Root() != source.Root() {
			t.Errorf("pages %v: error %v", c.pages, err)
		}
	}
	if source.Edit().SetPage(0, make([]byte, 100)) == nil {
		t.Error("a page of the wrong size was taken")
	}
}

// plainRoot is the hash tree as the comment on Roster gives it.
func plainRoot(table roster.Roster) [32]byte {
	var level [][32]byte
	for index := range table.Pages() {
		page, base := table.Page(index), 27*roster.PageSlots
		if width := len(page) / roster.PageSlots; width == 39 || slices.Contains([]int{68, 70, 72, 76, 86, 100, 204}, width) {
			base = 39 * roster.PageSlots
		}
		hash := sha256.Sum256(page[:base])
		if bindings := sha256.Sum256(page[base:]); base < len(page) {
			hash = sha256.Sum256(append(hash[:], bindings[:]...))
		}
		level = append(level, hash)
	}
	for range 4 {
		var above [][32]byte
		for children := range slices.Chunk(level, 16) {
			var joined []byte
			for _, hash := range children {
				joined = append(joined, hash[:]...)
			}
			above = append(above, sha256.Sum256(joined))
		}
		level = above
	}
	return level[0]
}

// Each draft starts from a random earlier roster, as a signer's do from its head.
func TestBranchingEditsAndPageCopiesLeaveEveryRosterIntact(t *testing.T) {
	type version struct {
		table roster.Roster
		model []roster.Entry
	}
	for seed, size := range []int{1, 130, 2048, 5000, 34000} {
		r := rand.New(rand.NewPCG(uint64(seed), 1))
		versions := []version{{}}
		for step := range 40 {
			parent := versions[len(versions)-1-r.IntN(min(3, max(1, step)))]
			draft, model, edits := parent.table.Edit(), slices.Clone(parent.model), 1+r.IntN(30)
			for ; len(model) < size || edits > 0; edits-- {
				slot, entry := len(model), randomEntry(r)
				if slot >= size && r.IntN(8) > 0 {
					slot -= 1 + r.IntN(min(slot, 3000))
				} else {
					model = append(model, entry)
				}
				model[slot] = entry
				draft.Set(uint32(slot), entry)
			}
			versions = append(versions, version{draft.Finish(), model})
		}
		for _, v := range versions[1:] {
			expectEntries(t, v.table, v.model)
			copied := copyDifferingPages(t, versions[r.IntN(2)].table, v.table)
			if root := v.table.Root(); root != plainRoot(v.table) || root != copied.Root() || root != plainRoot(copied) {
				t.Fatalf("%d slots: the root is not that of the pages", size)
			}
		}
		expectEntries(t, versions[1].table, versions[1].model)
	}
}

func copyDifferingPages(t *testing.T, base, source roster.Roster) roster.Roster {
	t.Helper()
	draft := base.Edit()
	for index := range source.Pages() {
		if index >= base.Pages() || base.PageHash(index) != source.PageHash(index) {
			if err := draft.SetPage(index, source.Page(index)); err != nil {
				t.Fatal(err)
			}
		}
	}
	copied, err := draft.FinishPages(source.Slots())
	if err != nil {
		t.Fatal(err)
	}
	return copied
}
