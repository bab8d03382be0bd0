package roster_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

func TestEachTagKeepsItsGiverThroughPagesAndChanges(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	entry := roster.Entry{Depot: 1, Address: netip.MustParseAddrPort("10.0.0.1:1"), Binding: roster.Binding{Host: 9}}
	var table roster.Roster
	model := map[uint16]roster.Grant{}
	for height := uint64(1); height < 2000; height++ {
		var numbers []uint16
		for range r.IntN(40) {
			numbers = append(numbers, roster.TagNumbers-1-uint16(r.IntN(roster.MaxTags)))
		}
		tags, giver := roster.NewTags(numbers...), uint16(r.IntN(1024))
		given := tags.Without(entry.Binding.Tags)
		if r.IntN(4) == 0 {
			given = "" // as by approvers
		}
		for _, tag := range entry.Binding.Tags.Without(tags).Numbers() {
			delete(model, tag)
		}
		for _, tag := range given.Numbers() {
			model[tag] = roster.Grant{Tag: tag, Giver: giver, Height: height}
		}
		entry.Binding = entry.Binding.Retagged(tags, height).Granted(given, giver)
		entry.Standing.Times = uint16(r.IntN(2))
		draft := table.Edit()
		draft.Set(0, entry)
		table = draft.Finish()

		var change roster.Change
		if err := codec.Decode(codec.Encode(&roster.Change{Entry: entry}), &change); err != nil || change.Entry != entry {
			t.Fatalf("%+v came back as %+v: %v", entry, change.Entry, err)
		}
		copied := roster.Roster{}.Edit()
		if err := copied.SetPage(0, table.Page(0)); err != nil {
			t.Fatal(err)
		}
		if read, err := copied.FinishPages(1); err != nil || read.Entry(0) != entry {
			t.Fatalf("a page gave %+v for %+v: %v", read.Entry(0), entry, err)
		}
		grants := entry.Binding.Grants.All()
		if len(grants) != len(model) || slices.ContainsFunc(grants, func(g roster.Grant) bool { return model[g.Tag] != g }) {
			t.Fatalf("the grants are %v, and should be %v", grants, model)
		}
	}
}

func FuzzBinding(f *testing.F) {
	tags := roster.NewTags(1, 5)
	f.Add(codec.Encode(new(roster.Binding{Host: 1}.Retagged(tags, 7).Granted(roster.NewTags(5), 2))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b roster.Binding
		if codec.Decode(data, &b) == nil && (!slices.Equal(codec.Encode(&b), data) || !b.Tags.Valid()) {
			t.Fatalf("%x was read as %+v", data, b)
		}
	})
}
