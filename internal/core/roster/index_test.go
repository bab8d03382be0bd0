package roster

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func indexedEntry(depot Depot, host Host) Entry {
	return Entry{Depot: depot, Address: netip.MustParseAddrPort("192.0.2.1:1"), Binding: Binding{Host: host}}
}

// scattered returns a roster whose mesh addresses have nothing to do with their slots, as after years of joins.
func scattered(random *rand.Rand, slots, depots int) Roster {
	draft := Roster{}.Edit()
	for slot, host := range random.Perm(slots) {
		draft.Set(uint32(slot), indexedEntry(Depot(1+random.IntN(depots)), Host(1+host)))
	}
	return draft.Finish()
}

func TestSearchesAgreeWithReadingEverySlot(t *testing.T) {
	const slots, depots = 2*shelfSlots + 300, 600
	random := rand.New(rand.NewPCG(1, 2))
	table, next := scattered(random, slots, depots), Host(slots)
	for range 200 {
		slot, depot := random.Uint32N(table.Slots()+1), Depot(1+random.IntN(depots))
		before, old, entry := table, table.Entry(slot), Vacancy(1)
		next++
		if random.IntN(3) > 0 {
			entry = indexedEntry(depot, next)
		}
		if entry.Occupied() && random.IntN(40) == 0 {
			entry.Binding.Tags = NewTags(1) // which reshapes its page
		}
		draft := table.Edit()
		draft.Set(slot, entry)
		table = draft.Finish()
		for _, r := range []Roster{before, table} {
			checkSearches(t, r, []Depot{depot, old.Depot, 256}, []Host{next, old.Binding.Host, 256, Host(1 + random.IntN(slots))})
		}
	}
}

func checkSearches(t *testing.T, table Roster, depots []Depot, hosts []Host) {
	t.Helper()
	members, holders := map[Depot][]uint32{}, map[Host]uint32{}
	for slot := range table.Slots() {
		if e := table.Entry(slot); e.Occupied() {
			members[e.Depot], holders[e.Binding.Host] = append(members[e.Depot], slot), slot
		}
	}
	for _, depot := range depots {
		if got := slices.Collect(table.Members(depot)); !slices.Equal(got, members[depot]) {
			t.Fatalf("depot %d has the members %v: want %v", depot, got, members[depot])
		}
	}
	for _, host := range hosts {
		want, held := holders[host]
		if got, found := table.Part().Find(host); got != want || found != held {
			t.Fatalf("address %d is in slot %d, %v: want %d, %v", host, got, found, want, held)
		}
	}
}

func BenchmarkSearchingTenfold(b *testing.B) {
	const slots, depots = 400000, 3000
	random := rand.New(rand.NewPCG(1, 2))
	table := scattered(random, slots, depots)
	b.Run("address", func(b *testing.B) {
		for b.Loop() {
			table.Part().Find(Host(1 + random.IntN(slots)))
		}
	})
	b.Run("depot", func(b *testing.B) {
		for b.Loop() {
			_ = slices.Collect(table.Members(Depot(1 + random.IntN(depots))))
		}
	})
}

// BenchmarkReadingASlot goes round more rosters than the caches hold, as a machine that has been idle finds its own.
func BenchmarkReadingASlot(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	tables := make([]Roster, 2048)
	for i := range tables {
		tables[i] = scattered(random, shelfSlots, 10)
		for range maxPatches / 2 {
			draft := tables[i].Edit()
			draft.Set(random.Uint32N(shelfSlots), indexedEntry(1, 1))
			tables[i] = draft.Finish()
		}
	}
	reads := []struct {
		name string
		read func(Roster, uint32) bool
	}{
		{"entry", func(r Roster, slot uint32) bool { return r.Entry(slot).Occupied() }},
		{"location", func(r Roster, slot uint32) bool { return r.Location(slot).Occupied() }},
		{"standing", func(r Roster, slot uint32) bool { return r.Standing(slot).Suspended() }},
	}
	for _, r := range reads {
		b.Run(r.name, func(b *testing.B) {
			for b.Loop() {
				r.read(tables[random.IntN(len(tables))], random.Uint32N(shelfSlots))
			}
		})
	}
}

func BenchmarkChangingASlot(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	table := scattered(random, 20*shelfSlots, 300)
	b.ReportAllocs()
	for b.Loop() {
		draft := table.Edit()
		for range 8 {
			draft.Set(random.Uint32N(table.Slots()), indexedEntry(1, 1))
		}
		table = draft.Finish()
	}
}

func BenchmarkRotatingAKey(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	table := scattered(random, 20*shelfSlots, 300)
	for b.Loop() {
		draft, slot := table.Edit(), random.Uint32N(table.Slots())
		entry := draft.Entry(slot)
		entry.Fingerprint[0]++
		draft.Set(slot, entry)
		table = draft.Finish()
	}
}
