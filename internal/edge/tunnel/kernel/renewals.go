package kernel

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A renewal is the host's request to a DHCP server at a mesh address, for a lease on another interface. It cannot get there.
type renewal struct {
	server netip.Addr
	at     time.Time
}

// renewalMatters is longer than a client waits between two tries, for a lease of up to a week.
const renewalMatters = 36 * time.Hour

// renewalIn returns nil for any other packet.
func renewalIn(ip header.IPv4) *renewal {
	const clientPort, serverPort, leased = 68, 67, header.UDPMinimumSize + 12
	from, to, ok := udpOf(ip)
	if !ok || from.Port() != clientPort || to.Port() != serverPort || len(ip.Payload()) < leased+4 {
		return nil
	}
	if address := ipOf(ip.Payload()[leased:][:4]); address.IsUnspecified() || address == from.Addr() || isForwarded(ip) {
		return nil
	}
	return &renewal{to.Addr(), time.Now()}
}
