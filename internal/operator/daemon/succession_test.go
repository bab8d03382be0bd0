package daemon

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
)

func TestARoleWhoseWriteHangsMakesWayButKeepsTheNextFromWriting(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	dir := home.Dir(t.TempDir())
	if err := os.Mkdir(dir.Data(), 0o700); err != nil {
		t.Fatal(err)
	}
	old, next := &writeLock{dir: dir}, &writeLock{dir: dir}
	defer next.release()
	hanging, thaw, served := make(chan struct{}), make(chan struct{}), make(chan error)
	var released atomic.Bool
	s := &supervisor[*host.Host]{Options: Options{Dir: dir, Config: home.Config{Role: home.Agent}, Log: slog.New(slog.DiscardHandler)}, mayWrite: old.take}
	s.start = func() (*life[*host.Host], error) {
		old.take()
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() { released.Store(true) }, func(h *host.Host) (*host.Host, error) {
			h.Beside(func() { close(hanging); <-thaw }, func() {})
			return h, nil
		})
	}
	go func() { served <- s.serve(ctx, func(*control.Server) {}) }()
	<-hanging
	stop()
	unlock, err := dir.Lock()
	for deadline := time.Now().Add(time.Minute); err != nil; unlock, err = dir.Lock() {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	defer unlock()
	if !released.Load() || next.take() {
		t.Errorf("it has released its tunnel: %t; the next may write: %t", released.Load(), next.take())
	}
	close(thaw)
	err = <-served
	if old.release(); err != nil || !next.take() {
		t.Errorf("it ended with %v, and the next may write: %t", err, next.take())
	}
}
