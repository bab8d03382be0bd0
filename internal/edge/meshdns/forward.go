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
	// turn is how long a resolver has before the next is asked too. It ends just before programs ask again, which is after 5 s.
	turn                        = 4 * time.Second
	idBytes, rcodeAt, rcodeBits = 2, 3, 0x0f
)

var errNoResolver = errors.New("the host has no other resolver")

// An onward gives the resolvers for the queries that are not the mesh's.
type onward func() []netip.AddrPort

func nowhere() []netip.AddrPort { return nil }

// passesOver reports whether the C library asks the next resolver after an answer with this code.
func passesOver(rcode int) bool {
	return rcode == dns.RcodeServerFailure || rcode == dns.RcodeRefused || rcode == dns.RcodeNotImplemented
}

// forward returns a resolver's answer to a datagram. Equal queries share one exchange, so a client that asks again
// loses no time, and a query that a resolver sends back here waits for itself and does not go round again.
func (s *Server) forward(query []byte, resolvers []netip.AddrPort) ([]byte, error) {
	shared, err, _ := s.flights.Do(fmt.Sprint(resolvers)+string(query[idBytes:]), func() (any, error) { return s.askInTurn(query, resolvers) })
	if err != nil {
		return nil, err
	}
	answer, _ := shared.([]byte)
	return slices.Concat(query[:idBytes], answer[idBytes:]), nil
}

// askInTurn goes on to the next resolver when one fails or has had its turn, and still takes a late answer. If all fail, it returns the last that it got.
func (s *Server) askInTurn(query []byte, resolvers []netip.AddrPort) (failure []byte, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, turn*time.Duration(len(resolvers)+1))
	defer cancel()
	answers := make(chan []byte, len(resolvers))
	for waiting := 0; waiting > 0 || len(resolvers) > 0; {
		if len(resolvers) > 0 {
			go func(resolver netip.AddrPort) { answers <- s.exchange(ctx, query, resolver) }(resolvers[0])
			resolvers, waiting = resolvers[1:], waiting+1
		}
		select {
		case <-time.After(turn):
		case answer := <-answers:
			if waiting--; answer != nil && !passesOver(int(answer[rcodeAt]&rcodeBits)) {
				return answer, nil
			} else if answer != nil {
				failure = answer
			}
		}
	}
	if failure == nil {
		return nil, errNoResolver
	}
	return failure, nil
}

// exchange returns nil if no answer comes.
func (s *Server) exchange(ctx context.Context, query []byte, resolver netip.AddrPort) []byte {
	conn, err := s.host.Dial(ctx, "udp", resolver.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, err = conn.Write(query)
	for answer := make([]byte, dns.MaxMsgSize); err == nil; {
		var n int
		if n, err = conn.Read(answer); n > rcodeAt && [idBytes]byte(answer) == [idBytes]byte(query) {
			return answer[:n]
		}
	}
	return nil
}

// A relay passes a stream's other queries to the first resolver that takes a connection, and all that comes back to the client.
type relay struct {
	server    *Server
	resolvers []netip.AddrPort
	client    *dns.Conn
	// upstream is nil until the first such query, and ended is closed when it has no more answers.
	upstream *dns.Conn
	ended    chan struct{}
}

func (r *relay) send(query []byte) error {
	for i := 0; r.upstream == nil; i++ {
		if i == len(r.resolvers) {
			return errNoResolver
		}
		ctx, cancel := context.WithTimeout(r.server.ctx, turn)
		conn, err := r.server.host.Dial(ctx, "tcp", r.resolvers[i].String())
		if cancel(); err == nil {
			r.upstream, r.ended = &dns.Conn{Conn: conn}, make(chan struct{})
			go r.passAnswers()
		}
	}
	_ = r.upstream.SetWriteDeadline(time.Now().Add(turn)) // a broken stream fails the write
	_, err := r.upstream.Write(query)
	return err
}

func (r *relay) passAnswers() {
	defer close(r.ended)
	defer r.client.Close()
	for {
		answer, err := r.upstream.ReadMsgHeader(nil)
		if err == nil {
			_ = r.client.SetDeadline(time.Now().Add(idleLimit)) // a broken stream fails the write
			_, err = r.client.Write(answer)
		}
		if err != nil {
			return
		}
	}
}

// close waits for the answers that are on their way, since a client may end its half of the stream after its last query.
func (r *relay) close() {
	if r.upstream != nil {
		_ = r.upstream.Conn.(*net.TCPConn).CloseWrite() // a broken stream has ended already
		_ = r.upstream.SetReadDeadline(time.Now().Add(turn))
		<-r.ended
		r.upstream.Close()
	}
	r.client.Close()
}
