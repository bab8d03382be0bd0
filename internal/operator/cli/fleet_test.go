package cli

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestAFleetThatIsPolledTooOftenIsBusyAndNotSilent(t *testing.T) {
	for name, poll := range map[string]func(context.Context, uint64) (time.Time, error){
		"every turn is refused": func(context.Context, uint64) (time.Time, error) {
			time.Sleep(10 * time.Millisecond)
			return time.Time{}, control.FleetBusy()
		},
		"the timeout ends the wait for a turn": func(ctx context.Context, _ uint64) (time.Time, error) {
			<-ctx.Done()
			return time.Time{}, control.FleetBusy()
		},
		"the machines dropped the poll": func(context.Context, uint64) (time.Time, error) { return time.Now(), nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := control.NewServer(string(home.Replica), slog.New(slog.DiscardHandler))
			control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
				return control.Status{Role: string(home.Replica), Ready: true, Height: 7, Authority: &control.Authority{}}, nil
			})
			control.Handle(server, control.PollRoute, poll)
			control.Handle(server, control.FleetRoute, func(context.Context, control.FleetQuery) (control.Fleet, error) {
				return control.Fleet{Busy: true, Tally: control.Tally{Machines: 1, Silent: 1}}, nil
			})
			dir := t.TempDir()
			if err := server.Listen(dir); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(server.Close)

			var out, errOut bytes.Buffer
			code := Main(t.Context(), []string{"fleet", "--local", "--timeout", "1s", "--dir", dir}, nil, &out, &errOut)
			if code != 5 || out.Len() > 0 || !strings.Contains(errOut.String(), "busy: the fleet is being polled too often") {
				t.Errorf("exit code %d, output %q, diagnostics %q", code, &out, &errOut)
			}
		})
	}
}

func TestAMachineThatMissedOnePollIsNotCalledSilent(t *testing.T) {
	t.Parallel()
	var polls atomic.Int32
	run := standIn(t, home.Replica, func(server *control.Server) {
		control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
			return control.Status{Role: string(home.Replica), Ready: true, Authority: &control.Authority{}}, nil
		})
		control.Handle(server, control.PollRoute, func(context.Context, uint64) (time.Time, error) {
			polls.Add(1)
			return time.Now(), nil
		})
		control.Handle(server, control.FleetRoute, func(context.Context, control.FleetQuery) (control.Fleet, error) {
			if polls.Load() < 2 {
				return control.Fleet{Tally: control.Tally{Machines: 1, Silent: 1}}, nil
			}
			return control.Fleet{Tally: control.Tally{Machines: 1, Confirmed: 1}}, nil
		})
	})
	if code, said := run("fleet", "--local"); code != 0 || !strings.Contains(said, "1 current, 0 behind, 0 silent") {
		t.Errorf("exit code %d: %s", code, said)
	}
}
