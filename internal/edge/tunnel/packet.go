package tunnel

import (
	"math"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// destination is unset for anything but an IPv4 packet.
func destination(packet []byte) netip.Addr {
	if len(packet) < header.IPv4MinimumSize || len(packet) > math.MaxUint16 || packet[0]>>4 != header.IPv4Version {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(packet[16:]))
}

// source needs a packet that has a destination.
func source(packet []byte) netip.Addr { return netip.AddrFrom4([4]byte(packet[12:])) }

// newPacket returns an IPv4 packet, and its body of size bytes to fill in.
func newPacket(from, to netip.Addr, protocol tcpip.TransportProtocolNumber, size int) (packet, body []byte) {
	ip := make(header.IPv4, header.IPv4MinimumSize+size)
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)),
		TTL:         64,
		Protocol:    uint8(protocol),
		SrcAddr:     tcpip.AddrFromSlice(from.AsSlice()),
		DstAddr:     tcpip.AddrFromSlice(to.AsSlice()),
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	return ip, ip[header.IPv4MinimumSize:]
}

// bodyOf returns nil unless packet is a whole IPv4 packet of that protocol.
func bodyOf(packet []byte, protocol tcpip.TransportProtocolNumber) []byte {
	ip := header.IPv4(packet)
	if len(ip) < header.IPv4MinimumSize || ip.TransportProtocol() != protocol ||
		!ip.IsValid(len(ip)) || ip.More() || ip.FragmentOffset() != 0 {
		return nil
	}
	return ip.Payload()
}
