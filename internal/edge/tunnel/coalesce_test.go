package tunnel

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// streamOf returns the segments of one stream, with payloads of some sizes and no checksums.
func streamOf(sizes ...int) (packets [][]byte) {
	number := uint32(1<<32 - 150) // which soon wraps
	for i, size := range sizes {
		ip := append(make(header.IPv4, tcpOptionsAt+12), bytes.Repeat([]byte{byte(i)}, size)...)
		ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), Flags: header.IPv4FlagDontFragment, TTL: 64, Protocol: uint8(header.TCPProtocolNumber)})
		header.TCP(ip[tcpAt:]).Encode(&header.TCPFields{SrcPort: 1, DstPort: 2, SeqNum: number, DataOffset: 32, Flags: header.TCPFlagAck})
		packets, number = append(packets, ip), number+uint32(size)
	}
	return packets
}

func TestARunOfSegmentsEndsAtAShortOneALongOneOrTheLargestPacket(t *testing.T) {
	for want, sizes := range map[int][]int{1: {100, 101}, 2: {100, 100, 0}, 3: {100, 100, 99, 100}, 57: slices.Repeat([]int{1148}, 128)} {
		if got := joinable(streamOf(sizes...), 0); got != want {
			t.Errorf("%d of %v are joined, want %d", got, sizes, want)
		}
	}
}

// withoutNoise clears the fields that joining need not keep.
func withoutNoise(packet []byte) []byte {
	ip := header.IPv4(bytes.Clone(packet))
	ip.SetID(0)
	ip.SetChecksum(0)
	header.TCP(ip[tcpAt:]).SetChecksum(0)
	header.TCP(ip[tcpAt:]).SetUrgentPointer(0)
	return ip
}

func FuzzCuttingAJoinedSegmentGivesItsPacketsBack(f *testing.F) {
	for at := range uint8(tcpOptionsAt + 13) {
		for which := range uint8(3) {
			f.Add(which, at, uint8(1), uint8(255))
			f.Add(which, at, uint8(header.TCPFlagPsh), at)
			f.Add(which, at, uint8(0x48), uint8(255))
		}
	}
	f.Fuzz(func(t *testing.T, which, at, flip, length uint8) {
		packets := streamOf(100, 100, 100)
		odd := packets[which%3]
		odd[int(at)%len(odd)] ^= flip
		packets[which%3] = odd[:min(int(length), len(odd))]
		run := packets[:joinable(packets, 0)]
		if len(run) == 1 {
			return
		}
		parts := joinSegments(run, 0)
		whole := header.IPv4(slices.Concat(parts[1:]...))
		headers, size := int(binary.NativeEndian.Uint16(parts[0][2:])), int(binary.NativeEndian.Uint16(parts[0][4:]))
		payloads := slices.Collect(slices.Chunk(whole[headers:], size))
		if !whole.IsChecksumValid() || int(whole.TotalLength()) != len(whole) || len(payloads) != len(run) {
			t.Fatalf("%d packets became %x", len(run), whole)
		}
		for i, payload := range payloads {
			ip := slices.Concat(whole[:headers], payload)
			ip.SetTotalLength(uint16(len(ip)))
			tcp := header.TCP(ip[tcpAt:])
			tcp.SetSequenceNumber(tcp.SequenceNumber() + uint32(i*size))
			if i < len(run)-1 {
				tcp.SetFlags(uint8(tcp.Flags() &^ header.TCPFlagPsh))
			}
			if !bytes.Equal(withoutNoise(ip), withoutNoise(run[i])) {
				t.Errorf("%x became %x", run[i], ip)
			}
		}
	})
}
