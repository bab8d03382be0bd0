// Package tunneltest makes tunnels for tests, with no agent behind them.
package tunneltest

import (
	"crypto/rand"
	"net/netip"
	"testing"

	"golang.org/x/crypto/curve25519"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

// An End is a Tunnel with a key of its own.
type End struct {
	*tunnel.Tunnel
	// Peer describes it to others.
	Peer    tunnel.Peer
	Private [32]byte
	t       testing.TB
}

// New returns the End at 100.64.0.n, reached on loopback. The test closes it.
func New(t testing.TB, n byte, config tunnel.Config) *End {
	t.Helper()
	loopback := netip.MustParseAddr("127.0.0.1")
	if !config.Listen.IsValid() {
		config.Listen = netip.AddrPortFrom(loopback, 0)
	}
	opened, err := tunnel.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	e := &End{Tunnel: opened, t: t}
	if config.Listen.Addr().Is4() && config.Listen.Addr().IsLoopback() {
		loopback = config.Listen.Addr()
	}
	e.Peer = tunnel.Peer{
		Address:  netip.AddrFrom4([4]byte{100, 64, 0, n}),
		Endpoint: netip.AddrPortFrom(loopback, opened.Port()),
		Reset:    true,
	}
	e.Rotate()
	return e
}

// Rotate gives the End a new key.
func (e *End) Rotate() {
	e.t.Helper()
	var private [32]byte
	rand.Read(private[:])
	e.Become(private)
}

// Become gives the End a key.
func (e *End) Become(private [32]byte) {
	e.t.Helper()
	point, err := curve25519.X25519(private[:], curve25519.Basepoint)
	if err == nil {
		err = e.SetIdentity(private, e.Peer.Address)
	}
	if err != nil {
		e.t.Fatal(err)
	}
	e.Private, e.Peer.Key = private, trust.NodeKey(point)
}

// Add makes another End a peer of this one.
func (e *End) Add(other *End) {
	e.t.Helper()
	if err := e.AddPeer(other.Peer); err != nil {
		e.t.Error(err)
	}
}

// Contact does what agents do once both have passed the gate.
func Contact(caller, answerer *End) {
	answerer.Add(caller)
	caller.Add(answerer)
}
