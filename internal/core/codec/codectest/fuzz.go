// Package codectest fuzzes the decoders of stored values.
package codectest

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
)

// Fuzz checks that a row which decodes can be stored again, starting from a sample.
func Fuzz[T any, P codec.Pointer[T]](f *testing.F, sample P) {
	f.Helper()
	if err := codec.Decode(codec.Encode(sample), P(new(T))); err != nil {
		f.Fatalf("the sample does not decode: %v", err)
	}
	f.Add(codec.Encode(sample))
	f.Fuzz(func(t *testing.T, row []byte) {
		first, second := P(new(T)), P(new(T))
		if codec.Decode(bytes.Clone(row), first) != nil {
			return
		}
		stored := codec.Encode(first)
		if err := codec.Decode(bytes.Clone(stored), second); err != nil || !bytes.Equal(codec.Encode(second), stored) {
			t.Fatalf("%x is stored again as %x, which does not read back: %v", row, stored, err)
		}
	})
}
