package meshdns

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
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

// A Host is the way to the resolvers for all other names.
type Host struct {
	// Resolvers returns the host's, in their order.
	Resolvers func() []netip.AddrPort
	// Timeout returns how long its programs wait for one of them.
	Timeout func() time.Duration
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Server answers from a Source. All that it opens is closed when its context ends.
type Server struct {
	ctx                context.Context
	source             Source
	host               Host
	search             atomic.Pointer[Search]
	failed             failures
	waiting, forwarded *semaphore.Weighted
	flights            singleflight.Group
	// sockets are those that Close must not return without closing.
	sockets []io.Closer
	stop    context.CancelFunc
}

// NewServer returns a server that listens nowhere yet. With no source it only passes queries on.
func NewServer(source Source, host Host) *Server {
	s := &Server{source: source, host: host, waiting: semaphore.NewWeighted(maxWaiting), forwarded: semaphore.NewWeighted(maxForwarded)}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.SetSearch(Search{})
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
	s.serve(s.at(address), datagrams, streams)
	return nil
}

// at answers for the mesh, and passes the rest to the host's resolvers, but for the server's own addresses.
func (s *Server) at(own netip.AddrPort) role {
	return role{s.answer, func() []netip.AddrPort {
		return slices.DeleteFunc(slices.Clone(s.host.Resolvers()), func(r netip.AddrPort) bool { return r == own || r == Address })
	}}
}

func (s *Server) serve(r role, datagrams net.PacketConn, streams net.Listener) {
	go s.serveStreams(r, streams)
	go s.serveDatagrams(r, func(room []byte) (datagram, error) {
		n, client, err := datagrams.ReadFrom(room)
		return datagram{room[:n], func(answer []byte) (int, error) { return datagrams.WriteTo(answer, client) }}, err
	})
}

type datagram struct {
	query []byte
	reply func(answer []byte) (int, error)
}

func (s *Server) serveDatagrams(r role, read func(room []byte) (datagram, error)) {
	for room := make([]byte, maxDatagram); s.ctx.Err() == nil; {
		d, err := read(room)
		if err != nil {
			time.Sleep(faultPause)
		} else if s.waiting.TryAcquire(1) {
			d.query = bytes.Clone(d.query)
			go func() {
				defer s.waiting.Release(1)
				if answer := s.handleDatagram(d, r); answer != nil {
					_, _ = d.reply(answer) // the client asks again
				}
			}()
		}
	}
}

var errBusy = errors.New("too many queries wait for resolvers")

// queryIn returns nil for what is no query. What follows the question may be unreadable here, and still mean something to a resolver.
func queryIn(data []byte) *dns.Msg {
	query := new(dns.Msg)
	if err := query.Unpack(data); err != nil && len(query.Question) == 0 || query.Response {
		return nil
	}
	return query
}

func (s *Server) handleDatagram(d datagram, r role) []byte {
	query := queryIn(d.query)
	if query == nil {
		return nil
	}
	if reply := r.answer(query); reply != nil {
		return packed(reply)
	}
	answer, err := []byte(nil), errBusy
	if s.forwarded.TryAcquire(1) {
		defer s.forwarded.Release(1)
		answer, err = s.forward("udp", d.query, r.resolvers())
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

func (s *Server) serveStreams(r role, streams net.Listener) {
	for streams = netutil.LimitListener(streams, maxConnections); s.ctx.Err() == nil; {
		if conn, err := streams.Accept(); err != nil {
			time.Sleep(faultPause)
		} else {
			go s.serveStream(r, &dns.Conn{Conn: conn})
		}
	}
}

// serveStream closes a stream if no resolver answers. The C library would take a failure in an answer as final, but tries its next resolver after that.
func (s *Server) serveStream(r role, client *dns.Conn) {
	defer client.Close()
	defer context.AfterFunc(s.ctx, func() { client.Close() })()
	for {
		_ = client.SetDeadline(time.Now().Add(idleLimit)) // a broken stream fails the read
		data, err := client.ReadMsgHeader(nil)
		query := queryIn(data)
		if err != nil || query == nil {
			return
		}
		if reply := r.answer(query); reply != nil {
			data = packed(reply)
		} else if data, err = s.forward("tcp", data, r.resolvers()); err != nil {
			return
		}
		_ = client.SetDeadline(time.Now().Add(idleLimit))
		if _, err := client.Write(data); err != nil {
			return
		}
	}
}
