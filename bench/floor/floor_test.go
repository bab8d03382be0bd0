package main

import (
	"net"
	"net/netip"
	"testing"

	"meshlock/internal/lab/scenario"
)

// Every depot is behind NAT, so nearly every sample pays for the way into a relay's site and out again.
func TestEveryMachineHearsEveryDenialOnceAndPaysForItsRelay(t *testing.T) {
	s := &scenario.Scenario{
		Seed: 1, Duration: 1, Load: scenario.Load{Revocations: 3}, Network: &scenario.Network{RTT: []float64{40, 80}, DepotMbit: 10},
		Fleet: scenario.Fleet{Machines: 300, Depots: 3, Signers: 2, TrafficRelays: 2, NAT: scenario.NATShares{Easy: 1}},
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, address := range []string{"127.0.199.1", "127.0.199.2"} {
		go func() { _ = serve(t.Context(), listener.Addr().String(), netip.MustParseAddr(address)) }()
	}
	figures, err := conduct(t.Context(), s, listener, 2)
	if err != nil {
		t.Fatal(err)
	}
	if figures.Missing != 0 || figures.Enforced.Count != 3*302 || figures.Excess.P50 < 39 {
		t.Errorf("got %+v, want 906 samples, most of them 40 ms later than the direct path", figures)
	}
}
