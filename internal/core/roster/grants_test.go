package roster_test

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

func stored(b roster.Binding) roster.Roster {
	draft := roster.Roster{}.Edit()
	draft.Set(0, roster.Entry{Binding: b})
	return draft.Finish()
}

func TestAPageKeepsWhoGaveEachTagAndWhen(t *testing.T) {
	const lastTag, lastHeight = 1023, 1<<42 - 1
	b, widths := roster.Binding{Host: 9}, map[uint16]int{0: 64, 1: 74, 3: 88, 15: 184}
	for i := range uint16(roster.MaxTags) {
		want := roster.Grant{Tag: lastTag - i, Giver: roster.Approvers - i, Height: lastHeight - uint64(i)}
		b = b.Retagged(roster.NewTags(append(b.Tags.Numbers(), want.Tag)...), want.Giver, want.Height)
		table := stored(b)
		if got, _ := table.Entry(0).Binding.Grants.Of(want.Tag); got != want || table.Entry(0).Binding != b {
			t.Fatalf("the grant %+v came back as %+v, in %+v", want, got, table.Entry(0).Binding)
		}
		if width, listed := widths[i]; listed && table.PageBytes(0) != width*roster.PageSlots {
			t.Errorf("with %d grants a slot takes %d bytes, want %d", i+1, table.PageBytes(0)/roster.PageSlots, width)
		}
	}
}

func FuzzBinding(f *testing.F) {
	f.Add(codec.Encode(new(roster.Binding{Host: 9, Tags: roster.NewTags(3)}.Retagged(roster.NewTags(1, 3, 5), 2, 77))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b roster.Binding
		if codec.Decode(data, &b) == nil && stored(b).Entry(0).Binding != b {
			t.Errorf("a page cannot hold %+v", b)
		}
	})
}
