package control

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

var echoWorkflow = Workflow[string, string]{Path: "/echo"}

func TestAWorkflowMayOutlastItsCallersPatienceWhileItsProcessLives(t *testing.T) {
	t.Parallel()
	server, dir := NewServer("signer", slog.New(slog.DiscardHandler)), t.TempDir()
	HandleWorkflow(server, echoWorkflow, func(_ context.Context, text string, tell func(Progress)) (string, error) {
		tell(Progress{Note: "begun"})
		time.Sleep(leastPatience * 3 / 2)
		return text, nil
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var heard string
	result, err := echoWorkflow.Run(t.Context(), Dial(dir), "hello", leastPatience, func(p Progress) { heard += p.Note })
	if result != "hello" || err != nil || heard != "begun" {
		t.Errorf("it gave %q and %v, after %q", result, err, heard)
	}
}

func TestAPausedDaemonStartsNoWorkflowWhoseCallerHasGivenUp(t *testing.T) {
	t.Parallel()
	server, dir := NewServer("signer", slog.New(slog.DiscardHandler)), t.TempDir()
	var late atomic.Bool
	HandleWorkflow(server, echoWorkflow, func(_ context.Context, text string, _ func(Progress)) (string, error) {
		late.CompareAndSwap(false, text == "late")
		return text, nil
	})
	listener, err := listenAt(filepath.Join(dir, socketName)) // nothing accepts yet
	if err != nil {
		t.Fatal(err)
	}
	if _, err := echoWorkflow.Run(t.Context(), Dial(dir), "unheard", leastPatience, nil); !Is(err, Unavailable) {
		t.Fatalf("a silent daemon gave %v", err)
	}
	conn, err := net.Dial("unix", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprint(conn, "POST /echo HTTP/1.1\r\nHost: meshlock\r\nContent-Length: 6\r\n\r\n\"late\"")
	conn.Close()
	server.serve(listener, false)
	if _, err := echoWorkflow.Run(t.Context(), Dial(dir), "in time", time.Minute, nil); err != nil {
		t.Fatal(err)
	}
	if err := server.http.Shutdown(t.Context()); err != nil || late.Load() {
		t.Errorf("the abandoned workflow ran: %v; shutting down: %v", late.Load(), err)
	}
}
