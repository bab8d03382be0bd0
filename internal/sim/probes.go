package sim

import (
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func (p *process) SendProbes(to []netip.AddrPort, probe []byte) {
	for _, address := range to {
		p.SendProbe(address, probe)
	}
}

// censors shows Intercept the denials that a signer or a parent sends by datagram, as the frames that they stand for.
// So a test that counts or withholds denials misses none. It reports whether the datagram is to be dropped.
func (w *World) censors(from, to *Node, datagram []byte) (dropped bool) {
	var broadcast wire.Broadcast
	if w.Intercept == nil || codec.Decode(datagram, &broadcast) != nil || broadcast.IsShout() {
		return false
	}
	return !w.passesDenials(from, to, broadcast.Denials)
}

func (w *World) passesDenials(from, to *Node, denials []trust.Denial) bool {
	all := true
	for _, d := range denials {
		all = w.Intercept(from, to, wire.Deny(d)) && all
	}
	return all
}
