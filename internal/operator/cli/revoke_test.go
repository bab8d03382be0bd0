package cli

import (
	"context"
	"math"
	"sync/atomic"
	"testing"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestRevokingAnAddressWaitsForTheRosterThatHasIt(t *testing.T) {
	for comesAt, want := range map[int32]int{3: 0, math.MaxInt32: 5} {
		var asked atomic.Int32
		run := standIn(t, home.Signer, func(server *control.Server) {
			control.Handle(server, control.LookUpRoute, func(context.Context, control.LookUp) ([]control.Resolution, error) {
				if asked.Add(1) < comesAt {
					return []control.Resolution{{Early: true}}, nil
				}
				return []control.Resolution{{Machine: &control.Machine{State: control.StateTrusted}}}, nil
			})
		})
		timeout := map[int]string{0: "1m", 5: "200ms"}[want]
		if code, said := run("revoke", "--dry-run", "--timeout", timeout, "100.64.0.2"); code != want {
			t.Errorf("exit code %d, want %d: %s", code, want, said)
		}
	}
}
