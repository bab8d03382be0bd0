package kernel

import (
	"net/netip"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A tap is a server inside the device. Its packets never enter the tunnel, so no peer can reach it or answer for it.
type tap struct {
	address netip.AddrPort
	take    func(packet []byte)
	// own is the machine's mesh address, which is the only one that may ask.
	own atomic.Pointer[netip.Addr]
}

// Tap hands over the packets that the host sends to a UDP or TCP port of a mesh address, which take must copy. It returns the way back, and must come before Start.
func (d *Device) Tap(address netip.AddrPort, take func(packet []byte)) (answer func(packet []byte)) {
	d.tap.address, d.tap.take = address, take
	return func(packet []byte) { d.deliver(packet) }
}

func (t *tap) wants(ip header.IPv4) bool {
	if len(ip) < header.IPv4MinimumSize || [4]byte(ip[destination:]) != t.address.Addr().As4() || !ip.IsValid(len(ip)) {
		return false
	}
	return len(ip.Payload()) >= header.UDPMinimumSize && header.UDP(ip.Payload()).DestinationPort() == t.address.Port() // TCP has its port there too
}

func (d *Device) tapping(send func(packets [][]byte)) func(packets [][]byte) {
	if d.tap.take == nil {
		return send
	}
	return func(packets [][]byte) {
		rest := packets[:0]
		for _, packet := range packets {
			if !d.tap.wants(packet) {
				rest = append(rest, packet)
			} else if own := d.tap.own.Load(); own != nil && netip.AddrFrom4([4]byte(packet[source:])) == *own {
				d.tap.take(packet)
			}
		}
		if len(rest) > 0 {
			send(rest)
		}
	}
}
