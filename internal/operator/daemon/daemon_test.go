package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
)

func TestFailedRoleSaysWhyAndRecoversOnceTheFaultIsGone(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	errFull := fmt.Errorf("write: %w", syscall.ENOSPC)
	var full atomic.Bool
	var open, tries atomic.Int32
	s := &supervisor[*host.Host]{Options: Options{Dir: home.Dir(t.TempDir()), Config: home.Config{Role: home.Signer}, Log: slog.New(slog.DiscardHandler)}}
	s.report = func(_ *host.Host, status *control.Status) { status.Ready = true }
	s.start = func() (*life[*host.Host], error) {
		if tries.Add(1); open.Add(1) > 1 {
			t.Error("the store was opened twice at once")
		}
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() { open.Add(-1) }, func(h *host.Host) (*host.Host, error) {
			if full.Load() {
				return nil, errFull
			}
			return h, nil
		})
	}
	full.Store(true)
	blocked := s.Dir.Path("control.sock/in-the-way")
	if err := os.MkdirAll(blocked, 0o700); err != nil {
		t.Fatal(err)
	}
	write := control.Route[control.None, control.None]{Path: "/write"}
	served := make(chan error)
	go func() {
		served <- s.serve(ctx, func(server *control.Server) {
			handleLater(server, s, write, func(h *host.Host, _ control.None, _ func(control.None, error)) { h.Fail(errFull) })
		})
	}()
	client := control.Dial(string(s.Dir))
	until := func(what string, met func(control.Status) bool) {
		for status, err := client.Status(ctx); err != nil || !met(status); status, err = client.Status(ctx) {
			if time.Sleep(5 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("never %s: %+v, %v", what, status, err)
			}
		}
	}

	for tries.Load() < 2 && ctx.Err() == nil { // it starts on a full disk, and with no socket
		time.Sleep(5 * time.Millisecond)
	}
	full.Store(false)
	if err := os.Remove(blocked); err != nil {
		t.Fatal(err)
	}
	until("ready", func(s control.Status) bool { return s.Ready })
	full.Store(true)
	if _, err := write.Call(ctx, client, control.None{}); !control.Is(err, control.Unavailable) {
		t.Errorf("a call that the failure overtook got %v", err)
	}
	until("down with a reason", func(s control.Status) bool {
		return !s.Ready && s.Restarts > 1 && strings.Contains(s.Problem, errFull.Error())
	})
	full.Store(false)
	until("ready again", func(s control.Status) bool { return s.Ready })
	stop()
	if err := <-served; err != nil || open.Load() != 0 {
		t.Errorf("it ended with %v, and %d stores open", err, open.Load())
	}
}

// A join stops the agent to write its token, which on a slow disk takes seconds.
func TestRoleThatIsStoppedForWorkOnItsFilesIsNotCalledDown(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	s := &supervisor[*host.Host]{Options: Options{Dir: home.Dir(t.TempDir()), Config: home.Config{Role: home.Agent}, Log: slog.New(slog.DiscardHandler)}}
	s.report = func(_ *host.Host, status *control.Status) { status.Ready = true }
	var problems []string
	look := func() error {
		status, err := s.status(ctx, control.None{})
		problems = append(problems, status.Problem)
		return err
	}
	s.start = func() (*life[*host.Host], error) {
		if len(problems) > 0 {
			_ = look()
		}
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() {}, func(h *host.Host) (*host.Host, error) { return h, nil })
	}
	serving, served := make(chan struct{}), make(chan error)
	go func() { served <- s.serve(ctx, func(*control.Server) { close(serving) }) }()
	<-serving
	if err := cmp.Or(s.pauseFor(ctx, look), look()); err != nil {
		t.Error(err)
	}
	const busy = "the agent is starting again, and waits for its disk"
	if !slices.Equal(problems, []string{busy, busy, ""}) {
		t.Errorf("during the work, during the start and afterwards, status said %q", problems)
	}
	stop()
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestACommandDoesNotWaitOutThePauseBetweenTwoLives(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	s := &supervisor[*host.Host]{Options: Options{Dir: home.Dir(t.TempDir()), Config: home.Config{Role: home.Signer}, Log: slog.New(slog.DiscardHandler)}}
	s.start = func() (*life[*host.Host], error) {
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() {}, func(h *host.Host) (*host.Host, error) { return h, nil })
	}
	served, running := make(chan error), make(chan struct{})
	go func() { served <- s.serve(ctx, func(*control.Server) { close(running) }) }()
	<-running
	for range 10 {
		h, err := ask(ctx, s, func(h *host.Host) (*host.Host, error) { return h, nil })
		if err != nil {
			t.Fatal(err)
		}
		h.Post(func() { h.Fail(syscall.ENOSPC) })
		for l, _ := s.living(); l != nil && l.host == h; l, _ = s.living() {
			time.Sleep(time.Millisecond)
		}
	}
	stop()
	if err := <-served; err != nil {
		t.Fatal(err)
	}
}

func TestACommandThatWaitsForADiskOutlastsItsMending(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	s := &supervisor[*host.Host]{Options: Options{Dir: home.Dir(t.TempDir()), Config: home.Config{Role: home.Signer}, Log: slog.New(slog.DiscardHandler)}}
	s.start = func() (*life[*host.Host], error) {
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() {}, func(h *host.Host) (*host.Host, error) { return h, nil })
	}
	serving, served := make(chan struct{}), make(chan error)
	go func() { served <- s.serve(ctx, func(*control.Server) { close(serving) }) }()
	<-serving
	unwritable, calls := &opening{fault: syscall.EROFS, dir: t.TempDir()}, 0
	_, err := await(ctx, s, func(h *host.Host, done func(control.None, error)) {
		if calls++; calls == 1 {
			h.Fail(unwritable.store(h, nil).Write(nil))
		} else {
			done(control.None{}, nil)
		}
	})
	if stop(); err != nil || <-served != nil {
		t.Error(err)
	}
}
