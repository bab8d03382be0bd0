package sockets

import (
	"net/netip"
	"testing"
)

func throughNAT64(t *testing.T, through *NAT64) {
	SetNAT64(through)
	t.Cleanup(func() { SetNAT64(nil) })
}

// The addresses are the examples of RFC 6052.
func TestNAT64EmbedsAddressesAfterEachLengthOfPrefix(t *testing.T) {
	four := netip.MustParseAddrPort("192.0.2.33:7413")
	for text, want := range map[string]string{
		"2001:db8::/32": "2001:db8:c000:221::", "2001:db8:100::/40": "2001:db8:1c0:2:21::", "2001:db8:122::/48": "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::", "2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0", "64:ff9b::/96": "64:ff9b::c000:221",
	} {
		prefix := netip.MustParsePrefix(text)
		throughNAT64(t, &NAT64{Prefix: prefix})
		if sent := OnWire(four); sent.Addr().String() != want || Unmap(sent) != four {
			t.Errorf("%v: %v goes to %v, and comes back as %v", prefix, four, sent, Unmap(sent))
		}
		answers := []netip.Addr{wellKnown[0], netip.MustParseAddr("2001:db8::1"), OnWire(netip.AddrPortFrom(wellKnown[1], 0)).Addr()}
		if found, _ := NAT64Prefix(answers); found != prefix {
			t.Errorf("%v gave the prefix %v: want %v", answers, found, prefix)
		}
	}
}

func TestNAT64LeavesWhatTheHostReachesItself(t *testing.T) {
	throughNAT64(t, &NAT64{Prefix: netip.MustParsePrefix("64:ff9b::/96"), Native: []netip.Prefix{netip.MustParsePrefix("172.17.0.0/16")}})
	for _, text := range []string{"172.17.0.2:1", "127.0.0.1:1", "0.0.0.0:1", "[2001:db8::1]:1"} {
		if address := netip.MustParseAddrPort(text); OnWire(address) != address || Unmap(address) != address {
			t.Errorf("%v goes to %v, and comes in as %v", address, OnWire(address), Unmap(address))
		}
	}
}

func TestNoNAT64IsFoundInOtherAnswers(t *testing.T) {
	for _, text := range []string{"192.0.0.170", "::ffff:192.0.0.170", "2001:db8::1", "fe80::c000:aa", "ff02::c000:aa"} {
		if prefix, found := NAT64Prefix([]netip.Addr{netip.MustParseAddr(text)}); found {
			t.Errorf("%s gave the prefix %v", text, prefix)
		}
	}
}
