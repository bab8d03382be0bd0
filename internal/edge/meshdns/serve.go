package meshdns

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

const (
	// maxForwarded datagrams may wait for resolvers, and any more fail at once. So a dead resolver cannot use up maxWaiting.
	maxForwarded, maxWaiting = 512, 1024
	maxConnections           = 256
	idleLimit                = 20 * time.Second
	// maxDatagram is the largest query that is read, in bytes.
	maxDatagram = 4096
	// faultPause follows a failure to read from a socket that is still open, as for lack of descriptors.
	faultPause = 100 * time.Millisecond
)

// A Server answers from a Source. All that it opens is closed when its context ends.
type Server struct {
	ctx    context.Context
	source Source
	// resolvers returns the host's, in their order.
	resolvers          func() []netip.AddrPort
	dialer             net.Dialer
	waiting, forwarded *semaphore.Weighted
	flights            singleflight.Group
	// sockets are those that Close must not return without closing.
	sockets []io.Closer
	stop    context.CancelFunc
}

// NewServer returns a server that listens nowhere yet.
func NewServer(source Source, resolvers func() []netip.AddrPort) *Server {
	s := &Server{source: source, resolvers: resolvers, dialer: net.Dialer{Control: exempt},
		waiting: semaphore.NewWeighted(maxWaiting), forwarded: semaphore.NewWeighted(maxForwarded)}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close ends all answers, and frees the server's ports.
func (s *Server) Close() {
	s.stop()
	for _, socket := range slices.Backward(s.sockets) {
		socket.Close()
	}
}

// Listen serves UDP and TCP on an address of the host.
func (s *Server) Listen(address netip.AddrPort) error {
	datagrams, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	s.sockets = append(s.sockets, datagrams)
	streams, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	s.sockets = append(s.sockets, streams)
	s.serveAt(address, datagrams, streams)
	return nil
}

// An onward gives the resolvers for a client's other queries.
type onward func(client net.Addr) []netip.AddrPort

// serveAt passes other queries to the host's resolvers, but for the server's own addresses.
func (s *Server) serveAt(own netip.AddrPort, datagrams net.PacketConn, streams net.Listener) {
	others := func(net.Addr) []netip.AddrPort {
		return slices.DeleteFunc(slices.Clone(s.resolvers()), func(r netip.AddrPort) bool { return r == own || r == Address })
	}
	go s.serveStreams(streams, others)
	go s.serveDatagrams(others, func(room []byte) (datagram, error) {
		n, client, err := datagrams.ReadFrom(room)
		return datagram{room[:n], client, func(answer []byte) (int, error) { return datagrams.WriteTo(answer, client) }}, err
	})
}

type datagram struct {
	query  []byte
	client net.Addr
	reply  func(answer []byte) (int, error)
}

func (s *Server) serveDatagrams(next onward, read func(room []byte) (datagram, error)) {
	for room := make([]byte, maxDatagram); s.ctx.Err() == nil; {
		d, err := read(room)
		if err != nil {
			time.Sleep(faultPause)
		} else if s.waiting.TryAcquire(1) {
			d.query = bytes.Clone(d.query)
			go func() {
				defer s.waiting.Release(1)
				if answer := s.handleDatagram(d, next); answer != nil {
					_, _ = d.reply(answer) // the client asks again
				}
			}()
		}
	}
}

var errBusy = errors.New("too many queries wait for resolvers")

func (s *Server) handleDatagram(d datagram, next onward) []byte {
	query := new(dns.Msg)
	if query.Unpack(d.query) != nil || query.Response {
		return nil
	}
	if reply := s.answer(query); reply != nil {
		return packed(reply)
	}
	answer, err := []byte(nil), errBusy
	if s.forwarded.TryAcquire(1) {
		defer s.forwarded.Release(1)
		answer, err = s.forward(d.query, next(d.client))
	}
	if err != nil {
		return packed(replyTo(query, dns.RcodeServerFailure))
	}
	return answer
}

func packed(reply *dns.Msg) []byte {
	data, _ := reply.Pack() // its only untrusted part has been unpacked
	return data
}

func (s *Server) serveStreams(streams net.Listener, next onward) {
	for streams = netutil.LimitListener(streams, maxConnections); s.ctx.Err() == nil; {
		if conn, err := streams.Accept(); err != nil {
			time.Sleep(faultPause)
		} else {
			go s.serveStream(&relay{server: s, resolvers: next(conn.RemoteAddr()), client: &dns.Conn{Conn: conn}})
		}
	}
}

func (s *Server) serveStream(r *relay) {
	defer r.close()
	defer context.AfterFunc(s.ctx, func() { r.client.Close() })()
	for {
		_ = r.client.SetDeadline(time.Now().Add(idleLimit)) // a broken stream fails the read
		data, err := r.client.ReadMsgHeader(nil)
		query := new(dns.Msg)
		if err != nil || query.Unpack(data) != nil {
			return
		}
		reply := s.answer(query)
		if reply == nil && r.send(data) != nil {
			reply = replyTo(query, dns.RcodeServerFailure)
		}
		if reply != nil && r.client.WriteMsg(reply) != nil {
			return
		}
	}
}
