package roster_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// randomBinding has tags now and then, so that some pages have room for them and some do not.
func randomBinding(r *rand.Rand) roster.Binding {
	b := roster.Binding{Host: 1 + roster.Host(r.Uint32N(roster.MaxSlots))}
	b.Identity[7], b.Vouch[0], b.Name[7] = byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())
	if r.IntN(100) == 0 {
		numbers := make([]uint16, r.IntN(roster.MaxTags+1))
		for i := range numbers {
			numbers[i] = uint16(r.IntN(300))
		}
		b.Tags = roster.NewTags(numbers...)
	}
	return b
}

func TestAPageIsAsSmallAsItsBindingsAllow(t *testing.T) {
	entry := edited(rand.New(rand.NewPCG(1, 0)), roster.Roster{}, 0, 1, false).Entry(0)
	entry.Depot, entry.Binding = 1, roster.Binding{}
	var table roster.Roster
	for _, step := range []struct {
		host        roster.Host
		tags, width int
	}{{0, 0, 27}, {9, 0, 56}, {9, 1, 58}, {9, 16, 88}, {9, 3, 64}, {9, 2, 60}, {9, 0, 56}, {0, 0, 27}} {
		numbers := []uint16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, roster.TagNumbers - 1}[:step.tags]
		entry.Binding = roster.Binding{Host: step.host, Tags: roster.NewTags(numbers...)}
		draft := table.Edit()
		draft.Set(0, entry)
		table = draft.Finish()
		if got := table.Entry(0).Binding; len(table.Page(0)) != step.width*roster.PageSlots || got.Host != step.host || !slices.Equal(got.Tags.Numbers(), numbers) {
			t.Fatalf("%+v: the page has %d bytes a slot, and holds %+v", step, len(table.Page(0))/roster.PageSlots, got)
		}
	}
}

func TestAnAddressIsFoundWhereverItsPageIsHeld(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	old := edited(r, roster.Roster{}, 0, 2500, true)
	table := edited(r, old, 60, 10, true)
	proof := table.Part().Prove(roster.Wants([]uint32{130, 2400}))
	outline, _ := roster.Outlined(table.Root(), table.Slots(), &proof)
	for _, part := range []roster.Part{table.Part(), outline.With(&proof)} {
		held := map[roster.Host]bool{}
		for slot := range table.Slots() {
			if entry, _ := part.Entry(slot); entry.Occupied() {
				held[entry.HostIn(slot)] = true
			}
		}
		for slot := range table.Slots() {
			for _, host := range []roster.Host{table.Entry(slot).HostIn(slot), old.Entry(slot).HostIn(slot)} {
				at, found := part.Find(host)
				if entry := table.Entry(at); found != held[host] || found && (!entry.Occupied() || entry.HostIn(at) != host) {
					t.Fatalf("address %d: found %v, in slot %d", host, found, at)
				}
			}
		}
	}
}

// BenchmarkFind looks for an address that no machine has, which reads every page.
func BenchmarkFind(b *testing.B) {
	part := edited(rand.New(rand.NewPCG(1, 0)), roster.Roster{}, 0, 40_000, false).Part()
	for b.Loop() {
		if _, found := part.Find(roster.MaxHost); found {
			b.Fatal("the address is taken")
		}
	}
}

func TestAProofLeavesOutTheBindingsThatTheAskerHas(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	old := edited(r, roster.Roster{}, 0, 300, false)
	draft := old.Edit()
	for _, slot := range []uint32{0, roster.PageSlots} {
		entry := old.Entry(slot)
		entry.Fingerprint[3]++
		if slot > 0 {
			entry.Depot, entry.Address, entry.Binding = 1, old.Entry(1).Address, randomBinding(r)
		}
		draft.Set(slot, entry)
	}
	table, wants := draft.Finish(), roster.Wants([]uint32{0, roster.PageSlots}, old.Part())
	for i := range wants {
		if err := codec.Decode(codec.Encode(new(wants[i])), &wants[i]); err != nil {
			t.Fatal(err)
		}
	}
	proof := table.Part().Prove(wants)
	outline, _ := roster.Outlined(table.Root(), table.Slots(), &proof)
	if len(proof.Pages) != 2 || !bytes.Equal(proof.Pages[0], table.Page(0)[:27*roster.PageSlots]) || !bytes.Equal(proof.Pages[1], table.Page(1)) {
		t.Fatal("only the page whose bindings have changed should come with them")
	}
	if countKnown(t, outline.With(&proof, old.Part()), table) != 3 || countKnown(t, outline.With(&proof), table) != 1 {
		t.Fatal("a page without its bindings should count only beside the asker's own")
	}
}
