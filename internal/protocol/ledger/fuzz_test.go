package ledger

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
	"meshlock/internal/core/trust"
)

func FuzzPast(f *testing.F) {
	codectest.Fuzz(f, &Past{Machine{&trust.Credential{Slot: 7, Vouched: 9}, &End{Kind: trust.KindRevoke, Height: 20, Revoker: 2}}, 30})
}

func FuzzAsked(f *testing.F) { codectest.Fuzz(f, &Asked{trust.PublicKey{1}, true}) }
