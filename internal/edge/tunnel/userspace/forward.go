package userspace

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"
)

const dialTimeout = 15 * time.Second

// Forward relays the connections of a local TCP listener to a port on the mesh,
// in the background, until the listener or the Stack is closed. It asks locate
// for the address each time, and resets the connection if there is none.
func (s *Stack) Forward(listener net.Listener, port uint16, locate func(context.Context) (netip.Addr, error)) {
	s.relayAll(listener, func(ctx context.Context, c *session) (net.Conn, error) {
		address, err := locate(ctx)
		if err != nil {
			return nil, err
		}
		return s.dialFor(ctx, c, netip.AddrPortFrom(address, port))
	})
}

// Expose relays connections to a mesh port to a local host:port, in the
// background, until the Stack is closed.
func (s *Stack) Expose(port uint16, local string) error {
	listener, err := s.Listen(port)
	if err != nil {
		return err
	}
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error { return raw.Control(resetOnClose) }}
	s.relayAll(listener, func(ctx context.Context, _ *session) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", local) })
	return nil
}

func (s *Stack) relayAll(listener net.Listener, dial func(context.Context, *session) (net.Conn, error)) {
	s.serve(listener, func(c *session) {
		ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
		server, err := dial(ctx, c)
		cancel()
		if err == nil {
			c.join(server)
		}
	})
}

// dialFor lets Cut find a session by the machine that it leads to.
func (s *Stack) dialFor(ctx context.Context, c *session, to netip.AddrPort) (net.Conn, error) {
	s.mu.Lock()
	c.target = to.Addr()
	s.mu.Unlock()
	return s.Dial(ctx, to)
}
