package meshdns

import (
	"net"
	"net/netip"
	"slices"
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
	newServer(t, own, Address, netip.MustParseAddrPort("127.0.0.1:0"), resolver).serveAt(own, datagrams, streams)
	for _, network := range []string{"udp", "tcp"} {
		conn := trusttest.Must(dns.Dial(network, own.String()))
		for _, name := range []string{"a.example.", "wms.", "b.example.", "wms.mesh.internal."} {
			if reply := askOn(conn, name); (reply.Rcode == dns.RcodeYXDomain) == (name[0] == 'w') {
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
	own, datagrams, streams := bothSockets(t)
	var rounds atomic.Int32
	resolver := startResolver(t, func(_ dns.ResponseWriter, query *dns.Msg) {
		rounds.Add(1)
		query.Id++
		_, _ = dns.Exchange(query, own.String())
	})
	newServer(t, resolver).serveAt(own, datagrams, streams)
	conn := trusttest.Must(dns.Dial("udp", own.String()))
	defer conn.Close()
	if reply := askOn(conn, "a.example."); reply.Rcode != dns.RcodeServerFailure || rounds.Load() > 2 {
		t.Errorf("after %d rounds:\n%s", rounds.Load(), reply)
	}
}
