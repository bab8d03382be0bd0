package underlay

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// LAN names the local network from which the host's default route leaves, by its subnet and its router's hardware address.
// So two networks with one private range have different names. The name is zero if the host shares no network with a router, as on a point-to-point link.
// It is not known until the host has heard from the router. LAN sends nothing, and may wait for a lock in the kernel.
func LAN() (name [8]byte, known bool) {
	for _, beyond := range []netip.Addr{nowhere4, nowhere6} {
		if routes, err := netlink.RouteGet(beyond.AsSlice()); err == nil && len(routes) > 0 {
			return lanOf(routes[0])
		}
	}
	return name, true
}

func lanOf(route netlink.Route) (name [8]byte, known bool) {
	assigned, _ := netlink.AddrList(nil, netlink.FAMILY_ALL) // a list that a change has interrupted may still have the address
	own := slices.IndexFunc(assigned, func(a netlink.Addr) bool { return a.IP.Equal(route.Src) })
	if own < 0 {
		return name, false
	}
	subnet := sharedSubnet(*assigned[own].IPNet)
	if route.Gw == nil || subnet == nil {
		return name, true
	}
	neighbours, _ := netlink.NeighList(route.LinkIndex, netlink.FAMILY_ALL) // after an error the router is not among them
	router := slices.IndexFunc(neighbours, func(n netlink.Neigh) bool { return n.IP.Equal(route.Gw) && len(n.HardwareAddr) > 0 })
	if router < 0 {
		return name, false
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%s via %s", subnet, neighbours[router].HardwareAddr))
	return [8]byte(sum[:]), true
}

// sharedSubnet returns the subnet of an address, or nil if that has room only for the host and its router.
func sharedSubnet(own net.IPNet) *net.IPNet {
	if own.IP.To4() == nil {
		own.Mask = net.CIDRMask(64, 128) // DHCPv6 assigns single addresses
	}
	if ones, bits := own.Mask.Size(); bits-ones <= 2 {
		return nil
	}
	return &net.IPNet{IP: own.IP.Mask(own.Mask), Mask: own.Mask}
}
