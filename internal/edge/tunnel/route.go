package tunnel

import (
	"container/list"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/tunnel/filter"
)

const (
	remindEvery = time.Second
	resetGrace  = time.Second
	// A peer that has not answered for probeAfter gets a ping, because one-way
	// traffic alone looks like silence.
	probeAfter  = 500 * time.Millisecond
	silentAfter = 1500 * time.Millisecond
	// A path that was slow when it was last measured gets longer for both, until that is youngFor old.
	youngFor, longestSilence = 20 * time.Second, holdFor - probeAfter
	// Packets to a peer that was heard this recently are not worth copying.
	livelyFor = 20 * time.Millisecond
)

// A route is what a Tunnel knows of one mesh address. It is under Tunnel.mu.
type route struct {
	address netip.Addr

	// Writing these five takes Tunnel.control too.
	peer        Peer
	added       time.Time
	admitted    bool // its packets may come in
	ready       bool // WireGuard knows it, so packets may go out
	changedOver bool // its session was on standby

	// engine is the one that gets its packets, once it is admitted.
	engine *engine
	// offered is for this machine's next key. The others are for the peer's: see standby.go.
	offered                       offered
	offerReported                 time.Time
	standbyAnswered, changingOver bool

	// session names the one in which its last packet left.
	session atomic.Uint64

	// passing is read-locked from a packet-level check until the device or the
	// socket has the packets. Removal locks it for good.
	passing sync.RWMutex

	// held waits for a peer. With one, it is a copy of what has been sent and
	// not answered, to send again if the session has to be replaced.
	held   [][]byte
	heldAt []time.Time
	// These are its places in the Tunnel's queues.
	inWanted, inHolding, inNewcomers *list.Element

	share  share
	ration ration
	joiner joiner
	// guard is set once it is admitted.
	guard *guard
	// silent lasts from the first report of that until it is heard.
	silent bool
	// slept is the Tunnel's when the peer was added.
	slept time.Duration

	sent     time.Time // the last packet for it
	heard    time.Time // the last packet from it
	asked    time.Time // the first packet since then
	probed   time.Time
	reported time.Time // the last event about it
	first    firstHandshake
	// requested is the last packet from it that answered none. A prompt reply to that draws no ping: if it is lost, the peer asks again.
	requested time.Time
	// delivered is when the device last got a packet from it. KeepAliveDue lasts from a ping after a long pause until the reply.
	delivered    time.Time
	keepAliveDue bool
	// response is the peer's last response to a handshake.
	response []byte
	// hailed is when it was last hailed, and hailReported when a hail either way was last reported. Told is when a word of its was.
	hailed, hailReported, told time.Time
	// unprompted counts the packets from it, other than TCP's, since the last for it.
	unprompted int
	// roundTrip is the path's, as the contact, the first handshake or a probe showed it at measured.
	roundTrip time.Duration
	measured  time.Time
	early     *initiation // one that came during its teardown

	timer *time.Timer
	due   time.Time
}

// send takes the device's packets.
func (t *Tunnel) send(packets [][]byte) {
	current, o := t.route(packets)
	if o != nil {
		o.older.outbox.awaitRoom()
		o.newer.outbox.awaitRoom()
	}
	if current != nil {
		current.outbox.awaitRoom()
	}
}

// route queues or holds each packet, and never blocks.
func (t *Tunnel) route(packets [][]byte) (*engine, *overlap) {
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
	return t.engine, t.overlap
}

func (t *Tunnel) routeTo(to netip.Addr, packets [][]byte, now time.Time) {
	if t.isParting(to) {
		return
	}
	r := t.routes[to]
	if r == nil {
		if r = t.want(to); r == nil {
			return
		}
		t.wake(r, now)
	}
	passes := r.ready && !t.sleptSince(r, now)
	if passes {
		packets = t.allowedOut(r, packets, now)
	}
	if len(packets) == 0 {
		return
	}
	r.sent, r.unprompted = now, 0
	if !passes || now.Sub(r.heard) > livelyFor {
		t.hold(r, packets)
	}
	if passes {
		t.push(r, packets)
	}
	if r.ready && now.Sub(r.requested) > livelyFor {
		t.expectAnswer(r, now)
	}
}

func (t *Tunnel) newRoute(address netip.Addr) *route {
	r := &route{address: address}
	t.routes[address] = r
	t.stir()
	return r
}

func (t *Tunnel) expectAnswer(r *route, now time.Time) {
	if r.asked.IsZero() {
		r.asked = now
		t.wake(r, now.Add(probeAfter))
	}
}

// letIn is the packet-level check on what WireGuard has decrypted, one peer's
// packets at a time: they must come from a current peer and be for this machine.
// It returns what the device should get, and any route whose passing the caller must release.
func (t *Tunnel) letIn(e *engine, buffers [][]byte, offset int) (passed [][]byte, r *route) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if e.retired {
		return nil, nil
	}
	passed = buffers[:0]
	for _, buffer := range buffers {
		packet := buffer[offset:]
		if to := destination(packet); !to.IsValid() || to != t.address {
			continue
		}
		if r == nil {
			if from := t.routes[source(packet)]; from == nil || t.sleptSince(from, now) {
				continue
			}
			if r = t.pass(source(packet)); r == nil {
				continue
			}
			t.follow(r, e)
			t.heardFrom(r, now)
		}
		if source(packet) != r.address {
			continue
		}
		if isFragment(packet) {
			if buffer = r.joiner.add(packet, offset, now); buffer == nil {
				continue
			}
			packet = buffer[offset:]
		}
		if t.hail(r, now); !t.takeEcho(r, packet) && t.allows(r, filter.In, packet, now) {
			if clampSegments(packet); header.IPv4(packet).TransportProtocol() != header.TCPProtocolNumber {
				t.noteStream(r, now)
			}
			passed, r.delivered = append(passed, buffer), now
		}
	}
	return passed, r
}

