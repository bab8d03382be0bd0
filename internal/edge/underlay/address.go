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
	"meshlock/internal/edge/sockets"
)

// Usable returns ip if the host has it on an interface that is up, and else no
// address. For one that does not reach past the host or its link, it returns a
// better one if there is any.
func Usable(ip netip.Addr, replicas []trust.Coordinator) netip.Addr {
	if ip.IsLoopback() && OnOneHost(replicas) {
		return ip
	}
	host, err := Survey()
	if err != nil { // in doubt, the machine stays where it is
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

// A Host is the addresses that this host had at one moment, IPv4 first.
type Host []address

type address struct {
	ip   netip.Addr
	link int
}

// Survey lists the host's addresses.
func Survey() (Host, error) {
	assigned, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	host := make(Host, len(assigned))
	for i, a := range assigned {
		ip, _ := netip.AddrFromSlice(a.IP)
		host[i] = address{ip.Unmap(), a.LinkIndex}
	}
	return host, err
}

// Find names the interface that has an address, if any. That is not up if it
// is set down or has no carrier.
func (h Host) Find(ip netip.Addr) (device string, up bool) {
	for _, a := range h {
		if a.ip != ip {
			continue
		}
		if link, err := netlink.LinkByIndex(a.link); err == nil && !up {
			device, up = link.Attrs().Name, link.Attrs().Flags&net.FlagRunning != 0
		}
	}
	return device, up
}

// Has reports whether the host has an address for the world of the same IP
// version as another, besides its mesh address.
func (h Host) Has(like, mesh netip.Addr) bool {
	return slices.ContainsFunc(h, func(a address) bool { return a.ip.Is4() == like.Is4() && a.ip != mesh && h.worldly(a.ip) })
}

func (h Host) worldly(ip netip.Addr) bool {
	if !ip.IsGlobalUnicast() {
		return false
	}
	_, up := h.Find(ip)
	return up
}

// outward returns the address of a default route, or else the host's first.
func (h Host) outward() netip.Addr {
	// No network has these two addresses, so the default routes lead to them.
	candidates := []netip.Addr{sourceFor(netip.MustParseAddr("198.51.100.1")), sourceFor(netip.MustParseAddr("3fff::1"))}
	for _, a := range h {
		candidates = append(candidates, a.ip)
	}
	for _, ip := range candidates {
		if !trust.MeshPrefix.Contains(ip) && h.worldly(ip) {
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
