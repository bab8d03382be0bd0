package tunnel_test

import (
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
)

func TestAFullTunnelPartsWithItsIdlestPeers(t *testing.T) {
	t.Parallel()
	const most = 300
	a, b := connected(t)
	idle := make(chan netip.Addr, most)
	a.SetMaxPeers(most)
	a.SetEvents(tunnel.Events{Need: func(netip.Addr) {}, Silent: func(netip.Addr) {}, Idle: func(address netip.Addr) { idle <- address }})
	add := func(n int) netip.Addr {
		address := netip.AddrFrom4([4]byte{100, 65, byte(n >> 8), byte(n)})
		check(a.AddPeer(tunnel.Peer{Key: trust.NodeKey{9, byte(n >> 8), byte(n)}, Address: address, Endpoint: netip.AddrPortFrom(b.Peer.Endpoint.Addr(), 9)}))
		return address
	}
	first := add(1)
	for n := 2; n < most; n++ {
		add(n)
	}
	if exchange(a, b); a.Full() {
		t.Fatal("it is full too soon")
	}
	add(most)
	if got := edgetest.Next(t, idle); got != first || !a.Full() {
		t.Fatalf("it parts with %s, and is full: %v", got, a.Full())
	}
	for range 255 {
		if edgetest.Next(t, idle) == b.Peer.Address {
			t.Fatal("it parts with its oldest peer, which is busy")
		}
	}
}
