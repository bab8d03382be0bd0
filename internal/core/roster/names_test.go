package roster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASearchByNameAgreesWithReadingEverySlot(t *testing.T) {
	const slots, names = shelfSlots + 300, 3000
	random := rand.New(rand.NewPCG(1, 2))
	anyName := func() NameHash {
		n := random.IntN(names)
		return NameHash{byte(n), byte(n >> 8), byte(n * 7), byte(n / 3)}
	}
	named := func(slot uint32) Entry {
		entry := indexedEntry(1, SlotHost(slot))
		entry.Binding.Name = anyName()
		return entry
	}
	draft := Roster{}.Edit()
	for slot := range uint32(slots) {
		draft.Set(slot, named(slot))
	}
	table, slot := draft.Finish(), uint32(0)
	for range 400 {
		if table.Entry(slot).Binding.Bound() { // so at most one machine is unbound
			slot = random.Uint32N(slots)
		}
		old, entry := table.Entry(slot), named(slot)
		switch random.IntN(3) {
		case 0:
			entry.Binding = Binding{}
		case 1:
			entry = Vacancy(1)
			entry.Binding = old.Binding
		}
		draft := table.Edit()
		draft.Set(slot, entry)
		table = draft.Finish()
		for _, name := range []NameHash{old.Binding.Name, entry.Binding.Name, anyName()} {
			var want []uint32
			wantUnbound := false
			for slot := range table.Depots() {
				binding := table.Entry(slot).Binding
				wantUnbound = wantUnbound || !binding.Bound()
				if binding.Bound() && binding.Name == name {
					want = append(want, slot)
				}
			}
			got, unbound := table.Part().Named(name), table.Part().HasUnbound()
			if !slices.Equal(got, want) || unbound != wantUnbound {
				t.Fatalf("the name %x is in %v, unbound %v: want %v, %v", name, got, unbound, want, wantUnbound)
			}
		}
	}
}
