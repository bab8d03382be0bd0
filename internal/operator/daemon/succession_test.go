package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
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

func TestAUserspaceAgentKeepsItsNetworkStackWhenItsPredecessorEnds(t *testing.T) {
	dir, net := home.Dir(t.TempDir()), trusttest.New(1, 1, func(a *trust.Authority) {
		a.Coordinators = a.Coordinators[:1]
		a.Coordinators[0].Address = "127.0.0.1:1"
	})
	data, err := dir.MakeData()
	k, old := net.Enrol(0, "north", 1)[0], &writeLock{dir: dir}
	if err := errors.Join(err, agent.ProvisionHead(data, net.State),
		agent.Provision(data, agent.Machine{Identity: k.Identity, NodeSecret: k.NodeSecret, Credential: net.Credential(k), Genesis: net.Genesis})); err != nil {
		t.Fatal(err)
	}
	old.take()
	config := home.Config{Role: home.Agent, Listen: "127.0.0.1:0", Mesh: home.Mesh{Userspace: true}}
	d := newAgentDaemon(Options{Dir: dir, Config: config, Log: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- d.serve(ctx, func(*control.Server) {}) }()
	defer func() {
		stop()
		if err := errors.Join(<-served, os.RemoveAll(d.bindings.volatile)); err != nil {
			t.Error(err)
		}
		d.writing.release()
	}()
	var first, second *life[*machine]
	edgetest.Eventually(t, "it starts", func() bool { first, _ = d.living(); return first != nil })
	old.release()
	edgetest.Eventually(t, "it starts again", func() bool { second, _ = d.living(); return second != nil && second != first })
	if second.role.mesh != first.role.mesh {
		t.Error("it has a new stack")
	}
	if err := second.role.mesh.SetIdentity(k.NodeSecret, net.Credential(k).MeshAddress()); err != nil {
		t.Errorf("its tunnel is not open: %v", err)
	}
}
