package tunnel

import (
	"net"
	"net/netip"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"meshlock/internal/edge/sockets"
)

// sendBuffer bounds what the kernel queues for the uplink, which no removal can
// take back and all other traffic waits behind. Linux doubles it, to a second's
// worth at 2 Mbit/s. WireGuard would ask for 7 MiB.
const sendBuffer = 128 << 10

// sendControl is the part of a *net.UDPConn that limits how long a send waits.
type sendControl interface {
	SetWriteBuffer(bytes int) error
	SetWriteDeadline(time.Time) error
}

// interrupt makes everything that waits for room to send give up, for as long as it is on.
func (e *engine) interrupt(on bool) {
	var deadline time.Time
	if on {
		deadline = time.Unix(1, 0)
	}
	if e.socket != nil {
		_ = e.socket.SetWriteDeadline(deadline) // it fails only if closed
	}
	e.outbox.hurry(on)
}

// A datagram does not show whom it is for, since peers roam. But WireGuard
// encrypts in place, so a label can lie in the packet's buffer, past the longest datagram.
func label(buffer []byte) []byte {
	return buffer[sockets.MaxDatagram : sockets.MaxDatagram+net.IPv4len]
}

func carriesPacket(datagram []byte) bool {
	return datagram[0] == device.MessageTransportType && len(datagram) > device.MessageKeepaliveSize
}

// letOut is the packet-level check on what WireGuard has encrypted. It returns
// the route of a current peer, whose passing the caller must release, or nil.
func (t *Tunnel) letOut(datagram []byte) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pass(netip.AddrFrom4([4]byte(label(datagram))))
}
