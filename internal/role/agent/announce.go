package agent

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// announceFrom is the number of peers from which a machine prepares them for its next key.
// With fewer, new contacts are over within a few round trips, and cost less than a second WireGuard.
const announceFrom = 16

// An announcer is a Tunnel that can use two keys while a rotation reaches its peers.
type announcer interface {
	Announce(private [32]byte, claim trust.Claim, done func())
	SwitchKey(key trust.NodeKey) bool
}

// An announcement is of the newest key that the tunnel has been told to offer.
type announcement struct {
	key      trust.NodeKey
	underWay bool
}

// announced reports whether a durable key may be submitted, because the peers are prepared for it or need not be.
// A machine that has changed its address needs new contacts in any case.
func (r *rotation) announced(next *nodeKey) bool {
	a, key := r.agent, next.claim.NodeKey
	tunnel, can := a.cfg.Tunnel.(announcer)
	if can && r.announcement.key != key && a.peers.Len() >= announceFrom && next.claim.Address == a.self.credential.Address {
		r.announcement = announcement{key, true}
		tunnel.Announce(next.secret, next.claim, func() {
			a.env.Post(func() {
				if r.announcement.key == key {
					r.announcement.underWay = false
					a.settle()
				}
			})
		})
	}
	return r.announcement != announcement{key, true}
}

// PreparingPeers counts the machine's peers while a rotation waits for them to have their offers. Otherwise it is 0.
func (a *Agent) PreparingPeers() int {
	if !a.rotation.announcement.underWay {
		return 0
	}
	return a.peers.Len()
}

// keepsPeers has the tunnel switch to a key, if that was announced.
func (r *rotation) keepsPeers(key trust.NodeKey) bool {
	tunnel, can := r.agent.cfg.Tunnel.(announcer)
	return can && tunnel.SwitchKey(key)
}

// offered is called on the tunnel's goroutines.
func (a *Agent) offered(from netip.Addr, next trust.Claim) {
	a.posted(func(host roster.Host) { a.peers.Expect(host, next) })(from)
}
