package circuit

import (
	"fmt"
	"net/netip"
	"testing"

	"meshlock/internal/core/trust"
)

func TestARelaysNameAddsAFewUsableAddressesFirst(t *testing.T) {
	var answers []netip.Addr
	for _, text := range []string{"0.0.0.0", "100.64.0.7", "224.0.0.1", "203.0.113.1", "203.0.113.2", "203.0.113.3", "2001:db8::1"} {
		answers = append(answers, netip.MustParseAddr(text))
	}
	ends := New(nil, Config{Recall: func(string) []netip.Addr { return answers }})
	relay := trust.Relay{Host: "hub.example", Addresses: []netip.AddrPort{netip.MustParseAddrPort("10.0.0.9:7413")}}
	if got, want := fmt.Sprint(ends.resolved(relay).Addresses), "[203.0.113.1:7413 203.0.113.2:7413 [2001:db8::1]:7413 10.0.0.9:7413]"; got != want {
		t.Errorf("it is tried at %s: want %s", got, want)
	}
}
