package meshdns

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	// patience is how long a query waits for the Source. It is shorter than any resolver waits for an answer.
	patience = time.Second
	// maxWaiting queries may wait for the Source, and any more fail at once.
	maxWaiting     = 1024
	maxConnections = 256
	// maxQuery is the largest datagram that is read, in bytes. Every answer fits in 512.
	maxQuery = 1232
)

var errBusy = errors.New("too many look-ups are waiting")

// A Source is a machine's verified state. The error trust.ErrNoSuchMachine says that no member has
// the name. Any other says that the machine cannot tell just now.
type Source interface {
	AddressOf(ctx context.Context, name roster.NameHash) (netip.Addr, error)
	NameAt(ctx context.Context, address netip.Addr) (string, error)
}

// A Server answers from a Source.
type Server struct {
	source  Source
	waiting *semaphore.Weighted
}

// NewServer returns a server that listens nowhere yet.
func NewServer(source Source) *Server { return &Server{source, semaphore.NewWeighted(maxWaiting)} }

// Listen serves UDP and TCP on an address of the host until stop is called.
func (s *Server) Listen(address netip.AddrPort) (stop func(), err error) {
	datagrams, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return nil, err
	}
	streams, err := net.Listen("tcp", address.String())
	if err != nil {
		datagrams.Close()
		return nil, err
	}
	return s.serve(datagrams, streams), nil
}

func (s *Server) serve(datagrams net.PacketConn, streams net.Listener) (stop func()) {
	streams = netutil.LimitListener(streams, maxConnections)
	handler := dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		_ = w.WriteMsg(s.answer(query)) // the client asks again
	})
	for _, server := range []*dns.Server{{PacketConn: datagrams, Handler: handler, UDPSize: maxQuery}, {Listener: streams, Handler: handler}} {
		go func() { _ = server.ActivateAndServe() }() // it ends with an error when its socket is closed
	}
	return func() {
		datagrams.Close()
		streams.Close()
	}
}

// Resolve returns the mesh address for a label, as CutDomain gives it. Its errors are those of a Source.
func (s *Server) Resolve(ctx context.Context, label string) (netip.Addr, error) {
	hash, valid := hashOf(label)
	if !valid {
		return netip.Addr{}, trust.ErrNoSuchMachine
	}
	return s.source.AddressOf(ctx, hash)
}

// answer gives each record a TTL of zero, so that no cache outlasts a denial.
func (s *Server) answer(query *dns.Msg) *dns.Msg {
	reply, options := new(dns.Msg).SetReply(query), query.IsEdns0()
	reply.Compress = true
	if options != nil {
		reply.SetEdns0(maxQuery, options.Do())
	}
	switch {
	case query.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case len(query.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	default:
		s.fill(reply, query.Question[0])
	}
	return reply
}

func (s *Server) fill(reply *dns.Msg, q dns.Question) {
	address := reversed(q.Name)
	zone := Domain + "."
	if trust.MeshPrefix.Contains(address) {
		zone = q.Name
	}
	if !dns.IsSubDomain(zone, q.Name) || q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR {
		reply.Rcode = dns.RcodeRefused // which sends a client on to its next server at once
		return
	}
	reply.Authoritative, reply.RecursionAvailable = true, true // some clients pass over a server that offers no recursion
	switch record, err := s.recordAt(q.Name, address); {
	case errors.Is(err, trust.ErrNoSuchMachine):
		reply.Rcode, reply.Ns = dns.RcodeNameError, []dns.RR{startOf(zone)}
	case err != nil:
		reply.Rcode = dns.RcodeServerFailure
	case q.Qtype == record.Header().Rrtype || q.Qtype == dns.TypeANY:
		reply.Answer = []dns.RR{record}
	default: // the name exists, and NXDOMAIN for one type would deny it for all
		reply.Ns = []dns.RR{startOf(zone)}
	}
}

// recordAt returns the one record that a name has. The address is set if the name is that of a reverse look-up.
func (s *Server) recordAt(name string, address netip.Addr) (dns.RR, error) {
	if !s.waiting.TryAcquire(1) {
		return nil, errBusy
	}
	defer s.waiting.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	switch label, inDomain := CutDomain(name); {
	case address.IsValid():
		machine, err := s.source.NameAt(ctx, address)
		return &dns.PTR{Hdr: headerOf(name, dns.TypePTR), Ptr: NameOf(machine) + "."}, err
	case inDomain:
		found, err := s.Resolve(ctx, label)
		return &dns.A{Hdr: headerOf(name, dns.TypeA), A: found.AsSlice()}, err
	default:
		return startOf(name), nil
	}
}

func headerOf(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET}
}

// startOf returns a zone's SOA record. Its zeros forbid caching a negative answer.
func startOf(zone string) dns.RR {
	return &dns.SOA{Hdr: headerOf(zone, dns.TypeSOA), Ns: Domain + ".", Mbox: "nobody.invalid."}
}

// reversed returns the IPv4 address that a name in in-addr.arpa stands for, or the zero address.
func reversed(name string) netip.Addr {
	digits, isReverse := strings.CutSuffix(trust.FoldName(name), ".in-addr.arpa.")
	if !isReverse {
		return netip.Addr{}
	}
	octets := strings.Split(digits, ".")
	slices.Reverse(octets)
	address, _ := netip.ParseAddr(strings.Join(octets, ".")) // an error leaves it zero
	return address
}
