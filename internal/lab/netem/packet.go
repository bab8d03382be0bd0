package netem

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/edge/sockets"
)

// largestDatagram is more than any that a machine sends.
const largestDatagram = 2 << 10

type packetConn struct {
	*net.UDPConn
	interrupted atomic.Bool
	network     *network
	firewall    *firewall
	hidden      *hiddenSocket // nil unless it is behind NAT

	reading sync.Mutex
	flight  []datagram // read from the socket but not yet due, in order
	spare   []byte
	timed   bool // the socket has a read deadline
}

type datagram struct {
	data []byte
	due  time.Time
	from netip.AddrPort
	// entered is when it was read, and line is its time on the downlink.
	entered time.Time
	line    time.Duration
}

func (n *network) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	actual, hidden, err := n.bind(address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(actual))
	if err != nil {
		return nil, err
	}
	c := &packetConn{UDPConn: conn, network: n, hidden: hidden}
	if n.outboundOnly && hidden == nil {
		c.firewall = &firewall{flows: map[netip.AddrPort]time.Time{}}
	}
	return c, nil
}

func (c *packetConn) LocalAddr() net.Addr {
	if c.hidden != nil {
		return net.UDPAddrFromAddrPort(c.hidden.Inside)
	}
	return c.UDPConn.LocalAddr()
}

// SetReadBuffer is for what wraps a socket of this package, and must pass that call on.
func SetReadBuffer(socket sockets.PacketConn, bytes int) error {
	return socket.(interface{ SetReadBuffer(bytes int) error }).SetReadBuffer(bytes)
}

// transit returns when a datagram arrives, unless it is lost.
func (l *lane) transit(size int) (due time.Time, arrives bool) {
	if l.cut() != nil {
		return due, false
	}
	left, ok := l.admit(size)
	return left.Add(l.delay), ok
}

func (c *packetConn) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	to, now := sockets.Unmap(to), time.Now()
	data, actual, passes := c.translatesOut(packet, to, now)
	if !passes {
		return len(packet), nil
	}
	if !c.network.crosses(actual) {
		return c.UDPConn.WriteToUDPAddrPort(packet, actual)
	}
	if err := c.sendFar(data, len(packet), to, actual, now); err != nil {
		return 0, err
	}
	return len(packet), nil
}

// sendFar sends a datagram out of the depot. Its size is that before translation.
func (c *packetConn) sendFar(data []byte, size int, to, actual netip.AddrPort, now time.Time) error {
	c.firewall.sent(to, now)
	due, arrives := c.network.up.transit(size)
	switch wait := time.Until(due); {
	case !arrives || lost(c.network.site.loss):
	case wait <= 0:
		if _, err := c.UDPConn.WriteToUDPAddrPort(data, actual); err != nil {
			return err
		}
	default:
		held := bytes.Clone(data)
		time.AfterFunc(wait, func() { _, _ = c.UDPConn.WriteToUDPAddrPort(held, actual) }) // a datagram may be lost
	}
	return nil
}

func (c *packetConn) ReadFromUDPAddrPort(packet []byte) (int, netip.AddrPort, error) {
	return c.receive(packet, c.UDPConn.ReadFromUDPAddrPort)
}

// A socketRead takes one datagram from the real socket.
type socketRead func(buffer []byte) (int, netip.AddrPort, error)

func (c *packetConn) receive(packet []byte, read socketRead) (int, netip.AddrPort, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	n, from, err := c.next(packet, read)
	c.network.received.Add(uint64(max(n, 0)))
	return n, from, err
}

// SetReadDeadline only interrupts the reader, until it is given the zero time. The socket's own deadline belongs to next.
func (c *packetConn) SetReadDeadline(deadline time.Time) error {
	c.interrupted.Store(!deadline.IsZero())
	if deadline.IsZero() {
		return nil
	}
	return c.UDPConn.SetReadDeadline(deadline)
}

// next holds datagrams back without a goroutine: it reads with a deadline at
// the time when the oldest is due.
func (c *packetConn) next(packet []byte, read socketRead) (int, netip.AddrPort, error) {
	for {
		var deadline time.Time
		if len(c.flight) > 0 {
			oldest := c.flight[0]
			if deadline = oldest.due; !time.Now().Before(deadline) {
				c.flight = c.flight[1:]
				if d, passes := c.translatesIn(oldest, oldest.due); passes && c.firewall.admits(d.from, d.due) {
					c.noteArrival(d)
					return copy(packet, d.data), d.from, nil
				}
				continue
			}
		}
		if c.timed || !deadline.IsZero() {
			c.timed = !deadline.IsZero()
			_ = c.UDPConn.SetReadDeadline(deadline) // a broken socket fails the read
		}
		if c.interrupted.Load() {
			c.timed = true
			return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
		}
		buffer := c.bufferFor(packet)
		n, from, err := read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.timed = true
			continue
		}
		if err != nil {
			return n, from, err
		}
		site, actual := c.network.site, sockets.Unmap(from)
		if !c.network.crosses(actual) {
			if neighbour := site.hidden[actual]; neighbour != nil {
				from = neighbour.Inside
			}
			return copy(packet, buffer[:n]), from, nil
		}
		if site.config.DepotOf(actual) < 0 && lost(site.loss) { // a machine has acted out its own losses
			continue
		}
		entered, down := time.Now(), &c.network.down
		if due, arrives := down.transit(n); arrives {
			c.hold(datagram{bytes.Clone(buffer[:n]), due.Add(site.signerDelay(actual)), actual, entered, due.Sub(entered) - down.delay})
		}
	}
}

func (c *packetConn) noteArrival(d datagram) {
	if timed := c.network.site.config.Timed; len(timed) > 0 && bytes.HasPrefix(d.data, timed) {
		c.network.arrivals.note(origin{address: d.from}, Arrival{Entered: d.entered, Due: d.due, Line: d.line})
	}
}

// bufferFor has room for a datagram that fills the caller's buffer once its outside ports are taken off.
func (c *packetConn) bufferFor(packet []byte) []byte {
	if len(c.network.site.routers) == 0 || len(packet) >= largestDatagram+portsBytes {
		return packet
	}
	if len(c.spare) < len(packet)+portsBytes {
		c.spare = make([]byte, len(packet)+portsBytes)
	}
	return c.spare
}

// hold keeps the flight in the order of arrival, since a near signer's datagram may overtake a far one's.
func (c *packetConn) hold(d datagram) {
	at := len(c.flight)
	for at > 0 && c.flight[at-1].due.After(d.due) {
		at--
	}
	c.flight = slices.Insert(c.flight, at, d)
}
