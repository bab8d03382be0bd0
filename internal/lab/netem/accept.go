package netem

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"meshlock/internal/edge/sockets"
)

// The first byte of a stream between machines says whether the accepting end has anything to act out. It has nothing if they share a depot.
// The address that a stream comes from does not tell, since machines may share an IP address. No TLS record starts with either.
const actedOut, farMachine = 0xff, 0xfe

// firstByteWait is how long a stream may be silent before it is taken for a stranger's.
const firstByteWait = time.Second

type listener struct {
	net.Listener
	network *network
	hidden  *hiddenSocket // nil unless it is behind NAT
}

func (n *network) Listen(address string) (net.Listener, error) {
	known, _ := netip.ParseAddrPort(address) // a name is behind no NAT
	actual, hidden, err := n.bind(known)
	if err != nil {
		return nil, err
	}
	if hidden != nil {
		address = actual.String()
	}
	inner, err := sockets.OS{}.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{inner, n, hidden}, nil
}

func (l listener) Addr() net.Addr {
	if l.hidden != nil {
		return net.TCPAddrFromAddrPort(l.hidden.Inside)
	}
	return l.Listener.Addr()
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	for err == nil && turnAway(conn) {
		conn, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	var remote netip.AddrPort
	if l.hidden != nil {
		remote = neighbourOn(conn)
	}
	if l.network.site.shaping() {
		accepted := &acceptedConn{Conn: conn}
		accepted.sorted = sync.OnceValue(func() net.Conn { return l.network.sort(accepted) })
		conn = accepted
	}
	if l.hidden != nil {
		conn = translatedConn{conn, l.hidden.Inside, remote}
	}
	return countedConn{conn, &l.network.received}, nil
}

// neighbourOn reads the inside address that starts a stream behind NAT. Only a neighbour can have dialled, and it writes that at once.
func neighbourOn(conn net.Conn) netip.AddrPort {
	var inside [16]byte
	_ = conn.SetReadDeadline(time.Now().Add(firstByteWait)) // a broken stream fails its next use
	if _, err := io.ReadFull(conn, inside[:]); err != nil {
		_ = conn.Close()
	}
	_ = conn.SetReadDeadline(time.Time{})
	return netip.AddrPortFrom(netip.AddrFrom16(inside).Unmap(), sockets.AddrPort(conn.RemoteAddr()).Port())
}

// An acceptedConn reads its first byte at its first use. From a server
// that byte may come late or never, and Accept must not keep the next caller waiting for it.
type acceptedConn struct {
	net.Conn
	sorted func() net.Conn

	mu     sync.Mutex
	shaped net.Conn
	closed bool
}

func (n *network) sort(c *acceptedConn) net.Conn {
	socket, first := c.Conn, make([]byte, 1)
	_ = socket.SetReadDeadline(time.Now().Add(firstByteWait)) // a broken stream fails its next use
	size, _ := socket.Read(first)
	_ = socket.SetReadDeadline(time.Time{})
	if first[0] == actedOut {
		return socket
	}
	beyond := n.site.signerDelay(sockets.AddrPort(socket.RemoteAddr()))
	way := path{n.site.loss, 2 * (n.up.delay + beyond)}
	if first[0] == farMachine {
		size, way, beyond = 0, path{}, 0 // the dialler acts out the losses
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shaped = n.shape(resumedConn{socket, io.MultiReader(bytes.NewReader(first[:size]), socket)}, way, beyond)
	if c.closed {
		c.shaped.Close()
	}
	return c.shaped
}

func (c *acceptedConn) Read(p []byte) (int, error)         { return c.sorted().Read(p) }
func (c *acceptedConn) Write(p []byte) (int, error)        { return c.sorted().Write(p) }
func (c *acceptedConn) SetDeadline(t time.Time) error      { return c.sorted().SetDeadline(t) }
func (c *acceptedConn) SetReadDeadline(t time.Time) error  { return c.sorted().SetReadDeadline(t) }
func (c *acceptedConn) SetWriteDeadline(t time.Time) error { return c.sorted().SetWriteDeadline(t) }

func (c *acceptedConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed = true; c.shaped != nil {
		return c.shaped.Close() // the socket closes once what was written has arrived
	}
	return c.Conn.Close()
}

// A resumedConn reads again what was taken from its start.
type resumedConn struct {
	net.Conn
	whole io.Reader
}

func (c resumedConn) Read(p []byte) (int, error) { return c.whole.Read(p) }
