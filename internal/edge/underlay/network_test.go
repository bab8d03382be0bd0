package underlay

import (
	"net/netip"
	"strings"
	"testing"
)

func TestIPv4IsPreferredUnlessItLiesBehindNAT(t *testing.T) {
	for _, c := range []struct{ name, found, source, want string }{
		{"one private network", "2001:db8::1 10.0.0.1", "10.1.0.2", "10.0.0.1"},
		{"both public", "2001:db8::1 ::ffff:192.0.2.1", "198.51.100.2", "192.0.2.1"},
		{"NAT", "2001:db8::1 192.0.2.1", "192.168.1.2", ""},
		{"a carrier's NAT", "2001:db8::1 192.0.2.1", "100.90.0.2", ""},
		{"no route", "2001:db8::1 10.0.0.1", "", ""},
		{"only IPv4", "10.0.0.1 10.0.0.2", "10.1.0.2", ""},
		{"only IPv6", "2001:db8::1", "10.1.0.2", ""},
	} {
		var found []netip.Addr
		for text := range strings.FieldsSeq(c.found) {
			found = append(found, netip.MustParseAddr(text))
		}
		source, _ := netip.ParseAddr(c.source)
		want, _ := netip.ParseAddr(c.want)
		if got := preferred(found, func(netip.Addr) netip.Addr { return source }); got != want {
			t.Errorf("%s: %v is preferred, not %v", c.name, got, want)
		}
	}
}
