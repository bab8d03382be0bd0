package tunnel

import (
	"bytes"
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

// multipathOption is the kind of all the options of Multipath TCP.
const multipathOption = 30

// clampSegments lowers the segment size that a SYN offers. It also blanks an offer of Multipath TCP, whose connection would go on
// outside the tunnel, and outlive the peer's revocation. Done in both directions, it also binds a peer that does nothing of the kind.
func clampSegments(packet []byte) {
	tcp := header.TCP(bodyOf(packet, header.TCPProtocolNumber))
	if len(tcp) < header.TCPMinimumSize || !tcp.Flags().Contains(header.TCPFlagSyn) || int(tcp.DataOffset()) > len(tcp) {
		return
	}
	if !clampOptions(tcp[header.TCPMinimumSize:max(header.TCPMinimumSize, tcp.DataOffset())]) {
		return
	}
	ip := header.IPv4(packet)
	pseudo := header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(len(tcp)))
	tcp.SetChecksum(0)
	tcp.SetChecksum(^checksum.Checksum(tcp, pseudo))
}

func clampOptions(options []byte) (changed bool) {
	for len(options) > 1 && options[0] != header.TCPOptionEOL {
		kind, size := options[0], int(options[1])
		switch {
		case kind == header.TCPOptionNOP:
			size = 1
		case size < 2 || size > len(options):
			return changed
		case kind == header.TCPOptionMSS && size == header.TCPOptionMSSLength && binary.BigEndian.Uint16(options[2:]) > maxSegment:
			binary.BigEndian.PutUint16(options[2:], maxSegment)
			changed = true
		case kind == multipathOption:
			copy(options, bytes.Repeat([]byte{header.TCPOptionNOP}, size))
			changed = true
		}
		options = options[size:]
	}
	return changed
}
