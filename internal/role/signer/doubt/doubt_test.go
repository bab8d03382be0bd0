package doubt

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
	"meshlock/internal/core/trust"
)

func FuzzDoubt(f *testing.F) {
	codectest.Fuzz(f, &doubt{machine: trust.Target{Slot: 7, Admitted: 99}, stolen: 2, spared: true})
}
