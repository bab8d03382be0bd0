package tunnel_test

import (
	"cmp"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tailscale/wireguard-go/device"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A jam is a Network on which sends to one address wait, as for a full socket.
type jam struct {
	sockets.OS

	mu          sync.Mutex
	changed     *sync.Cond
	to          netip.AddrPort
	interrupted bool
	lossy       bool // all but keep-alives are lost there, and do not wait
	waiting     int
	packets     int // that have gone to the address
}

type jammedConn struct {
	sockets.PacketConn
	*jam
}

func (j *jam) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := j.OS.ListenPacket(address)
	return jammedConn{socket, j}, err
}

func (j *jam) change(f func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	f()
	j.changed.Broadcast()
}

func (j *jam) SetWriteBuffer(int) error { return nil }

func (j *jam) SetWriteDeadline(deadline time.Time) error {
	j.change(func() { j.interrupted = !deadline.IsZero() })
	return nil
}

// A keep-alive ignores deadlines here, so that a teardown lasts as long as the test wants.
func (c jammedConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	jammed, packet := to == c.to, datagram[0] == device.MessageTransportType && len(datagram) > device.MessageKeepaliveSize
	for to == c.to {
		if c.lossy && len(datagram) != device.MessageKeepaliveSize {
			return len(datagram), nil
		}
		if c.interrupted && len(datagram) != device.MessageKeepaliveSize {
			return 0, os.ErrDeadlineExceeded
		}
		c.waiting++
		c.changed.Wait()
		c.waiting--
	}
	if jammed && packet {
		c.packets++
	}
	return c.PacketConn.WriteToUDPAddrPort(datagram, to)
}

func (j *jam) end() { j.change(func() { j.to = netip.AddrPort{} }) }

func (j *jam) awaitSender(t *testing.T) {
	edgetest.Eventually(t, "a send waits", func() (waits bool) {
		j.change(func() { waits = j.waiting > 0 })
		return waits
	})
}

// newHub returns a machine that talks to two others, and whose uplink to the first is jammed.
func newHub(t *testing.T, port *tunnel.Port) (hub, jammed, other *machine, j *jam) {
	j = new(jam)
	j.changed = sync.NewCond(&j.mu)
	config := tunnel.Config{Network: j}
	if port != nil {
		config.Device = port
	}
	hub, jammed, other = newMachine(t, 1, config), newMachine(t, 2, tunnel.Config{}), newMachine(t, 3, tunnel.Config{})
	t.Cleanup(j.end)
	hub.port = cmp.Or(port, hub.port)
	for _, peer := range []*machine{jammed, other} {
		tunneltest.Contact(hub.End, peer.End)
		hub.send(peer, "hello")
		peer.expect("hello")
	}
	j.change(func() { j.to = jammed.Peer.Endpoint })
	return hub, jammed, other, j
}

func returns(t *testing.T, call func()) {
	t.Helper()
	done := make(chan bool)
	go func() { call(); close(done) }()
	edgetest.Next(t, done)
}

// flood goes on until the test ends.
func flood(from, to *machine) (sent *atomic.Int64) {
	sent = new(atomic.Int64)
	go func() {
		for payload := make([]byte, 1000); from.port.Send(to.Peer.Address, payload) == nil; {
			sent.Add(1)
		}
	}()
	return sent
}

func (m *machine) awaitTeardowns(left int) {
	m.t.Helper()
	edgetest.Eventually(m.t, "the teardown ends", func() bool { return m.Leaving() == left })
}

func TestRemovalDoesNotWaitForAFloodedUplink(t *testing.T) {
	t.Parallel()
	a, b, c, j := newHub(t, nil)
	sent := flood(a, b)
	edgetest.Eventually(t, "the queues are full", func() bool { return sent.Load() > device.DefaultQueueOutboundSize && a.Backlogged() })
	returns(t, func() { a.RemovePeer(b.Peer.Address) })
	exchange(a, c)
	j.end()
	a.awaitTeardowns(0)
	j.change(func() {
		if j.packets > 0 {
			t.Errorf("%d packets went to the removed peer", j.packets)
		}
	})
}

// The peer's own packet is then in the device, waiting for room to answer.
func TestRemovalDoesNotWaitForAnotherPeersFlood(t *testing.T) {
	t.Parallel()
	t.Run("WireGuard's queue is full", func(t *testing.T) {
		removeDuringFlood(t, func(hub, jammed *machine, j *jam) {
			hub.Overfill(jammed.Peer.Address)
			j.awaitSender(t)
			edgetest.Eventually(t, "the reader has taken it all", func() bool { return !hub.OutboxIsStuck() })
			hub.Overfill(jammed.Peer.Address)
		})
	})
	t.Run("the reader has stalled", func(t *testing.T) {
		removeDuringFlood(t, func(hub, _ *machine, _ *jam) { t.Cleanup(hub.StallReader()) })
	})
}

