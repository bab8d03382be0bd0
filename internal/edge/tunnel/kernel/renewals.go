package kernel

import (
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A renewal is the host's request to a DHCP server at a mesh address, for a lease on another interface. It cannot get there.
type renewal struct {
	server netip.Addr
	at     time.Time
}

// renewalMatters is longer than a client waits between two tries, for a lease of up to a week.
const renewalMatters = 36 * time.Hour

// notingRenewals passes on every packet.
func (d *Device) notingRenewals(send func(packets [][]byte)) func(packets [][]byte) {
	return func(packets [][]byte) {
		if asked := renewalIn(packets[0]); asked != nil {
			d.renewal.Store(asked)
		}
		send(packets)
	}
}

// renewalIn returns nil for any other packet.
func renewalIn(ip header.IPv4) *renewal {
	const leased = header.UDPMinimumSize + 12
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.UDPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < leased+4 {
		return nil
	}
	if udp := header.UDP(ip.Payload()); udp.SourcePort() != dhcpClientPort || udp.DestinationPort() != dhcpServerPort {
		return nil
	}
	if address := ipOf(ip.Payload()[leased:][:4]); address.IsUnspecified() || address == ipOf(ip.SourceAddressSlice()) || !isHeld(address) {
		return nil
	}
	return &renewal{ipOf(ip.DestinationAddressSlice()), time.Now()}
}

// isHeld reports whether an address is the host's, and not a guest's.
func isHeld(address netip.Addr) bool {
	routes, _ := netlink.RouteGet(address.AsSlice()) // none if it is unreachable
	return len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL
}
