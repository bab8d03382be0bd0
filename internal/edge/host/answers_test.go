package host

import (
	"crypto/rand"
	"net"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
)

func TestAProbeIsAnsweredFromTheAddressThatItCalled(t *testing.T) {
	server, err := New(Config{Key: trust.GenerateKey(rand.Reader), Listen: ":0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	_ = server.Do(func() { server.AcceptProbes(server.SendProbe) })
	for last := range byte(3) {
		// A connected socket takes datagrams from no other address.
		caller, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1 + last}), server.Address().Port())))
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		_ = caller.SetDeadline(time.Now().Add(edgetest.Patience))
		_, _ = caller.Write([]byte{1})
		if _, err := caller.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}
