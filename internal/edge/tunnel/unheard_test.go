package tunnel_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// The caller is told a port at which nothing arrives, as when that is published under another number.
func TestAMachineWhoseCallersAreNeverHeardOpensTheTunnelItselfAndSaysSo(t *testing.T) {
	t.Parallel()
	server, nobody := newMachine(t, 1, tunnel.Config{}), newMachine(t, 9, tunnel.Config{})
	server.Peer.Endpoint = nobody.Peer.Endpoint
	for n := byte(2); n <= 3; n++ {
		if server.Unreached() {
			t.Fatal("one caller's failure is blamed on the server")
		}
		caller := newMachine(t, n, tunnel.Config{})
		tunneltest.Contact(caller.End, server.End)
		caller.send(server, "hello")
		edgetest.Next(t, caller.silent)
		tunneltest.Contact(caller.End, server.End)
		server.expect("hello")
	}
	if !server.Unreached() {
		t.Error("it does not say that its port is not reached")
	}
}

// A slowPath delays what a machine sends.
type slowPath struct {
	sockets.OS
	delay time.Duration
}

type slowConn struct {
	sockets.PacketConn
	slowPath
}

func (p slowPath) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := p.OS.ListenPacket(address)
	return slowConn{socket, p}, err
}

func (c slowConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	datagram = append([]byte(nil), datagram...)
	time.AfterFunc(c.delay, func() { _, _ = c.PacketConn.WriteToUDPAddrPort(datagram, to) })
	return len(datagram), nil
}

func TestASlowPathStaysKnownAsSlowWhileItCarriesTraffic(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{250 * time.Millisecond, 2500 * time.Millisecond} { // within a round trip, and beyond it
		t.Run(every.String(), func(t *testing.T) { staysKnownAsSlow(t, every) })
	}
}

func staysKnownAsSlow(t *testing.T, sendEvery time.Duration) {
	t.Parallel()
	const roundTrip = 1500 * time.Millisecond
	a, b := newMachine(t, 1, tunnel.Config{Network: slowPath{delay: roundTrip}}), newMachine(t, 2, tunnel.Config{})
	b.Peer.RoundTrip = roundTrip
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	for began := time.Now(); time.Since(began) < 27*time.Second; time.Sleep(sendEvery) {
		if a.send(b, "one way"); time.Since(began) < 15*time.Second {
			for len(a.silent) > 0 { // the handshake's
				<-a.silent
			}
		}
	}
	if len(a.silent) > 0 {
		t.Error("the peer was called silent")
	}
}
