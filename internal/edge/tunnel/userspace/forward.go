package userspace

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
)

const (
	maxConnections = 4096 // for each listener; more wait in its backlog
	dialTimeout    = 15 * time.Second
)

// Forward relays the connections of a local listener to a mesh address, in
// the background, until the listener or the Stack is closed.
func (s *Stack) Forward(listener net.Listener, to netip.AddrPort) {
	s.relayAll(listener, func(ctx context.Context) (net.Conn, error) { return s.Dial(ctx, to) })
}

// Expose relays connections to a mesh port to a local host:port, in the
// background, until the Stack is closed.
func (s *Stack) Expose(port uint16, local string) error {
	listener, err := s.Listen(port)
	if err != nil {
		return err
	}
	var dialer net.Dialer
	s.relayAll(listener, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", local) })
	return nil
}

func (s *Stack) relayAll(listener net.Listener, dial func(context.Context) (net.Conn, error)) {
	s.serve(listener, func(client net.Conn) {
		ctx, cancel := context.WithTimeout(s.alive, dialTimeout)
		server, err := dial(ctx)
		cancel()
		if err != nil {
			reset(client)
			return
		}
		join(client, server)
	})
}

// serve runs handle for each connection, in the background, and then closes it.
func (s *Stack) serve(listener net.Listener, handle func(net.Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alive.Err() != nil {
		listener.Close()
		return
	}
	s.listeners = append(s.listeners, listener)
	go s.accept(listener, handle)
}

func (s *Stack) accept(listener net.Listener, handle func(net.Conn)) {
	slots := make(chan struct{}, maxConnections)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || s.alive.Err() != nil {
			return
		}
		if err != nil { // such as a lack of file descriptors
			time.Sleep(100 * time.Millisecond)
			continue
		}
		slots <- struct{}{}
		go func() {
			defer func() { <-slots }()
			defer context.AfterFunc(s.alive, func() { reset(conn) })()
			defer conn.Close()
			handle(conn)
		}()
	}
}

// join relays both ways until both have ended, and closes server.
func join(client, server net.Conn) {
	defer server.Close()
	done := make(chan struct{})
	go func() {
		relay(server, client)
		close(done)
	}()
	relay(client, server)
	<-done
}

// relay copies one direction, and passes on how it ended.
func relay(to, from net.Conn) {
	_, err := io.Copy(to, from)
	if half, ok := to.(interface{ CloseWrite() error }); ok && err == nil && half.CloseWrite() == nil {
		return
	}
	reset(to)
	reset(from)
}

// reset closes a connection so that a local program sees an error, and does
// not take a cut transfer for a whole one.
func reset(conn net.Conn) {
	if local, ok := conn.(*net.TCPConn); ok {
		_ = local.SetLinger(0) // it fails only if already closed
	}
	conn.Close()
}
