package control

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"meshlock/internal/core/codec"
)

func FuzzEvents(f *testing.F) {
	page := Events{Through: 7, Head: 9, List: []Event{
		{ID: EventID{7, 1}, Height: 7, Time: time.UnixMilli(5).UTC(), Kind: "note", By: []string{"alice"}, MeshIP: netip.MustParseAddr("100.64.0.2"), Note: &Note{Motive: Motive{Reason: "lost"}}},
		{ID: EventID{7, 2}, Height: 7, Time: time.UnixMilli(5).UTC(), Kind: "gap", Detail: "blocks are lost"},
	}}
	var decoded Events
	if err := codec.Decode(codec.Encode(&page), &decoded); err != nil || !reflect.DeepEqual(page, decoded) {
		f.Fatalf("a page comes back as %+v: %v", decoded, err)
	}
	f.Add(codec.Encode(&page))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Events
		if codec.Decode(data, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(&first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v comes back as %+v: %v", first, second, err)
		}
	})
}

func FuzzEventID(f *testing.F) {
	for _, text := range []string{"0", "120", "120.3", "120.", "-1", "1.2.3", "18446744073709551615"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var first, second EventID
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		written, _ := first.MarshalText()
		if err := second.UnmarshalText(written); err != nil || first != second || first.Height+1 == 0 {
			t.Errorf("%q is read as %v, and then as %v: %v", text, first, second, err)
		}
	})
}
