package sockets

import (
	"net/netip"
	"slices"
	"sync/atomic"
)

// A NAT64 is how a host without IPv4 reaches IPv4 addresses: its network translates the IPv6 addresses in which they are embedded (RFC 6052).
// The sockets embed an address on the way out, and Unmap takes it out again. So the rest of the program sees only IPv4.
type NAT64 struct {
	Prefix netip.Prefix
	// Native are the IPv4 networks to which the host has routes of its own.
	Native []netip.Prefix
}

var nat64 atomic.Pointer[NAT64]

// SetNAT64 has all of the process's sockets go through a NAT64, or with nil through none.
func SetNAT64(through *NAT64) { nat64.Store(through) }

// HasNAT64 reports whether one is set.
func HasNAT64() bool { return nat64.Load() != nil }

// OnWire returns the address to give the system for one that the program means.
func OnWire(address netip.AddrPort) netip.AddrPort {
	through, ip := nat64.Load(), address.Addr()
	if through == nil || !ip.Is4() || !ip.IsGlobalUnicast() || slices.ContainsFunc(through.Native, func(p netip.Prefix) bool { return p.Contains(ip) }) {
		return address
	}
	embedded := through.Prefix.Addr().As16()
	for i, at := range placesAfter(through.Prefix) {
		embedded[at] = ip.As4()[i]
	}
	return netip.AddrPortFrom(netip.AddrFrom16(embedded), address.Port())
}

// UnmapIP turns an IPv4 address that is mapped into IPv6, or embedded by the NAT64, back into IPv4.
func UnmapIP(ip netip.Addr) netip.Addr {
	if through := nat64.Load(); through != nil && through.Prefix.Contains(ip) {
		return embeddedIn(ip, through.Prefix)
	}
	return ip.Unmap()
}

func embeddedIn(ip netip.Addr, prefix netip.Prefix) netip.Addr {
	var four [4]byte
	for i, at := range placesAfter(prefix) {
		four[i] = ip.As16()[at]
	}
	return netip.AddrFrom4(four)
}

// placesAfter returns where the bytes of an IPv4 address stand. They follow the prefix, and skip the ninth byte.
func placesAfter(prefix netip.Prefix) (places [4]int) {
	const reserved = 8
	at := prefix.Bits() / 8
	for i := range places {
		if at == reserved {
			at++
		}
		places[i], at = at, at+1
	}
	return places
}

// NAT64Name has only the two IPv4 addresses below. So any IPv6 address that a resolver gives for it shows the network's prefix (RFC 7050).
const NAT64Name = "ipv4only.arpa."

var wellKnown = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}

// NAT64Prefix finds the prefix in the answers for NAT64Name.
func NAT64Prefix(answers []netip.Addr) (_ netip.Prefix, found bool) {
	for _, ip := range answers {
		if !ip.Is6() || ip.Is4In6() || !ip.IsGlobalUnicast() {
			continue
		}
		// The longest comes first, since the rest of an address is zero and only its prefix can hold those bytes by chance.
		for _, bits := range []int{96, 64, 56, 48, 40, 32} {
			if prefix := netip.PrefixFrom(ip, bits).Masked(); slices.Contains(wellKnown, embeddedIn(ip, prefix)) {
				return prefix, true
			}
		}
	}
	return netip.Prefix{}, false
}
