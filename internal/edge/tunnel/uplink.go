package tunnel

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"github.com/tailscale/wireguard-go/device"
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

// WireGuard encrypts in place, and leaves some bytes before each datagram to its bind. A packet's label lies there.
type label struct {
	to     netip.Addr
	number uint32 // in that peer's share
}

const labelSize = device.MessageEncapsulatingTransportSize

func (l label) putIn(buffer []byte) {
	*(*[net.IPv4len]byte)(buffer) = l.to.As4()
	binary.LittleEndian.PutUint32(buffer[net.IPv4len:labelSize], l.number)
}

func labelOf(buffer []byte) label {
	return label{netip.AddrFrom4([4]byte(buffer)), binary.LittleEndian.Uint32(buffer[net.IPv4len:])}
}

func carriesPacket(datagram []byte) bool {
	return datagram[0] == device.MessageTransportType && len(datagram) > device.MessageKeepaliveSize
}

// letOut is the packet-level check on what WireGuard has encrypted for one peer, given the last packet's label.
// It returns the route of a current peer, whose passing the caller must release, or nil.
func (t *Tunnel) letOut(l label) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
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
