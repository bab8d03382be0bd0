package netem

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"meshlock/internal/edge/sockets"
)

type packetConn struct {
	*net.UDPConn
	network  *network
	firewall *firewall

	reading sync.Mutex
	flight  []datagram // read from the socket but not yet due, in order
	timed   bool       // the socket has a read deadline
}

type datagram struct {
	chunk
	from netip.AddrPort
}

func (n *network) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	c := &packetConn{UDPConn: conn, network: n}
	if n.outboundOnly {
		c.firewall = &firewall{flows: map[netip.AddrPort]time.Time{}}
	}
	return c, nil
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
	if !c.network.crosses(to) {
		return c.UDPConn.WriteToUDPAddrPort(packet, to)
	}
	c.firewall.sent(sockets.Unmap(to), time.Now())
	due, arrives := c.network.up.transit(len(packet))
	if wait := time.Until(due); arrives && wait <= 0 {
		return c.UDPConn.WriteToUDPAddrPort(packet, to)
	} else if arrives {
		held := bytes.Clone(packet)
		time.AfterFunc(wait, func() { _, _ = c.UDPConn.WriteToUDPAddrPort(held, to) }) // a datagram may be lost
	}
	return len(packet), nil
}

func (c *packetConn) ReadFromUDPAddrPort(packet []byte) (int, netip.AddrPort, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	n, from, err := c.next(packet)
	c.network.received.Add(uint64(max(n, 0)))
	return n, from, err
}

// next holds datagrams back without a goroutine: it reads with a deadline at
// the time when the oldest is due.
func (c *packetConn) next(packet []byte) (int, netip.AddrPort, error) {
	for {
		var deadline time.Time
		if len(c.flight) > 0 {
			oldest := c.flight[0]
			if deadline = oldest.due; !time.Now().Before(deadline) {
				c.flight = c.flight[1:]
				return copy(packet, oldest.data), oldest.from, nil
			}
		}
		if c.timed || !deadline.IsZero() {
			c.timed = !deadline.IsZero()
			_ = c.SetReadDeadline(deadline) // a broken socket fails the read
		}
		n, from, err := c.UDPConn.ReadFromUDPAddrPort(packet)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil || !c.network.crosses(from) {
			return n, from, err
		}
		if due, arrives := c.network.down.transit(n); arrives && c.firewall.admits(sockets.Unmap(from), time.Now()) {
			c.flight = append(c.flight, datagram{chunk{bytes.Clone(packet[:n]), due}, from})
		}
	}
}
