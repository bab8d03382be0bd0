package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestConnectionsAreProddedAgainAfterANewSessionButNotForEver(t *testing.T) {
	address, now := trust.HostAddress(2), time.Now()
	tunnel := &Tunnel{address: trust.HostAddress(1), routes: map[netip.Addr]*route{address: {added: now, heard: now.Add(time.Hour)}}}
	prods := 0
	for range 600 {
		prods += len(tunnel.pingQuiet([]netip.Addr{address}, false))
		k := tunnel.kept[address]
		k.prodded = k.prodded.Add(-keepEvery)
		tunnel.kept[address] = k
	}
	if prods != mostProds {
		t.Errorf("%d prods in ten minutes", prods)
	}
}
