package tunnel

import (
	"github.com/tailscale/wireguard-go/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

func (t *Tunnel) Overlaps() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.overlap != nil
}

// OwnKeyWith returns the key with which the engine started that sends to a peer.
func (t *Tunnel) OwnKeyWith(peer Peer) trust.NodeKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers[peer.Key].engine.key
}

// ForceNextKey sends under the announced key to a peer that has not changed over.
func (t *Tunnel) ForceNextKey(peer Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peers[peer.Key].engine = t.overlap.newer
}

// Records counts the engines that know a peer's key.
func (t *Tunnel) Records(peer Peer) (n int) {
	t.control.Lock()
	defer t.control.Unlock()
	for _, e := range t.engines() {
		if e.wireguard.LookupPeer(device.NoisePublicKey(peer.Key)) != nil {
			n++
		}
	}
	return n
}

func OfferOf(claim trust.Claim) []byte { return offerOf(claim) }

func ClaimIn(message []byte) (trust.Claim, bool) {
	return offer(append(message, make([]byte, offerSize)...)[:offerSize]).claim()
}

// EchoOffer is what the host of an agent of 0.9.1 does with an offer.
func (t *Tunnel) EchoOffer(to Peer, claim trust.Claim) {
	t.route([][]byte{echo(t.address, to.Address, header.ICMPv4EchoReply, offerOf(claim))})
}
