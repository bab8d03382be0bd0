package tunnel_test

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A machine is a tunnel on a Port, whose events and datagrams a test can see.
type machine struct {
	*tunneltest.End
	t                  testing.TB
	port               *tunnel.Port
	wire               *tap
	received           chan string
	need, silent, idle chan netip.Addr
}

func newMachine(t testing.TB, n byte, config tunnel.Config) *machine {
	m := &machine{
		t: t, wire: new(tap), received: make(chan string, 1<<16),
		need: make(chan netip.Addr, 100), silent: make(chan netip.Addr, 100), idle: make(chan netip.Addr, 100),
	}
	m.port = tunnel.NewPort(func(_ netip.Addr, payload []byte) { offer(m.received, string(payload)) })
	if config.Network == nil {
		config.Network = m.wire
	}
	if config.Device == nil {
		config.Device = m.port
	}
	m.End = tunneltest.New(t, n, config)
	m.SetEvents(tunnel.Events{
		Need:   func(a netip.Addr) { offer(m.need, a) },
		Silent: func(a netip.Addr) { offer(m.silent, a) },
		Idle:   func(a netip.Addr) { offer(m.idle, a) },
	})
	return m
}

// takeOver listens at a port that has just been closed. A process that another test is starting holds every socket for a moment.
func takeOver(t testing.TB, address netip.AddrPort) (socket sockets.PacketConn) {
	t.Helper()
	edgetest.Eventually(t, "the port is free", func() bool {
		var err error
		socket, err = new(tap).OS.ListenPacket(address)
		return err == nil
	})
	return socket
}

func pair(t testing.TB) (a, b *machine) {
	return newMachine(t, 1, tunnel.Config{}), newMachine(t, 2, tunnel.Config{})
}

func connected(t testing.TB) (a, b *machine) {
	a, b = pair(t)
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	return a, b
}

func exchange(a, b *machine) {
	a.t.Helper()
	a.send(b, "request")
	b.expect("request")
	b.send(a, "reply")
	a.expect("reply")
}

// crossHandshakes has each end initiate before it sees the other's initiation.
func crossHandshakes(a, b *machine) {
	a.wire.hold(true)
	b.wire.hold(true)
	tunneltest.Contact(a.End, b.End)
	a.send(b, "crossing")
	b.send(a, "crossing")
	edgetest.Eventually(a.t, "both have initiated", func() bool { return a.wire.hasSent() && b.wire.hasSent() })
	a.wire.hold(true) // the initiations go, and no response overtakes them
	b.wire.hold(true)
	a.wire.hold(false)
	b.wire.hold(false)
}

func (m *machine) send(to *machine, payload string) {
	if err := m.port.Send(to.Peer.Address, []byte(payload)); err != nil {
		m.t.Error(err)
	}
}

// expect skips others, since a new session may repeat an unanswered packet.
func (m *machine) expect(payload string) {
	m.t.Helper()
	for edgetest.Next(m.t, m.received) != payload {
	}
}

func offer[T any](events chan T, event T) {
	select {
	case events <- event:
	default:
	}
}

// A tap is a Network that watches, and can hold back, what a machine sends.
type tap struct {
	sockets.OS

	mu          sync.Mutex
	datagrams   int
	initiations []string // distinct ones
	holding     bool
	held        []func()
	diverted    netip.AddrPort
}

type tappedConn struct {
	sockets.PacketConn
	tap *tap
}

func (w *tap) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := w.OS.ListenPacket(address)
	return tappedConn{socket, w}, err
}

func (c tappedConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	w := c.tap
	w.mu.Lock()
	defer w.mu.Unlock()
	w.datagrams++
	to = cmp.Or(w.diverted, to)
	if datagram[0] == device.MessageInitiationType && !slices.Contains(w.initiations, string(datagram)) {
		w.initiations = append(w.initiations, string(datagram))
	}
	if !w.holding {
		return c.PacketConn.WriteToUDPAddrPort(datagram, to)
	}
	datagram = slices.Clone(datagram)
	w.held = append(w.held, func() { _, _ = c.PacketConn.WriteToUDPAddrPort(datagram, to) })
	return len(datagram), nil
}

func (w *tap) counts() (datagrams, initiations int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.datagrams, len(w.initiations)
}

// divert sends all that follows to one address.
func (w *tap) divert(to netip.AddrPort) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.diverted = to
}

func (w *tap) hasSent() bool {
	datagrams, _ := w.counts()
	return datagrams > 0
}

// hold sends what is held, and says whether to hold what follows.
func (w *tap) hold(on bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, send := range w.held {
		send()
	}
	w.holding, w.held = on, nil
}
