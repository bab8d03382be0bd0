package cli

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestRotateDoesNotCountThePreparingOfPeersTowardItsTimeout(t *testing.T) {
	const timeout, never = 30 * time.Second, 24 * time.Hour
	for name, c := range map[string]struct {
		// Both are counted from the command's start.
		preparesUntil, rotatesAt time.Duration
		lacksRoute, fails        bool
	}{
		"a small machine":                {rotatesAt: 100 * time.Millisecond},
		"a busy server":                  {preparesUntil: 95 * time.Second, rotatesAt: 100 * time.Second},
		"a busy server with no replica":  {preparesUntil: 95 * time.Second, rotatesAt: never, fails: true},
		"an old agent":                   {rotatesAt: 20 * time.Second, lacksRoute: true},
		"an old agent that has no reply": {rotatesAt: never, lacksRoute: true, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, began := control.NewServer(string(home.Agent), slog.New(slog.DiscardHandler)), time.Now()
				control.Handle(server, control.RotateRoute, func(ctx context.Context, _ control.None) (control.Machine, error) {
					select {
					case <-time.After(c.rotatesAt):
						return control.Machine{Generation: 2}, nil
					case <-ctx.Done():
						return control.Machine{}, ctx.Err()
					}
				})
				if !c.lacksRoute {
					control.Handle(server, control.PreparingRoute, func(context.Context, control.None) (int, error) {
						if time.Since(began) <= c.preparesUntil {
							return 15000, nil
						}
						return 0, nil
					})
				}
				var notes strings.Builder
				machine, err := (&app{ctx: t.Context(), timeout: timeout, errOut: &notes}).rotate(server.Local())
				switch took := time.Since(began); {
				case !c.fails && (err != nil || machine.Generation != 2 || took != c.rotatesAt):
					t.Errorf("it gave generation %d and %v after %v", machine.Generation, err, took)
				case c.fails && (err == nil || control.AsError(err).Code != control.Unavailable || took != c.preparesUntil+timeout):
					t.Errorf("it gave %v after %v", err, took)
				}
				if told := notes.String() == "Preparing 15000 peers for the new key.\n"; told != (c.preparesUntil > 0) {
					t.Errorf("it noted %q", notes.String())
				}
			})
		})
	}
}
