package admit

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
)

// FuzzPursuit checks that a row which decodes can be stored again.
func FuzzPursuit(f *testing.F) {
	f.Add(codec.Encode(&pursuit{depots: []string{"north"}, names: []string{"tills", ""}, known: 300}))
	f.Fuzz(func(t *testing.T, row []byte) {
		var first, second pursuit
		if codec.Decode(bytes.Clone(row), &first) != nil {
			return
		}
		stored := codec.Encode(&first)
		if err := codec.Decode(bytes.Clone(stored), &second); err != nil || !bytes.Equal(codec.Encode(&second), stored) {
			t.Fatalf("%x is stored again as %x, which does not read back: %v", row, stored, err)
		}
	})
}
