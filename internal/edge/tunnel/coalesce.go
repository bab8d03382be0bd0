package tunnel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// One goroutine writes all of a peer's packets to the TUN device, so its speed is that of a stream. wireguard-go joins TCP
// segments for the kernel by checking and copying every byte. Here only the headers are read, and the kernel gathers the payloads.
// Their checksums are not verified, since WireGuard has authenticated every byte.

// Offsets in an IPv4 packet that has no IP options.
const tcpAt, tcpOptionsAt = header.IPv4MinimumSize, header.IPv4MinimumSize + header.TCPMinimumSize

// dataSegment returns nil unless a packet is a whole TCP segment that only carries data, and may not be fragmented.
func dataSegment(ip header.IPv4) header.TCP {
	const withoutOptions = 4<<4 | header.IPv4MinimumSize/4
	if len(ip) <= tcpOptionsAt || ip[0] != withoutOptions || int(ip.TotalLength()) != len(ip) ||
		ip.TransportProtocol() != header.TCPProtocolNumber || ip.Flags() != header.IPv4FlagDontFragment || ip.FragmentOffset() != 0 {
		return nil
	}
	tcp := header.TCP(ip[tcpAt:])
	if size := int(tcp.DataOffset()); size < header.TCPMinimumSize || size >= len(tcp) || tcp.Flags()&^header.TCPFlagPsh != header.TCPFlagAck {
		return nil
	}
	return tcp
}

// joinable returns how many packets, from the first, the kernel could have cut from one large segment. It is at least one.
func joinable(buffers [][]byte, offset int) int {
	first := buffers[0][offset:]
	last := dataSegment(first)
	if last == nil {
		return 1
	}
	headers, total := tcpAt+int(last.DataOffset()), len(first)
	size := len(first) - headers
	for n := 1; n < len(buffers); n++ {
		packet := buffers[n][offset:]
		next := dataSegment(packet)
		total += len(packet) - headers
		fits := next != nil && len(packet) > headers && len(packet) <= len(first) && total <= math.MaxUint16
		if !fits || len(last.Payload()) != size || last.Flags() != header.TCPFlagAck ||
			next.SequenceNumber() != last.SequenceNumber()+uint32(size) || !sameHeaders(first[:headers], packet[:headers]) {
			return n
		}
		last = next
	}
	return len(buffers)
}

// sameHeaders leaves out the lengths, checksums, IP and sequence numbers, and TCP's flags and urgent pointer.
func sameHeaders(a, b header.IPv4) bool {
	const serviceAt, addressesAt, portsEnd = 1, 12, tcpAt + 4
	x, y := header.TCP(a[tcpAt:]), header.TCP(b[tcpAt:])
	return a[serviceAt] == b[serviceAt] && a.TTL() == b.TTL() && bytes.Equal(a[addressesAt:portsEnd], b[addressesAt:portsEnd]) &&
		x.AckNumber() == y.AckNumber() && x[header.TCPDataOffset] == y[header.TCPDataOffset] && x.WindowSize() == y.WindowSize() && bytes.Equal(a[tcpOptionsAt:], b[tcpOptionsAt:])
}

// joinSegments returns the parts of one write for packets that are joinable: a virtio_net_hdr, the IP and TCP headers, and the payloads.
func joinSegments(buffers [][]byte, offset int) [][]byte {
	first := buffers[0][offset:]
	headers := tcpAt + int(header.TCP(first[tcpAt:]).DataOffset())
	offload := []byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4}
	for _, field := range []int{headers, len(first) - headers, tcpAt, header.TCPChecksumOffset} {
		offload = binary.NativeEndian.AppendUint16(offload, uint16(field))
	}
	ip, total := header.IPv4(bytes.Clone(first[:headers])), headers
	parts := append(make([][]byte, 0, 2+len(buffers)), offload, ip)
	for _, buffer := range buffers {
		parts, total = append(parts, buffer[offset+headers:]), total+len(buffer)-offset-headers
	}
	ip.SetTotalLength(uint16(total))
	ip.SetChecksum(0)
	ip.SetChecksum(^ip.CalculateChecksum())
	tcp := header.TCP(ip[tcpAt:])
	tcp.SetFlags(uint8(header.TCP(buffers[len(buffers)-1][offset+tcpAt:]).Flags()))
	tcp.SetChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(total-tcpAt)))
	return parts
}

func writeParts(device syscall.RawConn, parts [][]byte) (written int, err error) {
	closed := device.Write(func(fd uintptr) bool {
		written, err = unix.Writev(int(fd), parts)
		return !errors.Is(err, unix.EAGAIN)
	})
	return max(written, 0), cmp.Or(closed, err)
}