// shortestSleep is how far the wall clock must gain on the uptime to show that the machine was suspended.
const shortestSleep = 5 * time.Second

// slept is how far it has gained since the start.
func (t *Tunnel) slept(now time.Time) time.Duration {
	return now.Round(0).Sub(t.beganByWall) - now.Sub(t.began)
}

// sleptSince reports whether a peer passed the gate before a suspension, in which it may have been revoked.
// The agent notices only at its next look, and then makes a new contact.
func (t *Tunnel) sleptSince(r *route, now time.Time) bool {
	return t.slept(now)-r.slept >= shortestSleep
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
		// The session's handshake took a round trip at least. A contact that was slower has only lost a packet, or met a queue that is gone.
		r.roundTrip = min(r.roundTrip, now.Sub(r.added))
		if began := r.first.respondedAt; !began.IsZero() {
			r.roundTrip, r.measured = max(r.roundTrip, now.Sub(began)), now
		}
		t.endOpening(r)
	}
	if r.asked.IsZero() {
		r.requested = now
	}
	r.heard, r.asked, r.silent = now, time.Time{}, false
	r.ration.heard()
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
	r.peer, r.added, r.admitted, r.reported, r.engine = peer, time.Now(), true, time.Time{}, t.engine
	r.roundTrip, r.measured, r.slept = peer.RoundTrip, r.added, t.slept(r.added)
	t.setTerms(r, peer)
	leave(&t.wanted, &r.inWanted)
	t.peers[peer.Key], t.opening[peer.Endpoint], t.addedAt[peer.Endpoint] = r, r, r
	t.anyOpening.Store(true)
	r.inNewcomers = t.newcomers.PushBack(r)
	return r
}

// release sends what was held for a new peer.
func (t *Tunnel) release(r *route) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	r.ready = true
	t.sendHeld(r, now)
	t.wake(r, now.Add(t.config.IdleAfter))
}

func (t *Tunnel) sendHeld(r *route, now time.Time) {
	t.screenHeld(r, now)
	if len(r.held) > 0 {
		t.push(r, r.held)
		t.expectAnswer(r, now)
	}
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
	sent, reported := r.sent, time.Time{}
	if time.Since(sent) >= holdFor {
		held = nil
	}
	if r.changingOver { // a ping tells the peer which key to use, and the agent has no contact to make
		sent, reported = time.Now(), time.Now()
		held = append(held, echoRequest(t.address, r.address, 0))
	}
	if len(held) == 0 {
		return
	}
	if next := t.want(r.address); next != nil {
		next.sent, next.reported = sent, reported
		t.hold(next, held)
		t.wake(next, time.Now().Add(livelyFor))
	}
}

func (t *Tunnel) forget(r *route) {
	delete(t.routes, r.address)
	if t.addedAt[r.peer.Endpoint] == r {
		delete(t.addedAt, r.peer.Endpoint)
	}
	t.endOpening(r)
	t.dropHeld(r)
	t.setShare(r, share{})
	leave(&t.wanted, &r.inWanted)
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
	probeEvery, silence := r.patience(now)
	if now.Sub(r.asked) < probeEvery {
		t.wake(r, r.asked.Add(probeEvery))
		return nil
	}
	// After a pause of this process, a ping still gets its time to be answered.
	probedSince := r.probed.After(r.asked)
	if now.Sub(r.probed) >= probeEvery || !probedSince {
		t.probe(r)
	}
	t.wake(r, r.probed.Add(probeEvery))
	if last := r.sent.Add(longestSilence); probedSince && now.Before(last) {
		t.wake(r, last) // on a slow path the next probe may come after the wait has ended
	}
	if !probedSince || now.Sub(r.asked) < silence {
		return nil
	}
	if r.ration.overdue.Store(true); !r.silent && now.Sub(r.asked) < longestSilence && fullness(t.engine.bind.opened()) > backedUp {
		return nil
	}
	r.silent = true
	return t.remind(r, now, t.events.Silent)
}

// patience goes by the path's own round trips. On a full line both ends would otherwise
// ping for every packet, take every session for a dead one, and begin again.
func (r *route) patience(now time.Time) (probeEvery, silence time.Duration) {
	if now.Sub(r.measured) > youngFor {
		return probeAfter, silentAfter
	}
	return min(max(probeAfter, r.roundTrip*3/2), silentAfter), min(max(silentAfter, probeAfter+3*r.roundTrip), longestSilence)
}

func (t *Tunnel) reviewQuiet(r *route, now time.Time) func(netip.Addr) {
	if idle := r.lastUsed().Add(t.config.IdleAfter); now.Before(idle) {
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
