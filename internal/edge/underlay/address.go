// Package underlay chooses and judges the addresses at which machines dial each
// other, which belong to the network beneath the mesh. It changes nothing on the host.
package underlay

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// Usable returns ip if the host has it on an interface that is up, and else no
// address. For one that does not reach past the host or its link, it returns a
// better one if there is any.
func Usable(ip netip.Addr, replicas []trust.Coordinator) netip.Addr {
	if ip.IsLoopback() && OnOneHost(replicas) {
		return ip
	}
	host, known := Survey()
	if !known { // in doubt, the machine stays where it is
		return ip
	}
	if ip.IsLoopback() || ip.Is6() && ip.IsLinkLocalUnicast() {
		return cmp.Or(host.outward(), ip)
	}
	if _, up := host.Find(ip); up {
		return ip
	}
	return netip.Addr{}
}

// OnOneHost reports whether the replicas have only loopback addresses, as in the demo.
func OnOneHost(replicas []trust.Coordinator) bool {
	return !slices.ContainsFunc(replicas, func(replica trust.Coordinator) bool {
		name, _, _ := net.SplitHostPort(replica.Address)
		ip, _ := netip.ParseAddr(name)
		return name != "localhost" && !ip.IsLoopback()
	})
}

// outward returns the address of a default route, or else the host's first.
func (h Host) outward() netip.Addr {
	// No network has these two addresses, so the default routes lead to them.
	candidates := []netip.Addr{sourceFor(netip.MustParseAddr("198.51.100.1")), sourceFor(netip.MustParseAddr("3fff::1"))}
	for _, a := range h {
		candidates = append(candidates, a.ip)
	}
	for _, ip := range candidates {
		if _, up := h.Find(ip); up && ip.IsGlobalUnicast() && !trust.MeshPrefix.Contains(ip) {
			return ip
		}
	}
	return netip.Addr{}
}

// sourceFor returns the address from which the host reaches another, if it has a route. It sends nothing.
func sourceFor(to netip.Addr) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return sockets.AddrPort(conn.LocalAddr()).Addr()
}
