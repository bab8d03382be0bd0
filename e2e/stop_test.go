package e2e

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// The test stands in for both processes, so that the lock is never seen free.
func TestStopSaysWhenAnotherProcessTakesOver(t *testing.T) {
	t.Parallel()
	dir := home.Dir(t.TempDir())
	defer harness.Must(dir.Lock())(t)()
	var stops atomic.Int32
	server := control.NewServer(string(home.Agent), slog.New(slog.DiscardHandler))
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{PID: 100 + int(stops.Load())}, nil
	})
	control.Handle(server, control.StopRoute, func(context.Context, control.None) (control.None, error) {
		stops.Add(1)
		return control.None{}, nil
	})
	harness.Must(0, server.Listen(string(dir)))(t)
	defer server.Close()

	n := localnet.New(localnet.Config{Binary: harness.Binary, Dir: t.TempDir()})
	_, err := n.Run(harness.Context(t), "", "stop", "--dir", string(dir))
	if err == nil || !strings.Contains(err.Error(), "process 100 has ended, but process 101 now runs") {
		t.Fatalf("stop: %v", err)
	}
}
