package tunnel

import (
	"encoding/binary"
	"slices"

	"github.com/tailscale/wireguard-go/device"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/sockets"
)

// WireGuard gets no packet that the narrowest path cannot carry, so nothing
// depends on ICMP or on fragments outside the tunnel. Both ends of a TCP
// connection are told to keep below that size, and anything else is split.
const (
	maxPacket  = sockets.MaxDatagram - device.MessageTransportSize
	maxSegment = maxPacket - header.IPv4MinimumSize - header.TCPMinimumSize
)

// narrow returns what to send in place of packets, which must be IPv4.
func (t *Tunnel) narrow(packets [][]byte) [][]byte {
	fit := true
	for _, packet := range packets {
		clampSegments(packet)
		fit = fit && len(packet) <= maxPacket
	}
	if fit {
		return packets
	}
	var pieces [][]byte
	for _, packet := range packets {
		if len(packet) <= maxPacket {
			pieces = append(pieces, packet)
		} else if ip := header.IPv4(packet); ip.IsValid(len(ip)) {
			t.splits++
			pieces = appendFragments(pieces, ip, t.splits)
		}
	}
	return pieces
}

// appendFragments splits even a packet that forbids it, since the device's MTU
// promised to carry it and the peer puts it together before any program sees
// it. Such a packet has no number of its own, and takes id.
func appendFragments(pieces [][]byte, ip header.IPv4, id uint16) [][]byte {
	if ip.Flags()&header.IPv4FlagDontFragment == 0 {
		id = ip.ID()
	}
	head, rest, offset := ip[:ip.HeaderLength()], ip.Payload(), ip.FragmentOffset()
	for len(rest) > 0 {
		size, flags := len(rest), ip.Flags()&header.IPv4FlagMoreFragments
		if room := maxPacket - len(head); size > room {
			size, flags = room&^7, header.IPv4FlagMoreFragments
		}
		piece := slices.Concat(head, rest[:size])
		piece.SetTotalLength(uint16(len(piece)))
		piece.SetID(id)
		piece.SetFlagsFragmentOffset(flags, offset)
		piece.SetChecksum(0)
		piece.SetChecksum(^piece.CalculateChecksum())
		pieces, rest, offset = append(pieces, piece), rest[size:], offset+uint16(size)
	}
	return pieces
}

// clampSegments lowers the segment size that a SYN offers. Done in both
// directions, it also binds a peer that does nothing of the kind.
func clampSegments(packet []byte) {
	tcp := header.TCP(bodyOf(packet, header.TCPProtocolNumber))
	if len(tcp) < header.TCPMinimumSize || !tcp.Flags().Contains(header.TCPFlagSyn) || int(tcp.DataOffset()) > len(tcp) {
		return
	}
	offer := segmentOffer(tcp[header.TCPMinimumSize:max(header.TCPMinimumSize, tcp.DataOffset())])
	if offer == nil || binary.BigEndian.Uint16(offer) <= maxSegment {
		return
	}
	binary.BigEndian.PutUint16(offer, maxSegment)
	ip := header.IPv4(packet)
	pseudo := header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(len(tcp)))
	tcp.SetChecksum(0)
	tcp.SetChecksum(^checksum.Checksum(tcp, pseudo))
}

// segmentOffer returns the two bytes of the MSS option's value, or nil.
func segmentOffer(options []byte) []byte {
	for len(options) >= header.TCPOptionMSSLength && options[0] != header.TCPOptionEOL {
		switch kind, size := options[0], int(options[1]); {
		case kind == header.TCPOptionNOP:
			options = options[1:]
		case kind == header.TCPOptionMSS && size == header.TCPOptionMSSLength:
			return options[2:size]
		case size < 2 || size > len(options):
			return nil
		default:
			options = options[size:]
		}
	}
	return nil
}
