package tunnel_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A connectedPort has a connection with the second machine while open is set, and sends nothing on it.
type connectedPort struct {
	*tunnel.Port
	open atomic.Bool
	cuts chan []netip.Prefix
}

func (p *connectedPort) Connected() []netip.Addr {
	if !p.open.Load() {
		return nil
	}
	return []netip.Addr{netip.MustParseAddr("100.64.0.2")}
}

func (p *connectedPort) Cut(gone ...netip.Prefix) { p.cuts <- gone }

func newWaiting(t *testing.T, idleAfter time.Duration, open bool) (a, b *machine, port *connectedPort) {
	port = &connectedPort{cuts: make(chan []netip.Prefix)}
	port.Port = tunnel.NewPort(func(_ netip.Addr, payload []byte) { offer(a.received, string(payload)) })
	port.open.Store(open)
	a, b = newMachine(t, 1, tunnel.Config{Device: port, IdleAfter: idleAfter}), newMachine(t, 2, tunnel.Config{})
	a.port = port.Port
	return a, b, port
}

// The other end may be unable to dial, so each of these must prompt the end that only waits.
func TestAnEndThatOnlyWaitsAsksForItsPeer(t *testing.T) {
	t.Parallel()
	a, b, _ := newWaiting(t, 0, true)
	edgetest.Next(t, a.need) // as after its own restart
	tunneltest.Contact(a.End, b.End)
	exchange(b, a)

	for len(a.need) > 0 {
		<-a.need
	}
	b.Rotate()
	a.RemovePeer(b.Peer.Address)
	edgetest.Next(t, a.need)
	tunneltest.Contact(a.End, b.End)
	exchange(b, a)

	b.Close()
	edgetest.Next(t, a.silent)
}

func TestAPeerIsIdleOnlyOnceItsConnectionsHaveEnded(t *testing.T) {
	t.Parallel()
	const idleAfter = 8 * time.Second
	a, b, port := newWaiting(t, idleAfter, true)
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	if time.Sleep(idleAfter + time.Second); len(a.idle) > 0 {
		t.Fatal("a peer with an open connection is idle")
	}
	port.open.Store(false)
	edgetest.Next(t, a.idle)
}

func TestAOneWayStreamCountsAsAConnection(t *testing.T) {
	t.Parallel()
	a, b, _ := newWaiting(t, 0, false)
	tunneltest.Contact(a.End, b.End)
	for range 20 {
		b.send(a, "frame")
		a.expect("frame")
	}
	b.Close()
	edgetest.Next(t, a.silent)
}

func TestNothingForAMachineThatHasGoneReachesTheNextAtItsAddress(t *testing.T) {
	t.Parallel()
	a, successor, port := newWaiting(t, 0, false)
	gone := netip.PrefixFrom(successor.Peer.Address, 32)
	a.send(successor, "held")
	a.Part(gone)
	tunneltest.Contact(a.End, successor.End)
	a.send(successor, "sent again before the reset")
	if cut := edgetest.Next(t, port.cuts); !slices.Contains(cut, gone) {
		t.Fatalf("%v was cut", cut)
	}
	edgetest.Eventually(t, "new traffic passes", func() bool { a.send(successor, "new"); return len(successor.received) > 0 })
	if first := <-successor.received; first != "new" {
		t.Errorf("the heir got %q", first)
	}
}

func TestCloseAndAwaitPartsWaitForTheResets(t *testing.T) {
	t.Parallel()
	a, b, port := newWaiting(t, 0, false)
	for name, wait := range map[string]func(){"AwaitParts": a.AwaitParts, "Close": func() { a.Close() }} {
		a.Part(netip.PrefixFrom(b.Peer.Address, 32))
		done := make(chan bool, 1)
		go func() { wait(); done <- true }()
		if time.Sleep(100 * time.Millisecond); len(done) > 0 {
			t.Errorf("%s returned before the cut", name)
		}
		edgetest.Next(t, port.cuts)
		edgetest.Next(t, done)
	}
}

func TestAStreamThatHasSlowedStillCountsAsAConnection(t *testing.T) {
	t.Parallel()
	const idleAfter = 6 * time.Second
	a, b, _ := newWaiting(t, idleAfter, false)
	tunneltest.Contact(a.End, b.End)
	for i := range 23 {
		if i == 20 { // which ends the row, as the agent's own ping would
			a.send(b, "answer")
		}
		if i >= 20 {
			time.Sleep(idleAfter / 2)
		}
		b.send(a, "frame")
		a.expect("frame")
	}
	b.Close()
	edgetest.Next(t, a.silent)
}
