package doubt

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/rows/rowstest"
)

func FuzzDoubt(f *testing.F) {
	rowstest.Fuzz(f, &doubt{machine: trust.Target{Slot: 7, Admitted: 99}, stolen: 2, spared: true})
}
