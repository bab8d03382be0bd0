package revoke

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
	"meshlock/internal/core/trust"
)

func FuzzLapse(f *testing.F) {
	codectest.Fuzz(f, &lapse{machine: trust.Target{Slot: 7, Admitted: 99}, suspend: true, times: 3, ended: 1 << 40})
}
