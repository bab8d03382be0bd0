package userspace

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"meshlock/internal/edge/sockets"
)

const maxConnections = 4096 // for each listener

// A service is a listener and its open connections, oldest first. It is under Stack.mu.
type service struct {
	listener net.Listener
	sessions []*session
}

// A session is one accepted connection, and whatever it is relayed to.
type session struct {
	client *side
	caller netip.Addr
	target netip.Addr // on the mesh, once it is dialled
	ctx    context.Context
	cut    context.CancelFunc
}

// serve runs handle for each connection, in the background. Whatever handle
// has not finished is reset.
func (s *Stack) serve(listener net.Listener, handle func(*session)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alive.Err() != nil {
		listener.Close()
		return
	}
	control(listener, resetOnClose)
	v := &service{listener: listener}
	s.services = append(s.services, v)
	go s.accept(v, handle)
}

func (s *Stack) accept(v *service, handle func(*session)) {
	for {
		conn, err := v.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // such as a lack of file descriptors
			time.Sleep(100 * time.Millisecond)
			continue
		}
		c := &session{client: newSide(conn), caller: sockets.AddrPort(conn.RemoteAddr()).Addr()}
		c.ctx, c.cut = context.WithCancel(s.alive)
		context.AfterFunc(c.ctx, c.client.reset)
		if !s.admit(v, c) {
			c.cut()
			continue
		}
		go func() {
			defer s.dismiss(v, c)
			handle(c)
		}()
	}
}

// admit keeps to the limit of the listener, and to that of all listeners together.
func (s *Stack) admit(v *service, c *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	newcomer := holder{v, c.caller}
	if !makeRoom([]*service{v}, s.maxConnections, newcomer) || !makeRoom(s.services, s.maxSessions, newcomer) {
		return false
	}
	v.sessions = append(v.sessions, c)
	return true
}

// A holder is one caller at one listener.
type holder struct {
	service *service
	caller  netip.Addr
}

// makeRoom does so at the limit only at the cost of a holder that has more
// than the newcomer, so that no machine's connections, dead or alive, keep another out.
func makeRoom(services []*service, limit int, newcomer holder) bool {
	open := 0
	for _, v := range services {
		open += len(v.sessions)
	}
	if open < limit {
		return true
	}
	held, most := map[holder]int{}, holder{}
	for _, v := range services {
		for _, other := range v.sessions {
			h := holder{v, other.caller}
			if held[h]++; held[h] > held[most] {
				most = h
			}
		}
	}
	if held[most] <= held[newcomer]+1 {
		return false
	}
	v := most.service
	oldest := slices.IndexFunc(v.sessions, func(other *session) bool { return other.caller == most.caller })
	v.sessions[oldest].cut()
	v.sessions = slices.Delete(v.sessions, oldest, oldest+1)
	return true
}

func (s *Stack) dismiss(v *service, c *session) {
	c.cut()
	s.mu.Lock()
	defer s.mu.Unlock()
	v.sessions = slices.DeleteFunc(v.sessions, func(other *session) bool { return other == c })
}

// eachSession visits the sessions that have a machine at their far end, under the lock.
func (s *Stack) eachSession(visit func(c *session, peer netip.Addr)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.services {
		_, exposed := v.listener.(*meshListener)
		for _, c := range v.sessions {
			if exposed {
				visit(c, c.caller)
			} else if c.target.IsValid() {
				visit(c, c.target)
			}
		}
	}
}

// Connected implements tunnel.Connections.
func (s *Stack) Connected() (peers []netip.Addr) {
	s.eachSession(func(_ *session, peer netip.Addr) { peers = append(peers, peer) })
	return peers
}

// Cut implements tunnel.Connections.
func (s *Stack) Cut(gone ...netip.Prefix) {
	isGone := func(peer netip.Addr) bool {
		return slices.ContainsFunc(gone, func(p netip.Prefix) bool { return p.Contains(peer) })
	}
	s.eachSession(func(c *session, peer netip.Addr) {
		if isGone(peer) {
			c.cut()
		}
	})
	// A session's reset comes later, and a connection that has ended cleanly may still have bytes to send.
	for _, registered := range s.ip.RegisteredEndpoints() {
		if endpoint, ok := registered.(*tcp.Endpoint); ok {
			remote := endpoint.Info().(*stack.TransportEndpointInfo).ID.RemoteAddress
			if peer, _ := netip.AddrFromSlice(remote.AsSlice()); isGone(peer) {
				endpoint.Abort()
			}
		}
	}
}
