package servers

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/edge/sockets"
)

func TestTheDelaysOfTwoServersAddUp(t *testing.T) {
	ip := func(last byte) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, last}) }
	replica, peer := ID{home.Replica, 0}, ID{home.Replica, 1}
	near, far := ID{home.Signer, 0}, ID{home.Signer, 1}
	s := &server{spec: Spec{ID: replica, Sites: map[ID]Site{replica: {ip(2), 1}, peer: {ip(3), 10}, near: {ip(5), 100}, far: {ip(1), 1000}}}}
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for source, want := range map[netip.Addr]time.Duration{ip(3): 11, ip(5): 101, ip(1): 1001, ip(4): 1} {
		client, err := sockets.OS{}.Dial(t.Context(), source, listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if got, server := s.placeClient(conn); got != want || server != (want > 1) {
			t.Errorf("a stream from %s has the delay %v, and is a server's: %v; want %v", source, got, server, want)
		}
		client.Close()
		conn.Close()
	}
}
