package tunnel

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

const (
	maxHeld      = 16      // packets for one address
	maxHeldBytes = 4 << 20 // for all addresses
	maxWanted    = 4096    // addresses that wait for a peer

	holdFor = 5 * time.Second
	// A packet that another follows after staleAfter has been sent again or overtaken. After
	// a slow contact, all of those and their replies would cost the line more than the contact did.
	staleAfter  = time.Second
	remindEvery = time.Second
	resetGrace  = time.Second
	// A peer that has not answered for probeAfter gets a ping, because one-way
	// traffic alone looks like silence.
	probeAfter  = 500 * time.Millisecond
	silentAfter = 1500 * time.Millisecond
	// A path that was slow when a session began gets longer for both, until the session is youngFor old.
	youngFor, longestSilence = 20 * time.Second, holdFor - probeAfter
	// Packets to a peer that was heard this recently are not worth copying.
	livelyFor = 20 * time.Millisecond
)

// A route is what a Tunnel knows of one mesh address. It is under Tunnel.mu.
type route struct {
	address netip.Addr

	// Writing these four takes Tunnel.control too.
	peer     Peer
	added    time.Time
	admitted bool // its packets may come in
	ready    bool // WireGuard knows it, so packets may go out

	// passing is read-locked from a packet-level check until the device or the
	// socket has the packets. Removal locks it for good.
	passing sync.RWMutex

	// held waits for a peer. With one, it is a copy of what has been sent and
	// not answered, to send again if the session has to be replaced.
	held   [][]byte
	heldAt []time.Time

	sent     time.Time // the last packet for it
	heard    time.Time // the last packet from it
	asked    time.Time // the first packet since then
	probed   time.Time
	reported time.Time // the last event about it
	first    firstHandshake
	// unprompted counts the packets from it, other than TCP's, since the last for it.
	unprompted int
	// roundTrip is the path's, as the contact or the first handshake showed it at measured.
	roundTrip time.Duration
	measured  time.Time
	early     *initiation // one that came during its teardown

	timer *time.Timer
	due   time.Time
}

// send takes the device's packets.
func (t *Tunnel) send(packets [][]byte) {
	if engine := t.route(packets); engine != nil {
		engine.outbox.awaitRoom()
	}
}

// route queues or holds each packet, and never blocks.
func (t *Tunnel) route(packets [][]byte) *engine {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for len(packets) > 0 {
		to, n := destination(packets[0]), 1
		for n < len(packets) && destination(packets[n]) == to {
			n++
		}
		t.routeTo(to, packets[:n], now)
		packets = packets[n:]
	}
	return t.engine
}

func (t *Tunnel) routeTo(to netip.Addr, packets [][]byte, now time.Time) {
	if t.isParting(to) {
		return
	}
	r := t.routes[to]
	if r == nil {
		if t.closed || !trust.MeshPrefix.Contains(to) || to == t.address || len(t.routes)-len(t.peers) >= maxWanted {
			return
		}
		r = t.newRoute(to)
		t.wake(r, now)
	}
	r.sent, r.unprompted, packets = now, 0, t.narrow(packets)
	if !r.ready || now.Sub(r.heard) > livelyFor {
		t.hold(r, packets)
	}
	if r.ready {
		t.engine.outbox.push(packets)
		t.expectAnswer(r, now)
	}
}

func (t *Tunnel) newRoute(address netip.Addr) *route {
	r := &route{address: address}
	t.routes[address] = r
	return r
}

func (t *Tunnel) expectAnswer(r *route, now time.Time) {
	if r.asked.IsZero() {
		r.asked = now
		t.wake(r, now.Add(probeAfter))
	}
}

// hold keeps the newest packets.
func (t *Tunnel) hold(r *route, packets [][]byte) {
	for _, packet := range packets[max(0, len(packets)-maxHeld):] {
		for len(r.held) == maxHeld || len(r.held) > 0 && r.sent.Sub(r.heldAt[0]) >= staleAfter {
			t.heldBytes -= len(r.held[0])
			r.held, r.heldAt = slices.Delete(r.held, 0, 1), slices.Delete(r.heldAt, 0, 1)
		}
		if t.heldBytes+len(packet) <= maxHeldBytes {
			t.heldBytes += len(packet)
			r.held, r.heldAt = append(r.held, slices.Clone(packet)), append(r.heldAt, r.sent)
		}
	}
}

func (t *Tunnel) dropHeld(r *route) {
	for _, packet := range r.held {
		t.heldBytes -= len(packet)
	}
	r.held, r.heldAt = nil, nil
}

// letIn is the packet-level check on what WireGuard has decrypted, one peer's
// packets at a time: they must come from a current peer and be for this machine.
// It returns what the device should get, and any route whose passing the caller must release.
func (t *Tunnel) letIn(buffers [][]byte, offset int) (passed [][]byte, r *route) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	passed = buffers[:0]
	for _, buffer := range buffers {
		packet := buffer[offset:]
		if to := destination(packet); !to.IsValid() || to != t.address {
			continue
		}
		if r == nil {
			if r = t.pass(source(packet)); r == nil {
				continue
			}
			t.heardFrom(r, now)
		}
		if source(packet) == r.address && !t.takeEcho(r, packet) {
			if clampSegments(packet); header.IPv4(packet).TransportProtocol() != header.TCPProtocolNumber {
				t.noteStream(r, now)
			}
			passed = append(passed, buffer)
		}
	}
	return passed, r
}

// pass returns nil unless there is a peer at an address.
func (t *Tunnel) pass(address netip.Addr) *route {
	r := t.routes[address]
	if r == nil || !r.admitted || t.isParting(address) {
		return nil
	}
	r.passing.RLock()
	return r
}

