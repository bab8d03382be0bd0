package tunnel

import (
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tailscale/wireguard-go/tun"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
)

// Every packet passes routeTo or letIn, whatever the device and the path, so the access rules are enforced there.
// The Tunnel's own pings reach no program, and are exempt.
//
// New terms are only noted, so that a change for all peers keeps no revocation waiting. A peer's filter takes them up
// before it judges another packet, and meanwhile a sweep finds the quiet connections that they forbid.

// Terms decide what may pass between this machine and a peer. The zero value allows everything.
type Terms struct {
	Rules     *rules.Set
	Own, Peer rules.Machine
}

// Access works out the ports that the terms allow. It is nil if that is everything.
func (t Terms) Access() *rules.Access {
	if t.Rules == nil {
		return nil
	}
	return t.Rules.Access(t.Own, t.Peer)
}

const (
	// maxResets bounds the resets that wait for the device, unless new terms cause them. A program that misses one sends again.
	maxResets = 1024
	// maxKnownTerms bounds the results of Terms.Access that are kept. Peers with the same tags and depot share one.
	maxKnownTerms = 1024
)

// An accessCache is for one set of rules at a time.
type accessCache struct {
	rules   *rules.Set
	byTerms map[Terms]*rules.Access
}

func (c *accessCache) of(terms Terms) *rules.Access {
	access, found := c.byTerms[terms]
	if found {
		return access
	}
	if c.byTerms == nil || c.rules != terms.Rules || len(c.byTerms) == maxKnownTerms {
		*c = accessCache{terms.Rules, map[Terms]*rules.Access{}}
	}
	c.byTerms[terms] = terms.Access()
	return c.byTerms[terms]
}

// A guard is the filter of one mesh address. It outlasts the route, as connections outlast a rotation or a sleep.
type guard struct {
	*filter.Filter
	terms      Terms
	credential *trust.Credential
	// access is what the filter goes by, and stale says that it has yet to take up the terms.
	access *rules.Access
	stale  bool
}

// guards are under Tunnel.mu.
type guards struct {
	byAddress map[netip.Addr]*guard
	machine   filter.Machine
	pruneAt   int
	known     accessCache
	counts    AccessCounts
	trial     trial

	// sweeps bring stale guards up to date. Resets go to the device beside the packets' path, since a device may be sending when it is refused.
	sweeps, resets backlog
	undelivered    atomic.Int64
}

// A recaller is a Device whose connections can be older than the Tunnel.
type recaller interface {
	Ports() (filter.Ports, []filter.Connection)
}

func (t *Tunnel) startGuards() {
	all := &t.guards
	all.byAddress, all.machine.Ports = map[netip.Addr]*guard{}, filter.Ports{}
	all.sweeps.maxWorkers, all.resets.maxWorkers = 1, 1
	if device, ok := t.config.Device.(recaller); ok {
		var connections []filter.Connection
		all.machine.Ports, connections = device.Ports()
		for _, c := range connections {
			t.guardAt(c.Peer.Addr()).Recall(c, 0)
		}
	}
	for _, s := range t.config.Streams {
		t.guardAt(s.Peer).Resume(s.Stream, 0)
	}
	t.config.Streams = nil
}

// A Stream is a UDP flow with a peer. The next Tunnel needs it to tell answers from calls.
type Stream struct {
	Peer netip.Addr
	filter.Stream
}

// Streams returns those that may go on, also after Close.
func (t *Tunnel) Streams() (streams []Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for address, g := range t.guards.byAddress {
		for _, s := range g.Streams(time.Since(t.began)) {
			streams = append(streams, Stream{address, s})
		}
	}
	return streams
}

// guardAt drops the guards that are no longer needed whenever their number has doubled.
func (t *Tunnel) guardAt(address netip.Addr) *guard {
	all := &t.guards
	if g := all.byAddress[address]; g != nil {
		return g
	}
	if len(all.byAddress) > all.pruneAt {
		now := time.Since(t.began)
		maps.DeleteFunc(all.byAddress, func(at netip.Addr, g *guard) bool { return t.routes[at] == nil && g.Idle(now) })
		all.pruneAt = 2 * len(all.byAddress)
	}
	g := new(guard)
	g.Filter = filter.New(&all.machine, func(call filter.Call) { t.noteCall(Connection{call, g.credential, g.terms, g.access}) })
	all.byAddress[address] = g
	return g
}

// forget keeps a departed machine's flows from the next holder of its address.
func (all *guards) forget(gone netip.Prefix) {
	if !gone.IsSingleIP() {
		for address, g := range all.byAddress {
			if gone.Contains(address) {
				g.Forget()
			}
		}
	} else if g := all.byAddress[gone.Addr()]; g != nil {
		g.Forget()
	}
}

