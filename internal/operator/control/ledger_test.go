package control

import (
	"testing"

	"meshlock/internal/core/codec/codectest"
)

func FuzzMachines(f *testing.F) {
	codectest.Fuzz(f, &Machines{
		{Name: "till", Tags: []string{"shop"}, Term: Term{Ephemeral: 60}, Suspended: &Suspension{Resumer: "alice"}},
		{Name: "gone", Revoked: &Decision{Cause: "idle"}},
	})
}
