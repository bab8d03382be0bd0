package census

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestCallsGoRoundTheDepotsOfAFleetThatIsTooLargeToCall(t *testing.T) {
	const depots = 8
	var machines []*trust.Credential
	for slot := range uint32(depots * maxCalls) {
		k := &trust.Credential{Slot: slot}
		k.Depot = fmt.Sprint(slot / maxCalls)
		machines = append(machines, k)
	}
	chosen := New().missing(Poll{Asked: time.Now()}, slices.Values(machines))
	if len(chosen) != maxCalls {
		t.Fatalf("%d are called", len(chosen))
	}
	for i, k := range chosen {
		if want := uint32(i%depots*maxCalls + i/depots); k.Slot != want {
			t.Fatalf("call %d goes to slot %d, and not %d", i, k.Slot, want)
		}
	}
}
