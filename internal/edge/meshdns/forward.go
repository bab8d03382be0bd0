package meshdns

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/miekg/dns"
)

const idBytes, rcodeAt, rcodeBits = 2, 3, 0x0f

var errNoResolver = errors.New("the host has no other resolver")

// A role is what the server does at one address. answer returns nil for the queries that go to the resolvers.
type role struct {
	answer    func(query *dns.Msg) *dns.Msg
	resolvers func() []netip.AddrPort
}

func only(resolvers ...netip.AddrPort) func() []netip.AddrPort {
	return func() []netip.AddrPort { return resolvers }
}

// passesOver reports whether the C library asks the next resolver after an answer with this code.
func passesOver(rcode int) bool {
	return rcode == dns.RcodeServerFailure || rcode == dns.RcodeRefused || rcode == dns.RcodeNotImplemented
}

// forward returns a resolver's answer, by "udp" or "tcp". Equal queries share one exchange, so a client that asks again
// loses no time, and a query that a resolver sends back here waits for itself and does not go round again.
func (s *Server) forward(network string, query []byte, resolvers []netip.AddrPort) ([]byte, error) {
	shared, err, _ := s.flights.Do(fmt.Sprint(network, resolvers)+string(query[idBytes:]), func() (any, error) { return s.askInTurn(network, query, resolvers) })
	if err != nil {
		return nil, err
	}
	answer, _ := shared.([]byte)
	return slices.Concat(query[:idBytes], answer[idBytes:]), nil
}

// askInTurn goes on to the next resolver when one fails or has had its turn, and still takes a late answer. If all fail, it returns the last that it got.
// A turn ends just before programs ask again, and the whole lasts as long as their two attempts.
func (s *Server) askInTurn(network string, query []byte, resolvers []netip.AddrPort) (failure []byte, _ error) {
	timeout := s.host.Timeout()
	turn := timeout * 4 / 5
	ctx, cancel := context.WithTimeout(s.ctx, 2*timeout*time.Duration(len(resolvers)))
	defer cancel()
	answers := make(chan []byte, len(resolvers))
	for waiting := 0; waiting > 0 || len(resolvers) > 0; {
		if len(resolvers) > 0 {
			go func(resolver netip.AddrPort) { answers <- s.exchange(ctx, network, query, resolver, turn) }(resolvers[0])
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

// exchange repeats a datagram after each turn, and returns nil if no answer comes.
func (s *Server) exchange(ctx context.Context, network string, query []byte, resolver netip.AddrPort, turn time.Duration) []byte {
	dialled, err := s.host.Dial(ctx, network, resolver.String())
	if err != nil {
		return nil
	}
	conn := &dns.Conn{Conn: dialled, UDPSize: dns.MaxMsgSize}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		if network == "udp" {
			_ = conn.SetReadDeadline(time.Now().Add(turn)) // a closed socket fails the write
		}
		_, err := conn.Write(query)
		for err == nil {
			var answer []byte
			if answer, err = conn.ReadMsgHeader(nil); err == nil && [idBytes]byte(answer) == [idBytes]byte(query) {
				return answer
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
	}
}
