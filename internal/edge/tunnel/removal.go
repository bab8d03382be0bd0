package tunnel

import (
	"errors"
	"maps"
	"net/netip"
	"runtime"
	"slices"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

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
	t.dropStandby(t.standby.byAddress[address])
	t.removeAddress(address)
}

func (t *Tunnel) removeAddress(address netip.Addr) {
	t.waiting.remove(t.waiting.byAddress[address])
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
	t.tearDown(r)
}

// tearDown takes a route that passes no new packet out of WireGuard.
func (t *Tunnel) tearDown(r *route) {
	t.leaving.add(r.peer)
	e, engines := t.engine, t.engines()
	var stops []func()
	for _, e := range engines {
		stops = append(stops, e.detachPeer(r.peer.Key))
	}
	if !r.passing.TryLock() {
		for _, e := range engines {
			e.interrupt(true)
			defer e.interrupt(false)
		}
		r.passing.Lock()
	}
	go func() {
		for _, stop := range stops {
			stop()
		}
		t.endWait(e, r, false)
	}()
}

// prepare makes WireGuard's record of a waiting peer in the background. The peer waits for that as for a teardown.
func (t *Tunnel) prepare(peer Peer) {
	e, r := t.engine, &route{peer: peer}
	t.leaving.add(peer)
	t.mu.Lock()
	t.leavingAt[peer.Endpoint] = append(t.leavingAt[peer.Endpoint], r)
	t.mu.Unlock()
	t.records.add(func() {
		e.preparePeer(peer.Key)
		t.endWait(e, r, true)
		runtime.Gosched()
	})
}

// endWait follows a teardown or a preparation, and answers any initiation that came meanwhile.
func (t *Tunnel) endWait(e *engine, r *route, prepared bool) {
	if early := t.settle(r, prepared); early != nil && !t.takeInitiation(early.from, early.datagram) {
		t.respondSoon(e, early)
	}
}

func (t *Tunnel) settle(r *route, prepared bool) (early *initiation) {
	t.control.Lock()
	defer t.control.Unlock()
	if t.closed {
		return nil
	}
	if !prepared || t.rekey || t.waiting.byKey[r.peer.Key] != r.peer {
		for _, e := range t.engines() {
			e.removePeer(r.peer.Key)
		}
	}
	t.leaving.remove(r.peer)
	if err := t.resume(r.peer); err != nil {
		t.config.Log.Warn("cannot set up WireGuard", "error", err) // the next packet asks for a new contact
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	at := r.peer.Endpoint
	if t.leavingAt[at] = slices.DeleteFunc(t.leavingAt[at], func(other *route) bool { return other == r }); len(t.leavingAt[at]) == 0 {
		delete(t.leavingAt, at)
	}
	if t.isUnused() {
		t.stopEngineSoon()
	}
	return r.early
}

// resume gives WireGuard whatever need wait no longer, now that a peer has been added or has left.
func (t *Tunnel) resume(changed Peer) (err error) {
	candidates := []Peer{t.waiting.byKey[changed.Key], t.waiting.byAddress[changed.Address]}
	if t.rekey {
		if len(t.leaving.byKey) > 0 {
			return nil
		}
		if err := t.engine.setKey(t.private); err != nil {
			return err
		}
		t.rekey, candidates = false, slices.Collect(maps.Values(t.waiting.byKey))
	}
	for _, peer := range candidates {
		if t.waiting.clashes(peer) && !t.leaving.clashes(peer) {
			t.waiting.remove(peer)
			err = errors.Join(err, t.install(peer))
		}
	}
	return err
}

func (t *Tunnel) isUnused() bool { return len(t.peers) == 0 && len(t.leaving.byKey) == 0 }

// A peerSet holds at most one peer for each key, and one for each address.
type peerSet struct {
	byKey     map[trust.NodeKey]Peer
	byAddress map[netip.Addr]Peer
}

// add replaces those that it clashes with.
func (s *peerSet) add(peer Peer) {
	if s.byKey == nil {
		*s = peerSet{map[trust.NodeKey]Peer{}, map[netip.Addr]Peer{}}
	}
	s.remove(s.byKey[peer.Key])
	s.remove(s.byAddress[peer.Address])
	s.byKey[peer.Key], s.byAddress[peer.Address] = peer, peer
}

// remove ignores the zero Peer.
func (s *peerSet) remove(peer Peer) {
	if peer.Address.IsValid() {
		delete(s.byKey, peer.Key)
		delete(s.byAddress, peer.Address)
	}
}

// clashes reports whether it holds a peer's key or address. It never does for the zero Peer.
func (s *peerSet) clashes(peer Peer) bool {
	return peer.Address.IsValid() && (s.byKey[peer.Key].Address.IsValid() || s.byAddress[peer.Address].Address.IsValid())
}

// An initiation is the start of a handshake.
type initiation struct {
	datagram []byte
	from     conn.Endpoint
}

// isForRemoved reports whether a handshake message is addressed to the key of a removed peer.
// WireGuard answers that key, at whatever address, until the teardown has begun.
func (t *Tunnel) isForRemoved(message []byte) bool {
	addressee := func(r *route) bool {
		if !r.admitted { // it is only being prepared
			return false
		}
		var checker device.CookieChecker
		checker.Init(device.NoisePublicKey(r.peer.Key))
		return checker.CheckMAC1(message)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, leaving := range t.leavingAt {
		if slices.ContainsFunc(leaving, addressee) {
			return true
		}
	}
	return false
}

// keepEarly keeps an initiation that a removed peer's successor should answer,
// and reports whether it did. The removed peer would answer with a doomed session.
func (t *Tunnel) keepEarly(from conn.Endpoint, datagram []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	leaving := t.leavingAt[addressOf(from)]
	if len(leaving) > 0 {
		leaving[0].early = &initiation{slices.Clone(datagram), from}
	}
	return len(leaving) > 0
}
