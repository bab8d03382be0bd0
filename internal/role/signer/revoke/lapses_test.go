package revoke

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/rows/rowstest"
)

func FuzzLapse(f *testing.F) {
	rowstest.Fuzz(f, &lapse{machine: trust.Target{Slot: 7, Admitted: 99}, suspend: true, times: 3, ended: 1 << 40})
}
