package tunnel

import (
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"meshlock/internal/edge/tunnel/filter"
)

// Both networking modes pass their packets through routeTo and letIn, so the access rules are enforced there.
// The Tunnel's own pings reach no program, and are exempt.

// maxResets bounds the resets that wait for the device, unless new rules cause them. A program that misses one sends again.
const maxResets = 1024

// Refusals count what the access rules have stopped since the start. Each is indexed by filter.Direction.
type Refusals struct {
	Packets [2]uint64
	// Connections are the attempts to open a TCP connection among those.
	Connections [2]uint64
	// Ended counts the TCP connections that a change of rules or tags has reset.
	Ended uint64
}

// filters are under Tunnel.mu. A peer's filter outlasts its route, as connections outlast a rotation or a sleep.
type filters struct {
	byAddress map[netip.Addr]*filter.Filter
	ports     filter.Ports
	sweepAt   int
	refusals  Refusals

	// resets go to the device beside the packets' path, since a device may be sending when it is refused.
	resets      backlog
	undelivered atomic.Int64
}

// portsOf returns what a device's connections from before this run say of its TCP ports.
func portsOf(device Device) filter.Ports {
	if host, ok := device.(interface{ Ports() filter.Ports }); ok {
		return host.Ports()
	}
	return filter.Ports{}
}

// Refusals returns the counts.
func (t *Tunnel) Refusals() Refusals {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.filters.refusals
}

// filterFor drops the filters that are no longer needed whenever their number has doubled.
func (t *Tunnel) filterFor(address netip.Addr) *filter.Filter {
	all := &t.filters
	if all.byAddress == nil {
		all.byAddress = map[netip.Addr]*filter.Filter{}
	}
	if len(all.byAddress) > all.sweepAt {
		now := time.Since(t.began)
		maps.DeleteFunc(all.byAddress, func(at netip.Addr, f *filter.Filter) bool { return t.routes[at] == nil && f.Idle(now) })
		all.sweepAt = 2 * len(all.byAddress)
	}
	if all.byAddress[address] == nil {
		all.byAddress[address] = &filter.Filter{Ports: all.ports}
	}
	return all.byAddress[address]
}

func (t *Tunnel) changeAccess(r *route, peer Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setAccess(r, peer)
}

func (t *Tunnel) setAccess(r *route, peer Peer) {
	if r.filter.Access().Equal(peer.Access) {
		return
	}
	resets := r.filter.SetAccess(peer.Access, t.address, r.address)
	t.filters.refusals.Ended += uint64(len(resets[filter.In]))
	for _, reset := range resets[filter.In] {
		t.deliver(reset)
	}
	if r.ready && len(resets[filter.Out]) > 0 {
		t.push(r, resets[filter.Out])
	}
}

// allowedOut returns those of some packets that may go to a ready peer. It leaves the list as it was.
func (t *Tunnel) allowedOut(r *route, packets [][]byte, now time.Time) [][]byte {
	uptime := now.Sub(t.began)
	refused := func(packet []byte) bool { return !t.allows(r, filter.Out, packet, uptime) }
	first := slices.IndexFunc(packets, refused)
	if first < 0 {
		return packets
	}
	return slices.Concat(packets[:first], slices.DeleteFunc(slices.Clone(packets[first+1:]), refused))
}

// screenHeld judges the packets that have waited for a peer, now that its access is known.
func (t *Tunnel) screenHeld(r *route, now time.Time) {
	for i := 0; i < len(r.held); {
		if t.allows(r, filter.Out, r.held[i], now.Sub(t.began)) {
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

// allows counts a packet that it refuses, and answers a TCP segment with a reset.
func (t *Tunnel) allows(r *route, d filter.Direction, packet []byte, uptime time.Duration) bool {
	if d == filter.Out && ownEcho(packet) != nil || r.filter.Pass(d, packet, uptime) {
		return true
	}
	reset, opening := filter.Reset(packet)
	t.filters.refusals.Packets[d]++
	if opening {
		t.filters.refusals.Connections[d]++
	}
	switch {
	case reset == nil:
	case d == filter.Out && t.filters.undelivered.Load() < maxResets:
		t.deliver(reset)
	case d == filter.In && r.share.queued() < maxQueued:
		t.enqueue(r, reset)
	}
	return false
}

func (t *Tunnel) deliver(packet []byte) {
	const offset = 16 // a TUN device puts its header there
	t.filters.undelivered.Add(1)
	t.filters.resets.add(func() {
		_, _ = t.config.Device.Write([][]byte{append(make([]byte, offset), packet...)}, offset) // the next segment brings another
		t.filters.undelivered.Add(-1)
	})
}
