package meshdns

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/sockets"
)

// bothSockets opens one loopback port for UDP and TCP.
func bothSockets(t *testing.T) (netip.AddrPort, net.PacketConn, net.Listener) {
	for {
		streams := trusttest.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { streams.Close() })
		if datagrams, err := net.ListenPacket("udp", streams.Addr().String()); err == nil {
			t.Cleanup(func() { datagrams.Close() })
			return sockets.AddrPort(streams.Addr()), datagrams, streams
		}
	}
}

func startResolver(t *testing.T, handle dns.HandlerFunc) netip.AddrPort {
	address, datagrams, streams := bothSockets(t)
	for _, server := range []*dns.Server{{PacketConn: datagrams, Handler: handle}, {Listener: streams, Handler: handle}} {
		go func() { _ = server.ActivateAndServe() }()
	}
	return address
}

func askOn(conn *dns.Conn, name string) *dns.Msg {
	reply, _, err := (&dns.Client{Timeout: time.Minute}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), conn)
	return trusttest.Must(reply, err)
}

func TestOtherQueriesGoToTheFirstResolverThatAnswersAndNoMeshNameDoes(t *testing.T) {
	var mu sync.Mutex
	var asked []string
	resolver := startResolver(t, func(w dns.ResponseWriter, query *dns.Msg) {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, w.LocalAddr().Network()+" "+query.Question[0].Name)
		_ = w.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeYXDomain))
	})
	own, datagrams, streams := bothSockets(t)
	s := newServer(t, own, Address, netip.MustParseAddrPort("127.0.0.1:0"), resolver)
	s.serve(s.at(own), datagrams, streams)
	for _, network := range []string{"udp", "tcp"} {
		conn := trusttest.Must(dns.Dial(network, own.String()))
		for _, name := range []string{"a.example.", "WMS.mesh.internal.corp.example.", "b.example.", "wms.mesh.internal."} {
			if reply := askOn(conn, name); (reply.Rcode == dns.RcodeYXDomain) == strings.Contains(name, Domain) {
				t.Errorf("over %s:\n%s", network, reply)
			}
		}
		conn.Close()
	}
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"udp a.example.", "udp b.example.", "tcp a.example.", "tcp b.example."}; !slices.Equal(asked, want) {
		t.Errorf("the resolver was asked %q, want %q", asked, want)
	}
}

func TestAQueryThatAResolverSendsBackDoesNotGoRound(t *testing.T) {
	t.Parallel()
	own, datagrams, streams := bothSockets(t)
	var rounds atomic.Int32
	resolver := startResolver(t, func(_ dns.ResponseWriter, query *dns.Msg) {
		rounds.Add(1)
		query.Id++
		_, _ = dns.Exchange(query, own.String())
	})
	s := newServer(t, resolver)
	s.serve(s.at(own), datagrams, streams)
	conn := trusttest.Must(dns.Dial("udp", own.String()))
	defer conn.Close()
	if reply := askOn(conn, "a.example."); reply.Rcode != dns.RcodeServerFailure || rounds.Load() > 3 { // it is sent once, and again after each of two turns
		t.Errorf("after %d rounds:\n%s", rounds.Load(), reply)
	}
}

// answering returns a resolver that gives one code after a delay.
func answering(t *testing.T, code int, delay time.Duration) netip.AddrPort {
	return startResolver(t, func(w dns.ResponseWriter, query *dns.Msg) {
		time.Sleep(delay)
		_ = w.WriteMsg(new(dns.Msg).SetRcode(query, code))
	})
}

func forwarderTo(t *testing.T, network string, resolvers ...netip.AddrPort) *dns.Conn {
	own, datagrams, streams := bothSockets(t)
	s := newServer(t, resolvers...)
	s.serve(s.at(own), datagrams, streams)
	conn := trusttest.Must(dns.Dial(network, own.String()))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestTheForwarderFallsBackAsTheCLibraryDoes(t *testing.T) {
	t.Parallel()
	const sound = dns.RcodeYXDomain
	quick := func(code int) netip.AddrPort { return answering(t, code, 0) }
	var asked atomic.Int32
	lossy := startResolver(t, func(w dns.ResponseWriter, query *dns.Msg) {
		if asked.Add(1) > 1 {
			_ = w.WriteMsg(new(dns.Msg).SetRcode(query, sound))
		}
	})
	if reply := askOn(forwarderTo(t, "udp", lossy), "a.example."); reply.Rcode != sound {
		t.Errorf("a lost query:\n%s", reply)
	}
	for name, c := range map[string]struct {
		resolvers []netip.AddrPort
		want      int
	}{
		"three kinds of failure": {[]netip.AddrPort{quick(dns.RcodeRefused), quick(dns.RcodeServerFailure), quick(dns.RcodeNotImplemented), quick(sound)}, sound},
		"a denial is final":      {[]netip.AddrPort{quick(dns.RcodeNameError), quick(sound)}, dns.RcodeNameError},
		"all refuse":             {[]netip.AddrPort{quick(dns.RcodeRefused), quick(dns.RcodeRefused)}, dns.RcodeRefused},
		"a late answer":          {[]netip.AddrPort{answering(t, sound, timeout), quick(dns.RcodeRefused)}, sound},
		"a silent resolver":      {[]netip.AddrPort{startResolver(t, func(dns.ResponseWriter, *dns.Msg) {}), quick(sound)}, sound},
	} {
		for _, network := range []string{"udp", "tcp"} {
			if reply := askOn(forwarderTo(t, network, c.resolvers...), "a.example."); reply.Rcode != c.want {
				t.Errorf("%s, by %s:\n%s", name, network, reply)
			}
		}
	}
}

func TestAStreamIsClosedIfNoResolverTakesItAndAnsweredAfterItsLastQuery(t *testing.T) {
	query := new(dns.Msg).SetQuestion("a.example.", dns.TypeA)
	for resolver, answers := range map[netip.AddrPort]bool{netip.MustParseAddrPort("127.0.0.1:0"): false, answering(t, dns.RcodeSuccess, 50*time.Millisecond): true} {
		conn := forwarderTo(t, "tcp", resolver)
		trusttest.Must(0, conn.WriteMsg(query))
		_ = conn.Conn.(*net.TCPConn).CloseWrite()
		if reply, err := conn.ReadMsg(); (err == nil) != answers {
			t.Errorf("by %s: %v, %v", resolver, reply, err)
		}
	}
}

func TestAQueryWithAnOptionThatCannotBeReadIsAnswered(t *testing.T) {
	query := new(dns.Msg).SetQuestion("wms.mesh.internal.", dns.TypeA).SetEdns0(offeredSize, false)
	query.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: dns.EDNS0ZONEVERSION}}
	s, reply := newServer(t), new(dns.Msg)
	if err := reply.Unpack(s.handleDatagram(datagram{query: packed(query)}, s.at(Address))); err != nil || len(reply.Answer) != 1 {
		t.Errorf("%v:\n%s", err, reply)
	}
}
