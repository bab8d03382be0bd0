// Package underlay chooses and judges the addresses at which machines dial each
// other, which belong to the network beneath the mesh. It changes nothing on the host.
package underlay

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"meshlock/internal/core/trust"
)

// Usable returns ip if the host has it on an interface that is up, and else no
// address. For one that does not reach past the host or its link, it returns a
// better one if there is any. For an unspecified one it returns the address
// of that IP version from which the host would reach a replica.
func Usable(ip netip.Addr, replicas []trust.Coordinator) netip.Addr {
	if ip.IsLoopback() && OnOneHost(replicas) {
		return ip
	}
	host, known := Survey()
	if !known { // in doubt, the machine stays where it is
		return ip
	}
	if ip.IsUnspecified() {
		return host.toward(replicas, ip.Is4())
	}
	if ip.IsLoopback() || ip.Is6() && ip.IsLinkLocalUnicast() {
		return cmp.Or(host.outward(), ip)
	}
	if _, up := host.Find(ip); up && !host.superseded(ip) {
		return ip
	}
	return netip.Addr{}
}

// Has reports whether the host has ip on an interface that is up. A deprecated address counts, since its connections go on.
func Has(ip netip.Addr) bool {
	host, _ := Survey()
	_, up := host.Find(ip)
	return up
}

// toward goes by the default route if the replicas have names.
func (h Host) toward(replicas []trust.Coordinator, four bool) netip.Addr {
	to := nowhere6
	if four {
		to = nowhere4
	}
	for _, replica := range replicas {
		if at, err := netip.ParseAddrPort(replica.Address); err == nil && at.Addr().Is4() == four {
			to = at.Addr()
			break
		}
	}
	ip, link := routeTo(to)
	if h.isOutward(ip) || !trust.MeshPrefix.Contains(to) && h.isOn(link, ip) {
		return ip
	}
	return netip.Addr{}
}

// isOn tells a carrier's lease in the mesh's range from the mesh address, which a route borrows if its own link has none.
func (h Host) isOn(link int, ip netip.Addr) bool {
	return trust.MeshPrefix.Contains(ip) && slices.ContainsFunc(h, func(a address) bool { return a.ip == ip && a.link == link && a.up })
}

// No network has these two addresses, so the default routes lead to them.
var nowhere4, nowhere6 = netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("3fff::1")

func (h Host) isOutward(ip netip.Addr) bool {
	_, up := h.Find(ip)
	return up && ip.IsGlobalUnicast() && !trust.MeshPrefix.Contains(ip)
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
	candidates := []netip.Addr{sourceFor(nowhere4), sourceFor(nowhere6)}
	for _, a := range h {
		candidates = append(candidates, a.ip)
	}
	for _, ip := range candidates {
		if h.isOutward(ip) {
			return ip
		}
	}
	return netip.Addr{}
}

// sourceFor returns the address from which the host reaches another, if it has a route. It names no port,
// so a route that balances connections over several uplinks gives the same answer each time.
func sourceFor(to netip.Addr) netip.Addr {
	ip, _ := routeTo(to)
	return ip
}

func routeTo(to netip.Addr) (source netip.Addr, link int) {
	routes, err := netlink.RouteGet(to.AsSlice())
	if err != nil || len(routes) == 0 {
		return netip.Addr{}, 0
	}
	ip, _ := netip.AddrFromSlice(routes[0].Src)
	return ip.Unmap(), routes[0].LinkIndex
}
