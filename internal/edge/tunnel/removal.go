package tunnel

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"golang.zx2c4.com/wireguard/conn"

	"meshlock/internal/core/trust"
)

// A peer is removed in two steps. The packet-level checks shut at once.
// WireGuard's teardown waits for the peer's goroutines, which may wait for a
// full socket, so it runs in the background. What WireGuard cannot take before
// then waits too: a peer with the same key or address, and a new key of our own.

// RemovePeer cuts off the peer at an address, if there is one. Once it has
// returned, no packet of that peer reaches the device or a socket. It does not
// wait for the network.
func (t *Tunnel) RemovePeer(address netip.Addr) {
	t.control.Lock()
	defer t.control.Unlock()
	t.removeAddress(address)
}

func (t *Tunnel) removeAddress(address netip.Addr) {
	maps.DeleteFunc(t.waiting, func(_ trust.NodeKey, peer Peer) bool { return peer.Address == address })
	t.mu.Lock()
	r := t.routes[address]
	present := r != nil && r.admitted
	t.mu.Unlock()
	if present {
		t.removePeer(r)
	}
}

func (t *Tunnel) removePeer(r *route) {
	t.expel(r)
	e := t.engine
	stop := e.detachPeer(r.peer.Key)
	if !r.passing.TryLock() {
		e.interrupt(true)
		r.passing.Lock()
		e.interrupt(false)
	}
	go func() {
		stop()
		if early := t.endTeardown(r); early != nil && !t.isCopy(addressOf(early.from), early.datagram) {
			e.respond(early)
		}
	}()
}

// endTeardown returns any initiation that came meanwhile.
func (t *Tunnel) endTeardown(r *route) *earlyInitiation {
	t.control.Lock()
	defer t.control.Unlock()
	if t.closed {
		return nil
	}
	t.engine.removePeer(r.peer.Key)
	others := slices.DeleteFunc(slices.Clone(t.leaving), func(other *route) bool { return other == r })
	if err := t.resume(others); err != nil {
		t.config.Log.Warn("cannot set up WireGuard", "error", err) // the next packet asks for a new contact
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leaving = slices.DeleteFunc(t.leaving, func(other *route) bool { return other == r })
	if t.isUnused() {
		t.stopEngineSoon()
	}
	return r.early
}

// resume gives WireGuard whatever need not wait for the peers that are leaving.
func (t *Tunnel) resume(leaving []*route) (err error) {
	if t.rekey {
		if len(leaving) > 0 {
			return nil
		}
		if err := t.engine.setKey(t.private); err != nil {
			return err
		}
		t.rekey = false
	}
	for key, peer := range t.waiting {
		if !slices.ContainsFunc(leaving, func(r *route) bool { return r.peer.Key == key || r.address == peer.Address }) {
			delete(t.waiting, key)
			err = errors.Join(err, t.install(peer))
		}
	}
	return err
}

func (t *Tunnel) isUnused() bool { return len(t.peers) == 0 && len(t.leaving) == 0 }

// An earlyInitiation is the start of a handshake that came during a teardown.
type earlyInitiation struct {
	datagram []byte
	from     conn.Endpoint
}

// keepEarly keeps an initiation that a removed peer's successor should answer,
// and reports whether it did. The removed peer would answer with a doomed session.
func (t *Tunnel) keepEarly(from conn.Endpoint, datagram []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.leaving, func(r *route) bool { return r.peer.Endpoint == addressOf(from) })
	if i >= 0 {
		t.leaving[i].early = &earlyInitiation{slices.Clone(datagram), from}
	}
	return i >= 0
}