func (t *Tunnel) heardFrom(r *route, now time.Time) {
	if r.heard.IsZero() {
		if began := r.first.respondedAt; !began.IsZero() {
			r.roundTrip, r.measured = max(r.roundTrip, now.Sub(began)), now
		}
		t.endOpening(r)
	}
	r.heard, r.asked = now, time.Time{}
	if r.ready {
		t.dropHeld(r)
	}
}

// admit opens the packet-level check to a peer that WireGuard is about to get.
func (t *Tunnel) admit(peer Peer) *route {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.routes[peer.Address]
	if r == nil {
		r = t.newRoute(peer.Address)
	}
	r.peer, r.added, r.admitted, r.reported = peer, time.Now(), true, time.Time{}
	r.roundTrip, r.measured = peer.RoundTrip, r.added
	t.peers[peer.Key], t.opening[peer.Endpoint] = r, r
	t.anyOpening.Store(true)
	return r
}

// release sends what was held for a new peer.
func (t *Tunnel) release(r *route) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	r.ready = true
	if len(r.held) > 0 {
		t.engine.outbox.push(r.held)
		t.expectAnswer(r, now)
	}
	t.wake(r, now.Add(t.config.IdleAfter))
}

// expel shuts the packet-level checks to a peer. Its unanswered packets wait
// for a successor, such as the same machine with a new key.
func (t *Tunnel) expel(r *route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.peers, r.peer.Key)
	t.leavingAt[r.peer.Endpoint] = append(t.leavingAt[r.peer.Endpoint], r)
	held := r.held
	t.forget(r)
	t.noteRemoval(r.address)
	if len(held) > 0 && time.Since(r.sent) < holdFor {
		next := t.newRoute(r.address)
		next.sent = r.sent
		t.hold(next, held)
		t.wake(next, time.Now().Add(livelyFor))
	}
}

func (t *Tunnel) forget(r *route) {
	delete(t.routes, r.address)
	t.endOpening(r)
	t.dropHeld(r)
	if r.timer != nil {
		r.timer.Stop()
	}
}

// wake has a route reviewed no later than at.
func (t *Tunnel) wake(r *route, at time.Time) {
	switch {
	case r.timer == nil:
		r.timer = time.AfterFunc(time.Until(at), func() { t.review(r) })
	case r.due.IsZero() || at.Before(r.due):
		r.timer.Reset(time.Until(at))
	default:
		return
	}
	r.due = at
}

// review does whatever the passing of time asks for a route.
func (t *Tunnel) review(r *route) {
	var event func(netip.Addr)
	var handshake func()
	t.mu.Lock()
	if now := time.Now(); t.routes[r.address] == r {
		r.due = time.Time{}
		switch {
		case !r.admitted:
			event = t.reviewWanted(r, now)
		case !r.asked.IsZero():
			event = t.reviewUnanswered(r, now)
		default:
			event = t.reviewQuiet(r, now)
		}
		handshake = t.reviewOpening(r, now)
	}
	t.mu.Unlock()
	if event != nil {
		event(r.address)
	}
	if handshake != nil {
		handshake()
	}
}

func (t *Tunnel) reviewWanted(r *route, now time.Time) func(netip.Addr) {
	if now.Sub(r.sent) >= holdFor {
		t.forget(r)
		return nil
	}
	return t.remind(r, now, t.events.Need)
}

func (t *Tunnel) reviewUnanswered(r *route, now time.Time) func(netip.Addr) {
	if now.Sub(r.sent) >= holdFor { // nobody is waiting any more
		r.asked = time.Time{}
		t.dropHeld(r)
		return t.reviewQuiet(r, now)
	}
	if now.Sub(r.asked) < probeAfter {
		t.wake(r, r.asked.Add(probeAfter))
		return nil
	}
	// After a pause of this process, a ping still gets its time to be answered.
	probedSince := r.probed.After(r.asked)
	probeEvery, silence := r.patience(now)
	if now.Sub(r.probed) >= probeEvery || !probedSince {
		r.probed = now
		t.engine.outbox.push([][]byte{echoRequest(t.address, r.address, 0)})
	}
	t.wake(r, r.probed.Add(probeEvery))
	if !probedSince || now.Sub(r.asked) < silence {
		return nil
	}
	return t.remind(r, now, t.events.Silent)
}

// patience goes by the path's own round trips. On a full line both ends would otherwise
// take every session for a dead one, and begin again.
func (r *route) patience(now time.Time) (probeEvery, silence time.Duration) {
	if now.Sub(r.measured) > youngFor {
		return probeAfter, silentAfter
	}
	return min(max(probeAfter, r.roundTrip), silentAfter), min(max(silentAfter, probeAfter+3*r.roundTrip), longestSilence)
}

func (t *Tunnel) reviewQuiet(r *route, now time.Time) func(netip.Addr) {
	used := slices.MaxFunc([]time.Time{r.added, r.sent, r.heard}, time.Time.Compare)
	if idle := used.Add(t.config.IdleAfter); now.Before(idle) {
		t.wake(r, idle)
		return nil
	}
	return t.remind(r, now, t.events.Idle)
}

// remind returns event unless the agent was told of this route just now.
func (t *Tunnel) remind(r *route, now time.Time, event func(netip.Addr)) func(netip.Addr) {
	if now.Sub(r.reported) < remindEvery {
		event = nil
	} else {
		r.reported = now
	}
	t.wake(r, r.reported.Add(remindEvery))
	return event
}
