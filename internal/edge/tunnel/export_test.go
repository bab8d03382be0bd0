package tunnel

import (
	"net"
	"net/netip"
	"time"

	"github.com/tailscale/wireguard-go/device"
)

var EchoRequest = echoRequest

func (t *Tunnel) Running() bool {
	t.control.Lock()
	defer t.control.Unlock()
	return t.engine != nil
}

func (t *Tunnel) Holding() (routes, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.routes), t.heldBytes
}

// Inject offers a packet both as WireGuard and as the device would.
func (t *Tunnel) Inject(packet []byte) {
	_, _ = t.engine.Write([][]byte{packet}, 0)
	t.route([][]byte{packet})
}

// SawSent shows the Tunnel a datagram as if WireGuard had sent it.
func (t *Tunnel) SawSent(to netip.AddrPort, datagram []byte) { t.sentOpening(to, datagram) }

var Narrow = new(Tunnel).narrow

func (t *Tunnel) Leaving() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.leavingAt)
}

// Backlogged reports whether some peer has its whole share of WireGuard's queues.
func (t *Tunnel) Backlogged() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.peers {
		if r.share.queued() >= maxQueued {
			return true
		}
	}
	return false
}

// Suspend makes it seem that the machine has been suspended.
func (t *Tunnel) Suspend(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beganByWall = t.beganByWall.Add(-d)
}

type Joiner struct{ joiner }

func (j *Joiner) Add(piece []byte) []byte { return j.add(piece, 0, time.Time{}) }

func (t *Tunnel) SendKeepalive(to Peer) {
	t.engine.wireguard.LookupPeer(device.NoisePublicKey(to.Key)).SendKeepalive()
}

func (t *Tunnel) Sockets() []*net.UDPConn { return []*net.UDPConn{t.engine.socket.(*net.UDPConn)} }

func (t *Tunnel) HasEarlyInitiation() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, leaving := range t.leavingAt {
		return leaving[0].early != nil
	}
	return false
}

// Expel is a removal whose teardown in the background has yet to begin.
func (t *Tunnel) Expel(address netip.Addr) {
	t.mu.Lock()
	r := t.routes[address]
	t.mu.Unlock()
	t.expel(r)
}

func (t *Tunnel) SetMaxPeers(n int) {
	t.control.Lock()
	defer t.control.Unlock()
	t.maxPeers = n
}

func (t *Tunnel) AwaitsAnswer(from netip.Addr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.routes[from].asked.IsZero()
}
