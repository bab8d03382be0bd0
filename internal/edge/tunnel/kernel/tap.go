package kernel

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A tap is a server inside the device. Its packets never enter the tunnel, so no peer can reach it or answer for it.
type tap struct {
	addresses atomic.Pointer[tapped]
	take      func(packet []byte)
	// own is the machine's mesh address, which is the only one that may ask at a private address.
	own atomic.Pointer[netip.Addr]
}

type tapped struct{ private, open []netip.Addr }

// Tap hands over the packets that the host sends to the DNS port of some mesh addresses, which take must copy. It returns the way back.
// It must come before Start, and so must a first TapAt.
func (d *Device) Tap(take func(packet []byte)) (answer func(packet []byte)) {
	d.tap.take = take
	return func(packet []byte) { // past the record, which would take it for a peer's
		_, _ = d.current().Write([][]byte{append(make([]byte, headroom), packet...)}, headroom) // the client asks again
	}
}

// TapAt replaces those addresses. The open ones also take what the host forwards without masquerading it.
func (d *Device) TapAt(private, open []netip.Addr) { d.tap.addresses.Store(&tapped{private, open}) }

func (t *tapped) wants(ip header.IPv4) bool {
	if len(ip) < header.IPv4MinimumSize || !isForAny(ip, t.private) && !isForAny(ip, t.open) || !ip.IsValid(len(ip)) {
		return false
	}
	return ip.FragmentOffset() == 0 && len(ip.Payload()) >= header.UDPMinimumSize && header.UDP(ip.Payload()).DestinationPort() == dnsPort // TCP has its port there too
}

func isForAny(packet []byte, addresses []netip.Addr) bool {
	return slices.Contains(addresses, netip.AddrFrom4([4]byte(packet[destination:])))
}

func (d *Device) tapping(send func(packets [][]byte)) func(packets [][]byte) {
	if d.tap.take == nil {
		return send
	}
	return func(packets [][]byte) {
		rest, at := packets[:0], d.tap.addresses.Load()
		for _, packet := range packets {
			if !at.wants(packet) {
				rest = append(rest, packet)
			} else if own := d.tap.own.Load(); own != nil && netip.AddrFrom4([4]byte(packet[source:])) == *own || isForAny(packet, at.open) {
				d.tap.take(packet)
			}
		}
		if len(rest) > 0 {
			send(rest)
		}
	}
}
