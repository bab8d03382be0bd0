package meshdns

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
)

const (
	// forwardLimit is how long the resolvers have between them. Programs ask again after 5 s.
	forwardLimit = 4 * time.Second
	idBytes      = 2
)

var errNoResolver = errors.New("the host has no other resolver")

// tryEach gives each resolver in turn an equal share of the time.
func tryEach[T any](ctx context.Context, resolvers []netip.AddrPort, try func(context.Context, netip.AddrPort) (T, error)) (result T, err error) {
	err = errNoResolver
	for i := 0; i < len(resolvers) && err != nil; i++ {
		turn, cancel := context.WithTimeout(ctx, forwardLimit/time.Duration(len(resolvers)))
		result, err = try(turn, resolvers[i])
		cancel()
	}
	return result, err
}

// forward returns a resolver's answer to a datagram. Equal queries share one exchange,
// so one that a resolver sends back here waits for itself and fails, and does not go round again.
func (s *Server) forward(query []byte, resolvers []netip.AddrPort) ([]byte, error) {
	shared, err, _ := s.flights.Do(fmt.Sprint(resolvers)+string(query[idBytes:]), func() (any, error) {
		return tryEach(s.ctx, resolvers, func(ctx context.Context, resolver netip.AddrPort) ([]byte, error) {
			return s.exchange(ctx, query, resolver)
		})
	})
	if err != nil {
		return nil, err
	}
	answer, _ := shared.([]byte)
	return slices.Concat(query[:idBytes], answer[idBytes:]), nil
}

func (s *Server) exchange(ctx context.Context, query []byte, resolver netip.AddrPort) ([]byte, error) {
	conn, err := s.dialer.DialContext(ctx, "udp", resolver.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write(query); err != nil {
		return nil, err
	}
	for answer := make([]byte, dns.MaxMsgSize); ; {
		n, err := conn.Read(answer)
		if err != nil || n > idBytes && [idBytes]byte(answer) == [idBytes]byte(query) {
			return answer[:n], err
		}
	}
}

// A relay passes a stream's other queries to one resolver, and all that comes back to the client.
type relay struct {
	server    *Server
	resolvers []netip.AddrPort
	client    *dns.Conn
	// upstream is nil until the first such query.
	upstream *dns.Conn
}

func (r *relay) send(query []byte) error {
	if r.upstream == nil {
		conn, err := tryEach(r.server.ctx, r.resolvers, func(ctx context.Context, resolver netip.AddrPort) (net.Conn, error) {
			return r.server.dialer.DialContext(ctx, "tcp", resolver.String())
		})
		if err != nil {
			return err
		}
		r.upstream = &dns.Conn{Conn: conn}
		go r.passAnswers(r.upstream)
	}
	_ = r.upstream.SetWriteDeadline(time.Now().Add(forwardLimit)) // a broken stream fails the write
	_, err := r.upstream.Write(query)
	return err
}

func (r *relay) passAnswers(upstream *dns.Conn) {
	defer r.client.Close()
	for {
		answer, err := upstream.ReadMsgHeader(nil)
		if err == nil {
			_ = r.client.SetDeadline(time.Now().Add(idleLimit)) // a broken stream fails the write
			_, err = r.client.Write(answer)
		}
		if err != nil {
			return
		}
	}
}

func (r *relay) close() {
	r.client.Close()
	if r.upstream != nil {
		r.upstream.Close()
	}
}
