package netem

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/lab/scenario"
)

func TestWhatASignerSendsToAMachinePaysForBothSites(t *testing.T) {
	const depotDelay, farDelay = 10 * time.Millisecond, 300 * time.Millisecond
	near, far := SignerAddress(0), SignerAddress(1)
	site := NewSite(Config{
		Depots: 1, Network: &scenario.Network{RTT: []float64{20, 20}}, SignerDelays: map[netip.Addr]time.Duration{far: farDelay},
		DepotOf: func(a netip.AddrPort) int { return -int(a.Addr().As4()[1]) },
	})
	conn := dial(t, sockets.OS{}, far, serve(t, site.Network(0), inDepot0, ""))
	began := time.Now()
	must(conn.Write([]byte("x")))
	expect(t, conn, "x")
	if took := time.Since(began); took < 2*(depotDelay+farDelay) {
		t.Errorf("a round trip on a stream took %v", took)
	}

	machine := must(site.Network(0).ListenPacket(netip.AddrPortFrom(inDepot0, 0)))
	defer machine.Close()
	began = time.Now()
	for _, signer := range []netip.Addr{far, near} {
		socket := must(sockets.OS{}.ListenPacket(netip.AddrPortFrom(signer, 0)))
		defer socket.Close()
		must(socket.WriteToUDPAddrPort([]byte("x"), sockets.AddrPort(machine.LocalAddr())))
	}
	for _, signer := range []netip.Addr{near, far} {
		_, from, err := machine.ReadFromUDPAddrPort(make([]byte, 8))
		least := depotDelay + site.config.SignerDelays[signer]
		if took := time.Since(began); err != nil || from.Addr() != signer || took < least {
			t.Errorf("after %v came a datagram from %v, and %v: want one from %v, after %v", took, from, err, signer, least)
		}
	}
}
