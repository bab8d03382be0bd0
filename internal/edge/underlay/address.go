// Package underlay judges the addresses at which machines dial each other,
// which belong to the network beneath the mesh. It only reads the host's settings.
package underlay

import (
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// Usable returns ip if the host has it on an interface that is up, and else no
// address. For a loopback address it returns a better one, if there is any.
func Usable(ip netip.Addr, replicas []trust.Coordinator) netip.Addr {
	if ip.IsLoopback() && onOneHost(replicas) {
		return ip
	}
	held, err := addresses()
	switch {
	case err != nil: // in doubt, the machine stays where it is
		return ip
	case ip.IsLoopback():
		return outward(held, ip)
	case slices.ContainsFunc(held, func(a address) bool { return a.ip == ip && a.up }):
		return ip
	}
	return netip.Addr{}
}

// onOneHost reports whether only this host can reach the replicas, as in the demo.
func onOneHost(replicas []trust.Coordinator) bool {
	return !slices.ContainsFunc(replicas, func(replica trust.Coordinator) bool {
		name, _, _ := net.SplitHostPort(replica.Address)
		ip, _ := netip.ParseAddr(name)
		return name != "localhost" && !ip.IsLoopback()
	})
}

// elsewhere holds addresses that no network has, so the default routes lead to them.
var elsewhere = []netip.Addr{netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("3fff::1")}

// outward returns the address of the default route, or else the host's first, or else fallback.
func outward(held []address, fallback netip.Addr) netip.Addr {
	held = slices.DeleteFunc(held, func(a address) bool { return !a.up || !dialable(a.ip) })
	for _, far := range elsewhere {
		if ip := sourceFor(far); slices.ContainsFunc(held, func(a address) bool { return a.ip == ip }) {
			return ip
		}
	}
	if len(held) > 0 {
		return held[0].ip
	}
	return fallback
}

func dialable(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !trust.MeshPrefix.Contains(ip) }

// sourceFor returns the address from which the host reaches another, if it has a route. It sends nothing.
func sourceFor(to netip.Addr) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return sockets.AddrPort(conn.LocalAddr()).Addr()
}

// An address is one of the host's own.
type address struct {
	ip     netip.Addr
	device string
	// up is false for an interface that is set down, or has no carrier.
	up bool
}

// addresses lists IPv4 first.
func addresses() ([]address, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	assigned, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	var held []address
	for _, a := range assigned {
		if i := slices.IndexFunc(devices, func(d net.Interface) bool { return d.Index == a.LinkIndex }); i >= 0 {
			ip, _ := netip.AddrFromSlice(a.IP)
			held = append(held, address{ip.Unmap(), devices[i].Name, devices[i].Flags&net.FlagRunning != 0})
		}
	}
	return held, err
}
