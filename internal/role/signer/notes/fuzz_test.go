package notes

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// FuzzDraft checks that a row which decodes can be stored again.
func FuzzDraft(f *testing.F) {
	f.Add(codec.Encode(&draft{Note: trust.Note{Actor: "ops", Reason: "stolen"}, number: 2, height: 300}))
	f.Fuzz(func(t *testing.T, row []byte) {
		var first, second draft
		if codec.Decode(bytes.Clone(row), &first) != nil {
			return
		}
		stored := codec.Encode(&first)
		if err := codec.Decode(bytes.Clone(stored), &second); err != nil || !bytes.Equal(codec.Encode(&second), stored) {
			t.Fatalf("%x is stored again as %x, which does not read back: %v", row, stored, err)
		}
	})
}
