package permit

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func FuzzParseBearer(f *testing.F) {
	f.Add(Bearer(trust.NewKey([32]byte{1})))
	f.Add(bearerPrefix + "AAAA")
	f.Fuzz(func(t *testing.T, text string) {
		key, err := ParseBearer(text)
		if err == nil && Bearer(key) != strings.Join(strings.Fields(text), "") {
			t.Errorf("%q is read as %q", text, Bearer(key))
		}
	})
}
