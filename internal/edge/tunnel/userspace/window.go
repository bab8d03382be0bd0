package userspace

import (
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"meshlock/internal/edge/tunnel"
)

// leastWindow holds a whole segment, in the units in which the stack offers windows.
var leastWindow = uint16(tunnel.MTU>>tcp.FindWndScale(largeBuffer) + 1)

// widenWindow lets a packet offer no window that is open, and yet too small for a segment. The stack rounds its offers down,
// so one may end just short of a segment that was sent and lost. A sender with this stack then neither repeats that nor probes, for good.
func widenWindow(ip header.IPv4) {
	segment := tcpIn(ip)
	if segment == nil || segment.WindowSize() == 0 || segment.WindowSize() >= leastWindow {
		return
	}
	segment.SetChecksum(^checksum.Combine(^segment.Checksum(), leastWindow-segment.WindowSize()))
	segment.SetWindowSize(leastWindow)
}

// tcpIn returns nil unless a packet has a TCP header.
func tcpIn(ip header.IPv4) header.TCP {
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != tcp.ProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize {
		return nil
	}
	return ip.Payload()
}
