package tunnel_test

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// A detour passes datagrams between one machine and another, which sees them come from a port of the detour.
type detour struct {
	inside, outside sockets.PacketConn
	// last is the latest datagram that went out.
	last atomic.Pointer[[]byte]
}

func newDetour(t *testing.T, from, to *machine) *detour {
	n := &detour{inside: takeOver(t, netip.MustParseAddrPort("127.0.0.1:0")), outside: takeOver(t, netip.MustParseAddrPort("127.0.0.1:0"))}
	t.Cleanup(func() { n.inside.Close(); n.outside.Close() })
	forward := func(in, out sockets.PacketConn, to netip.AddrPort) {
		for buffer := make([]byte, 2048); ; {
			size, _, err := in.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			} else if in == n.inside {
				n.last.Store(new(slices.Clone(buffer[:size])))
			}
			_, _ = out.WriteToUDPAddrPort(buffer[:size], to)
		}
	}
	go forward(n.inside, n.outside, to.Peer.Endpoint)
	go forward(n.outside, n.inside, from.Peer.Endpoint)
	return n
}

func (m *machine) sendsTo(socket sockets.PacketConn) bool {
	status, _ := m.Status()
	return strings.Contains(status, "endpoint="+socket.LocalAddr().String()+"\n")
}

func TestAPeerIsFollowedByItsOwnDatagramsAlone(t *testing.T) {
	a, b := pair(t)
	first, roundabout := newDetour(t, a, b), b.Peer
	roundabout.Endpoint = sockets.AddrPort(first.inside.LocalAddr())
	b.Add(a.End)
	if err := a.AddPeer(roundabout); err != nil {
		t.Fatal(err)
	}
	b.wire.hold(true)
	a.send(b, "request")
	edgetest.Eventually(t, "the initiation is answered", b.wire.hasSent)
	if !b.sendsTo(first.outside) {
		t.Fatal("the response does not go to where the initiation came from")
	}
	initiation := *first.last.Load()
	b.wire.hold(false)
	exchange(a, b)

	// Copies from elsewhere move nothing. Another machine's exchange shows that they have been read.
	elsewhere, c := newDetour(t, a, b).outside, newMachine(t, 3, tunnel.Config{})
	for _, copied := range [][]byte{initiation, *first.last.Load()} {
		_, _ = elsewhere.WriteToUDPAddrPort(copied, b.Peer.Endpoint)
	}
	tunneltest.Contact(c.End, b.End)
	exchange(c, b)
	if initiation[0] != device.MessageInitiationType || !b.sendsTo(first.outside) {
		t.Fatal("a copy of a datagram has moved the peer")
	}

	a.wire.divert(b.Peer.Endpoint)
	edgetest.Eventually(t, "the peer's packets have moved it", func() bool {
		a.send(b, "moved")
		status, _ := b.Status()
		return strings.Contains(status, "endpoint="+a.Peer.Endpoint.String()+"\n")
	})
}
