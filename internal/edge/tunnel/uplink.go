package tunnel

import (
	"encoding/binary"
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
type label struct {
	to     netip.Addr
	number uint32 // in that peer's share
}

func (l label) putIn(buffer []byte) {
	copy(buffer[sockets.MaxDatagram:], l.to.AsSlice())
	binary.LittleEndian.PutUint32(buffer[sockets.MaxDatagram+net.IPv4len:], l.number)
}

func labelOf(datagram []byte) label {
	tail := datagram[sockets.MaxDatagram:cap(datagram)]
	return label{netip.AddrFrom4([4]byte(tail)), binary.LittleEndian.Uint32(tail[net.IPv4len:])}
}

func carriesPacket(datagram []byte) bool {
	return datagram[0] == device.MessageTransportType && len(datagram) > device.MessageKeepaliveSize
}

// letOut is the packet-level check on what WireGuard has encrypted for one peer, given the last of it.
// It returns the route of a current peer, whose passing the caller must release, or nil.
func (t *Tunnel) letOut(last []byte) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := labelOf(last)
	if r := t.routes[l.to]; r != nil {
		t.cameOut(r, l.number)
	}
	return t.pass(l.to)
}

// passAt returns the route of any peer that was added at an endpoint, whose passing the caller must release,
// or else whether one is being removed there. A peer behind NAT is at neither.
func (t *Tunnel) passAt(at netip.AddrPort) (r *route, removed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r = t.addedAt[at]; r != nil {
		r.passing.RLock()
	}
	return r, r == nil && len(t.leavingAt[at]) > 0
}
