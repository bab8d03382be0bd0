package admit

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
)

// FuzzUnfinished checks that a row which decodes is stored again as it was.
func FuzzUnfinished(f *testing.F) {
	f.Add(codec.Encode(&unfinished{Subject{Depot: "north"}, 300}))
	f.Fuzz(func(t *testing.T, row []byte) {
		var u unfinished
		if codec.Decode(bytes.Clone(row), &u) == nil && !bytes.Equal(codec.Encode(&u), row) {
			t.Fatalf("%x is stored again as %x", row, codec.Encode(&u))
		}
	})
}
