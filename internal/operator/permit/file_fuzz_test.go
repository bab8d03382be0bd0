package permit

import (
	"testing"

	"meshlock/internal/core/trust"
)

func FuzzParse(f *testing.F) {
	key := trust.NewKey([32]byte{1})
	f.Add(Permit{Signer: trust.Coordinator{Address: "signer1.example:7413", Key: key.Public()}, Key: key}.Reveal())
	f.Fuzz(func(t *testing.T, text string) {
		first, err := Parse([]byte(text))
		if err != nil {
			return
		}
		second, err := Parse([]byte(first.Reveal()))
		if err != nil || second.Signer != first.Signer || second.Key.Seed() != first.Key.Seed() {
			t.Errorf("%q does not come back from its own file: %v", text, err)
		}
	})
}