func removeDuringFlood(t *testing.T, block func(hub, jammed *machine, j *jam)) {
	var port *tunnel.Port
	var answered atomic.Bool
	answering := make(chan bool, 100)
	port = tunnel.NewPort(func(from netip.Addr, payload []byte) {
		answered.Store(false)
		answering <- true
		_ = port.Send(from, payload)
		answered.Store(true)
	})
	a, b, c, j := newHub(t, port)
	block(a, b, j)
	flood(a, b)
	edgetest.Eventually(t, "the device has no room", a.OutboxIsStuck)
	c.send(a, "question")
	edgetest.Next(t, answering)
	returns(t, func() { a.RemovePeer(c.Peer.Address) })
	if !answered.Load() {
		t.Fatal("the device still had a packet when the removal returned")
	}
}

// stallTeardown removes a peer that WireGuard cannot let go of until the jam ends.
func stallTeardown(t *testing.T) (hub, removed, other *machine, j *jam) {
	hub, removed, other, j = newHub(t, nil)
	// On a slow host a probe is due by now. The removal would end its wait, and drop the keep-alive behind it.
	j.change(func() { j.lossy = true })
	removed.send(hub, "heard") // so that the hub holds nothing to start a handshake for
	hub.expect("heard")
	hub.SendKeepalive(removed.Peer)
	j.awaitSender(t)
	j.change(func() { j.lossy = false })
	returns(t, func() { hub.RemovePeer(removed.Peer.Address) })
	return hub, removed, other, j
}

func TestNothingWaitsForATeardown(t *testing.T) {
	t.Parallel()
	a, b, c, j := stallTeardown(t)
	b.send(a, "too late")
	d := newMachine(t, 4, tunnel.Config{})
	returns(t, func() { tunneltest.Contact(a.End, d.End) })
	returns(t, func() { tunneltest.Contact(a.End, b.End) })
	d.send(a, "newcomer")
	if first := edgetest.Next(t, a.received); first != "newcomer" {
		t.Fatalf("%q came in during the teardown", first)
	}
	exchange(a, c)
	returns(t, func() { a.RemovePeer(c.Peer.Address) })
	a.awaitTeardowns(1)
	returns(t, func() { _, _ = a.Status() })
	returns(t, a.Rotate)
	for _, peer := range []*machine{b, d} {
		returns(t, func() { tunneltest.Contact(a.End, peer.End) })
	}
	a.send(b, "held")
	if a.Leaving() == 0 {
		t.Fatal("the teardown did not last")
	}
	j.end()
	b.expect("held")
	exchange(a, d)
}

func TestAPeerThatIsRemovedWhileItWaitsNeverGetsIn(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(a, b *machine){
		"by address":   func(a, b *machine) { a.RemovePeer(b.Peer.Address) },
		"by a new key": func(a, _ *machine) { a.Rotate() },
	} {
		a, b, _, j := stallTeardown(t)
		a.Add(b.End)
		remove(a, b)
		j.end()
		a.awaitTeardowns(0)
		if strings.Contains(must(a.Status()), b.Peer.Key.String()) {
			t.Errorf("removed %s, it is a peer", name)
		}
	}
}

func TestAHandshakeThatComesDuringATeardownIsAnsweredAfterIt(t *testing.T) {
	t.Parallel()
	a, b, _, j := stallTeardown(t)
	b.RemovePeer(a.Peer.Address)
	b.awaitTeardowns(0)
	tunneltest.Contact(b.End, a.End)
	b.send(a, "early")
	edgetest.Eventually(t, "the initiation has come", a.HasEarlyInitiation)
	b.wire.hold(true) // no copy of it follows
	j.end()
	edgetest.Eventually(t, "there is a session", func() bool { return !strings.Contains(must(b.Status()), "last_handshake_time_sec=0") })
	b.wire.hold(false)
	a.expect("early")
}

func TestARemovedKeyGetsNoHandshakeAtAnotherAddressBeforeItsTeardown(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	a.Add(b.End)
	elsewhere := newMachine(t, 2, tunnel.Config{})
	elsewhere.Become(b.Private)
	a.Expel(b.Peer.Address)
	elsewhere.Add(a.End)
	elsewhere.send(a, "hello")
	answered := func() bool { return !strings.Contains(must(elsewhere.Status()), "last_handshake_time_sec=0") }
	edgetest.Eventually(t, "the initiation is answered, or repeated twice", func() bool {
		datagrams, _ := elsewhere.wire.counts()
		return answered() || datagrams >= 3
	})
	if answered() || a.wire.hasSent() {
		t.Error("the removed key got an answer")
	}
}

func TestTheKernelQueuesLittleForTheUplink(t *testing.T) {
	a, b := tunneltest.New(t, 1, tunnel.Config{Device: tunnel.NewPort(nil), Listen: batching}), newMachine(t, 2, tunnel.Config{})
	a.Add(b.End)
	if len(a.Sockets()) == 0 {
		t.Fatal("WireGuard's sockets were not found")
	}
	for _, socket := range a.Sockets() {
		var size int
		check(must(socket.SyscallConn()).Control(func(fd uintptr) { size = must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)) }))
		if size > 256<<10 {
			t.Errorf("a socket queues %d bytes", size)
		}
	}
}
