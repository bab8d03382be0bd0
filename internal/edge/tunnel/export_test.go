package tunnel

import "net/netip"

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
