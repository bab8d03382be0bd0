package tunnel

import (
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Overfill ignores a peer's share, and gives WireGuard twice what its queue for that peer holds.
func (t *Tunnel) Overfill(address netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	packet, _ := newPacket(t.address, address, header.UDPProtocolNumber, 1000)
	t.enqueue(t.routes[address], slices.Repeat([][]byte{packet}, 2*peerOutboundQueue)...)
}

// StallReader stops WireGuard's reader at the end of its next buffer, until it is released.
func (t *Tunnel) StallReader() (release func()) {
	o, released := &t.engine.outbox, make(chan struct{})
	o.mu.Lock()
	defer o.mu.Unlock()
	o.next = append(o.next, func() { <-released })
	return func() { close(released) }
}

// OutboxIsStuck reports whether the reader has stalled, and a device must wait for room.
func (t *Tunnel) OutboxIsStuck() bool {
	o := &t.engine.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.next) == 0 && len(o.filling) > outboxRoom
}
