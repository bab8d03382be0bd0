package cli

import (
	"context"
	"io"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestEveryBatchIsApprovedThoughTheFirstCannotBeSealed(t *testing.T) {
	var proposed atomic.Int32
	server, dir := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler)), t.TempDir()
	control.Handle(server, control.ProposeRoute, func(context.Context, control.Draft) (control.Review, error) {
		proposed.Add(1)
		return control.Review{Proposal: "approved"}, nil
	})
	control.Handle(server, control.SubmitRoute, func(context.Context, string) (control.Receipt, error) {
		return control.Receipt{}, control.Errorf(control.Unavailable, "no quorum")
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	a := &app{ctx: t.Context(), errOut: io.Discard, dirFlag: dir, timeout: time.Minute}
	err := a.revokeTogether(a.signer(), &revocation{Machines: make([]control.Machine, 2*trust.MaxItems+1)})
	if !control.Is(err, control.Unavailable) || proposed.Load() != 3 {
		t.Errorf("it approved %d of 3 proposals, and ended with %v", proposed.Load(), err)
	}
}

func TestRevokingAnAddressWaitsForTheRosterThatHasIt(t *testing.T) {
	for comesAt, want := range map[int32]int{3: 0, math.MaxInt32: 5} {
		var asked atomic.Int32
		run := standIn(t, home.Signer, func(server *control.Server) {
			control.Handle(server, control.ResolveRoute, func(context.Context, []string) ([]control.Resolution, error) {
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
