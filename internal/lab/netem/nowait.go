package netem

import (
	"net/netip"
	"syscall"
	"time"

	"meshlock/internal/edge/sockets"
)

// These pass on the calls that never wait. A frozen machine takes none.

func (c countedConn) TryWrite(p []byte) int    { return sockets.TryWrite(c.Conn, p) }
func (c translatedConn) TryWrite(p []byte) int { return sockets.TryWrite(c.Conn, p) }
func (c *acceptedConn) TryWrite(p []byte) int  { return sockets.TryWrite(c.sorted(), p) }

func (l *Life) runsNow() bool { return !l.machine.Frozen() && !l.isOff.Load() }

func (c *mortalConn) TryWrite(p []byte) int {
	if !c.life.runsNow() {
		return 0
	}
	return sockets.TryWrite(c.Conn, p)
}

func (c mortalPackets) TrySend(packet []byte, to []netip.AddrPort) int {
	if !c.life.runsNow() {
		return 0
	}
	return sockets.TrySend(c.PacketConn, packet, to)
}

// TrySend batches the datagrams that stay in the depot. Those that find the socket full are lost.
func (c *packetConn) TrySend(packet []byte, to []netip.AddrPort) int {
	near, now := make([]netip.AddrPort, 0, len(to)), time.Now()
	for _, address := range to {
		address = sockets.Unmap(address)
		data, actual, passes := c.translatesOut(packet, address, now)
		if passes && c.network.crosses(actual) {
			_ = c.sendFar(data, len(packet), address, actual, now) // a datagram may be lost
		} else if passes {
			near = append(near, actual)
		}
	}
	sockets.TrySend(c.UDPConn, packet, near)
	return len(to)
}

func (c mortalPackets) TryReceive(packet []byte) (int, netip.AddrPort, bool) {
	if !c.life.runsNow() {
		return 0, netip.AddrPort{}, false
	}
	return sockets.TryReceive(c.PacketConn, packet)
}

func (c *packetConn) TryReceive(packet []byte) (int, netip.AddrPort, bool) {
	n, from, err := c.receive(packet, func(buffer []byte) (int, netip.AddrPort, error) {
		n, from, ok := sockets.TryReceive(c.UDPConn, buffer)
		if !ok {
			return 0, from, syscall.EAGAIN
		}
		return n, from, nil
	})
	return n, from, err == nil
}
