package filter

import (
	"encoding/binary"
	"math"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/rules"
)

// hasPorts reports whether a protocol's header begins with two ports: those are TCP, UDP, DCCP, SCTP and UDP-Lite.
func hasPorts(protocol rules.Protocol) bool {
	const dccp, sctp, udpLite = 33, 132, 136
	return protocol == rules.TCP || protocol == rules.UDP || protocol == dccp || protocol == sctp || protocol == udpLite
}

// keyOf reads the first eight bytes of a packet's body, which is all that an ICMP error need quote.
func keyOf(d Direction, protocol rules.Protocol, body []byte) (key flowKey, valid bool) {
	key.protocol = protocol
	switch {
	case !hasPorts(protocol) && protocol != rules.ICMP:
	case len(body) < header.UDPMinimumSize:
		return key, false
	case protocol == rules.ICMP:
		icmp := header.ICMPv4(body)
		key.ports = [2]uint16{icmp.Ident(), icmp.Ident()}
		return key, icmp.Type() == header.ICMPv4Echo || icmp.Type() == header.ICMPv4EchoReply
	case d == Out:
		key.ports = [2]uint16{binary.BigEndian.Uint16(body), binary.BigEndian.Uint16(body[2:])}
	default:
		key.ports = [2]uint16{binary.BigEndian.Uint16(body[2:]), binary.BigEndian.Uint16(body)}
	}
	return key, true
}

func isError(icmp header.ICMPv4) bool {
	return len(icmp) >= header.ICMPv4MinimumSize &&
		(icmp.Type() == header.ICMPv4DstUnreachable || icmp.Type() == header.ICMPv4TimeExceeded || icmp.Type() == header.ICMPv4ParamProblem)
}

// Reset returns the answer to a packet that was refused, or nil unless that is a TCP segment other than a reset.
func Reset(refused []byte) []byte {
	ip := header.IPv4(refused)
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize {
		return nil
	}
	tcp := header.TCP(ip.Payload())
	sender := netip.AddrPortFrom(netip.AddrFrom4(ip.SourceAddress().As4()), tcp.SourcePort())
	receiver := netip.AddrPortFrom(netip.AddrFrom4(ip.DestinationAddress().As4()), tcp.DestinationPort())
	switch flags := tcp.Flags(); {
	case flags.Contains(header.TCPFlagRst):
		return nil
	case flags.Contains(header.TCPFlagAck):
		return Segment(receiver, sender, header.TCPFlagRst, tcp.AckNumber(), 0)
	default:
		return Segment(receiver, sender, header.TCPFlagRst|header.TCPFlagAck, 0, tcp.SequenceNumber()+1)
	}
}

// Segment returns a TCP packet without data.
func Segment(from, to netip.AddrPort, flags header.TCPFlags, number, acknowledged uint32) []byte {
	source, destination := tcpip.AddrFrom4(from.Addr().As4()), tcpip.AddrFrom4(to.Addr().As4())
	ip := make(header.IPv4, header.IPv4MinimumSize+header.TCPMinimumSize)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), TTL: 64, Protocol: uint8(header.TCPProtocolNumber), SrcAddr: source, DstAddr: destination})
	ip.SetChecksum(^ip.CalculateChecksum())
	tcp := header.TCP(ip.Payload())
	tcp.Encode(&header.TCPFields{
		SrcPort: from.Port(), DstPort: to.Port(), SeqNum: number, AckNum: acknowledged,
		DataOffset: header.TCPMinimumSize, Flags: flags, WindowSize: math.MaxUint16,
	})
	tcp.SetChecksum(^tcp.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, source, destination, header.TCPMinimumSize)))
	return ip
}