// ChangeTerms gives peers that have been added new Terms, and keeps their sessions. Once it has returned, those judge each packet.
// It waits neither for the network nor for the rules to be worked out.
func (t *Tunnel) ChangeTerms(peers []Peer) {
	t.control.Lock()
	defer t.control.Unlock()
	t.changeTerms(peers)
}

func (t *Tunnel) changeTerms(peers []Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var changed []*route
	for _, peer := range peers {
		if waiting, waits := t.waiting.byKey[peer.Key]; waits {
			waiting.Terms, waiting.Credential = peer.Terms, peer.Credential
			t.waiting.add(waiting)
		} else if r := t.peers[peer.Key]; r != nil {
			t.setTerms(r, peer)
			changed = append(changed, r)
		}
	}
	if len(changed) == 0 {
		return
	}
	for _, e := range t.engines() {
		e.outbox.outdate()
	}
	t.guards.sweeps.add(func() {
		for _, r := range changed {
			t.sweep(r)
			runtime.Gosched() // or it would take the lock again before a removal that waits for it
		}
	})
}

func (t *Tunnel) setTerms(r *route, peer Peer) {
	if r.guard == nil {
		r.guard = t.guardAt(r.address)
	}
	g := r.guard
	g.terms, g.credential, g.stale = peer.Terms, peer.Credential, g.stale || g.terms != peer.Terms
}

func (t *Tunnel) sweep(r *route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.routes[r.address] == r && r.ready {
		t.filterOf(r)
	}
}

// filterOf returns an admitted peer's filter, which has taken up its terms and reset the connections that those forbid.
func (t *Tunnel) filterOf(r *route) *filter.Filter {
	if r.guard.stale {
		t.takeUpTerms(r)
	}
	return r.guard.Filter
}

func (t *Tunnel) takeUpTerms(r *route) {
	g := r.guard
	g.access, g.stale = t.guards.known.of(g.terms), false
	resets := g.SetAccess(g.access, t.address, r.address, time.Since(t.began))
	for _, reset := range resets[filter.In] {
		t.deliver(reset)
	}
	if len(resets[filter.Out]) > 0 {
		t.push(r, resets[filter.Out])
	}
}

// allowedOut returns those of some packets that may go to a ready peer. It leaves the list as it was.
func (t *Tunnel) allowedOut(r *route, packets [][]byte, now time.Time) [][]byte {
	refused := func(packet []byte) bool { return !t.allows(r, filter.Out, packet, now) }
	first := slices.IndexFunc(packets, refused)
	if first < 0 {
		return packets
	}
	return slices.Concat(packets[:first], slices.DeleteFunc(slices.Clone(packets[first+1:]), refused))
}

// screenHeld judges the packets that have waited for a peer, and the connections that have outlasted its last session.
func (t *Tunnel) screenHeld(r *route, now time.Time) {
	t.filterOf(r)
	for i := 0; i < len(r.held); {
		if t.allows(r, filter.Out, r.held[i], now) {
			i++
			continue
		}
		t.heldBytes -= len(r.held[i])
		r.held, r.heldAt = slices.Delete(r.held, i, i+1), slices.Delete(r.heldAt, i, i+1)
	}
	if len(r.held) == 0 {
		t.dropHeld(r)
	}
}

// screenQueued empties those of WireGuard's next packets that terms have forbidden since they passed, as after a freeze.
func (t *Tunnel) screenQueued(slab []byte, packets []tun.ReadPacket) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, place := range packets {
		packet := slab[place.Offset:][:place.Size]
		if r := t.routes[destination(packet)]; r != nil && r.admitted && ownEcho(packet) == nil && !t.filterOf(r).StillPasses(packet) {
			packets[i].Size = 0
		}
	}
}

// allows counts a packet that it refuses, and answers a TCP segment with a reset.
func (t *Tunnel) allows(r *route, d filter.Direction, packet []byte, now time.Time) bool {
	switch f := t.filterOf(r); {
	case d == filter.Out && source(packet) != t.address: // a guest's, which the peer drops; it must open no flow for the machine's own port
		if !f.Enforces() {
			return true
		}
	case d == filter.Out && ownEcho(packet) != nil, f.Pass(d, packet, now.Sub(t.began)):
		return true
	}
	t.guards.counts.RefusedPackets[d]++
	switch reset := filter.Reset(packet); {
	case reset == nil:
	case d == filter.Out && t.guards.undelivered.Load() < maxResets:
		t.deliver(reset)
	case d == filter.In && r.share.queued() < maxQueued:
		t.enqueue(r, reset)
	}
	return false
}

func (t *Tunnel) deliver(packet []byte) {
	const offset = 16 // a TUN device puts its header there
	t.guards.undelivered.Add(1)
	t.guards.resets.add(func() {
		_, _ = t.config.Device.Write([][]byte{append(make([]byte, offset), packet...)}, offset) // the next segment brings another
		t.guards.undelivered.Add(-1)
	})
}
