package tunnel

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// An overlap lets a machine change its key without interrupting its peers, whose heads show the new key seconds
// before or after its own. For that time a second engine has the new key, and both engines have every peer:
//
//  1. Announce offers the new key to the peers at a steady pace. Each shakes hands with it, and keeps that session on standby.
//  2. A peer changes over when its own head shows the key. Its first packet moves its route to the newer engine, for good.
//  3. SwitchKey follows this machine's head. It decides only which engine gets the peers that are added later.
//  4. The older engine closes when its last peer has gone.
//
// So the peer's gate alone decides which key carries its packets. Both engines pass the same packet-level checks, and a removal covers both.
// A peer that takes no offer keeps the old key until its head refuses that, and then makes a new contact.
//
// The fields are under Tunnel.mu. Writing switched takes Tunnel.control too.
type overlap struct {
	older, newer *engine
	private      [32]byte
	offer        offer
	// switched is when the newer engine became the Tunnel's, and followed says that another rotation waits.
	switched time.Time
	followed bool
	// aborted says that it is to end at once.
	aborted bool
	// ended is closed once one engine is left.
	ended chan struct{}
}

const (
	// Offers leave in bursts, 2,000 a second. Their handshakes then take about a core and a half.
	offerBurst, offerPause = 16, 8 * time.Millisecond
	// A peer that has not answered an offer after roundPause gets another, up to maxOffers.
	roundPause, maxOffers = 400 * time.Millisecond, 2
	// The old key serves peers for the minute in which a head must reach them, or for hurriedOverlap if another rotation waits.
	// Those that are left are then asked for a new contact, which brings them the head. They have lastCall for that.
	longestOverlap, hurriedOverlap, lastCall = time.Minute, 6 * time.Second, 3 * time.Second
)

// Announce prepares the peers for a key that is about to be submitted to the log with a claim. It does not block.
// Done is called on another goroutine, once the peers have had their offers or if they cannot have any.
func (t *Tunnel) Announce(private [32]byte, claim trust.Claim, done func()) {
	go func() {
		o, err := t.beginOverlap(private, claim)
		if err != nil {
			t.config.Log.Debug("the peers will make new contacts after the rotation", "error", err)
			done()
			return
		}
		for range maxOffers {
			if t.offerRound(o) {
				t.awaitAnswers(o)
			}
		}
		done()
		for t.goesOn(o) { // peers go on coming
			t.offerRound(o)
			time.Sleep(roundPause)
		}
		t.callStragglers(o)
		t.endOverlap(o)
	}()
}

// beginOverlap waits for the last one to end.
func (t *Tunnel) beginOverlap(private [32]byte, claim trust.Claim) (*overlap, error) {
	t.control.Lock()
	defer t.control.Unlock()
	for t.overlap != nil {
		last := t.overlap
		t.mu.Lock()
		last.followed, last.aborted = true, last.aborted || last.switched.IsZero()
		t.mu.Unlock()
		t.control.Unlock()
		<-last.ended
		t.control.Lock()
	}
	if t.engine == nil || t.rekey || private == t.private {
		return nil, errors.New("no session has an older key")
	}
	shared := t.engine.seat.sharedSocket
	newer, err := t.newEngine(shared, private, claim.NodeKey)
	if err != nil {
		return nil, err
	}
	shared.guest.Store(newer.seat)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overlap = &overlap{older: t.engine, newer: newer, private: private, offer: offerOf(claim), ended: make(chan struct{})}
	return t.overlap, nil
}

// SwitchKey makes an announced key the machine's own, and keeps every peer. If it reports false, it has done nothing.
func (t *Tunnel) SwitchKey(key trust.NodeKey) bool {
	t.control.Lock()
	defer t.control.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	o := t.overlap
	if o == nil || o.aborted || o.newer.key != key {
		return false
	}
	t.engine, t.private, t.public, o.switched = o.newer, o.private, key, time.Now()
	return true
}

// abortOverlap comes before any other change of identity, and before WireGuard stops. It needs control.
func (t *Tunnel) abortOverlap() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overlap != nil {
		t.overlap.aborted = true
	}
}

// engines lists those that may have a record of a peer. It needs either lock.
func (t *Tunnel) engines() []*engine {
	if o := t.overlap; o != nil && (t.engine == o.older || t.engine == o.newer) {
		return []*engine{o.older, o.newer}
	} else if t.engine != nil {
		return []*engine{t.engine}
	}
	return nil
}

func (t *Tunnel) isAborted(o *overlap) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.aborted
}

// onOlder returns those routes of the older engine that match. It returns none once the overlap is aborted.
func (t *Tunnel) onOlder(o *overlap, matches func(*route) bool) (routes []*route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.aborted {
		return nil
	}
	for _, r := range t.peers {
		if r.engine == o.older && matches(r) {
			routes = append(routes, r)
		}
	}
	return routes
}

func anyRoute(*route) bool { return true }

// paced calls f for each route, no faster than WireGuard answers the handshakes that follow.
func (t *Tunnel) paced(o *overlap, routes []*route, f func(*route)) {
	for burst := range slices.Chunk(routes, offerBurst) {
		if t.isAborted(o) {
			return
		}
		due := time.Now().Add(offerPause)
		for _, r := range burst {
			f(r)
		}
		if t.responses.len() >= 2*offerBurst {
			due = due.Add(offerPause * offerBurst)
		}
		time.Sleep(time.Until(due))
	}
}

// offerRound reports whether it made any offer. A peer gets none until its first handshake is over.
func (t *Tunnel) offerRound(o *overlap) bool {
	due := t.onOlder(o, func(r *route) bool { return !r.heard.IsZero() && !r.offered.answered && r.offered.times < maxOffers })
	t.paced(o, due, func(r *route) { t.offerTo(o, r) })
	return len(due) > 0
}

// offered is how far a peer has got in the present overlap.
type offered struct {
	times int
	// answered says that the peer has begun its handshake, or has shown that it will not.
	answered bool
	// owed says that the response to that handshake has yet to be sent.
	owed bool
}

func (o offered) pending() bool { return o.times > 0 && !o.answered }

func (t *Tunnel) offerTo(o *overlap, r *route) {
	o.newer.preparePeer(r.peer.Key) // the arithmetic keeps no removal waiting
	t.control.Lock()
	defer t.control.Unlock()
	present, at := t.peers[r.peer.Key], o.older.peers.of(r.peer.Key)
	switch {
	case present == nil && !t.leaving.clashes(r.peer): // its teardown has missed that record
		o.newer.removePeer(r.peer.Key)
		return
	case present != r || at == nil:
		return
	}
	if o.newer.peers.addBeside(r.peer.Key, at); o.newer.addPeer(r.peer) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.offered.times++; !o.aborted && !t.isParting(r.address) {
		t.enqueue(r, o.offer.packet(t.address, r.address))
	}
}

func (t *Tunnel) awaitAnswers(o *overlap) {
	unanswered := func(r *route) bool { return r.offered.pending() || r.offered.owed }
	for end := time.Now().Add(roundPause); time.Now().Before(end) && len(t.onOlder(o, unanswered)) > 0; {
		time.Sleep(roundPause / 16)
	}
}

// takeStandbyInitiation answers the initiation that follows an offer, and reports whether this is the first such.
// WireGuard's own queue would demand cookies when the processors are busy, and could not slow the offers.
func (e *engine) takeStandbyInitiation(in arrival) bool {
	t := e.tunnel
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.addedAt[addressOf(in.from)]
	if r == nil || !r.offered.pending() {
		return false
	}
	r.offered.answered, r.offered.owed = true, true
	t.responses.add(func() {
		e.respond(&initiation{in.datagram, in.from})
		t.mu.Lock()
		defer t.mu.Unlock()
		r.offered.owed = false
	})
	return true
}

// noteDeclined follows the plain reply of a peer that knows no offers. That peer needs no record until its next contact. It needs mu.
func (t *Tunnel) noteDeclined(r *route) {
	if o := t.overlap; o != nil && r.engine == o.older && r.offered.pending() {
		r.offered.answered = true
		t.releases.add(func() { t.releaseRecord(o.newer, r) })
	}
}

// follow moves a route to the engine in which its peer's packet has come, if that is the newer. It needs mu.
func (t *Tunnel) follow(r *route, e *engine) {
	o := t.overlap
	if r.engine == e || o == nil || e != o.newer || o.aborted {
		return
	}
	r.engine = e
	t.cameOut(r, r.share.entered)
	t.releases.add(func() { t.releaseRecord(o.older, r) })
}

// releaseRecord removes a route's record from an engine that it does not use. WireGuard would go on trying handshakes with it.
func (t *Tunnel) releaseRecord(e *engine, r *route) {
	stop := func() {}
	t.control.Lock()
	if t.peers[r.peer.Key] == r { // or else its teardown covers both engines
		stop = e.detachPeer(r.peer.Key)
	}
	t.control.Unlock()
	stop()
	t.control.Lock()
	defer t.control.Unlock()
	if t.peers[r.peer.Key] == r {
		e.removePeer(r.peer.Key)
	}
}

func (t *Tunnel) goesOn(o *overlap) bool {
	t.mu.Lock()
	aborted, switched, limit := o.aborted, o.switched, longestOverlap
	if o.followed {
		limit = hurriedOverlap
	}
	t.mu.Unlock()
	return !aborted && (switched.IsZero() || time.Since(switched) < limit && len(t.onOlder(o, anyRoute)) > 0)
}

// callStragglers has the agent contact the peers that still use the old key. Their traffic goes on meanwhile.
func (t *Tunnel) callStragglers(o *overlap) {
	t.paced(o, t.onOlder(o, anyRoute), func(r *route) {
		var silent func(netip.Addr)
		t.mu.Lock()
		if t.peers[r.peer.Key] == r && r.engine == o.older {
			silent = t.events.Silent
		}
		t.mu.Unlock()
		if silent != nil {
			silent(r.address)
		}
	})
	for end := time.Now().Add(lastCall); time.Now().Before(end) && len(t.onOlder(o, anyRoute)) > 0; {
		time.Sleep(roundPause)
	}
}

// endOverlap closes the engine that is not the Tunnel's. A route that still used it falls silent, which a new contact mends.
func (t *Tunnel) endOverlap(o *overlap) {
	t.control.Lock()
	t.mu.Lock()
	staying, going := o.older, o.newer
	if !o.switched.IsZero() {
		staying, going = going, staying
	}
	going.retired, o.aborted = true, true
	for _, r := range t.peers {
		if r.offered = (offered{}); r.engine == going {
			r.engine = staying
			t.cameOut(r, r.share.entered)
		}
	}
	t.mu.Unlock()
	t.control.Unlock()

	_ = going.wireguard.BindClose() // it waits for the engine's readers, and a seat's Close never fails
	if going == o.older {
		staying.seat.takeOver()
	} else {
		going.seat.guest.Store(nil)
	}
	going.wireguard.Close()

	t.control.Lock()
	defer t.control.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overlap = nil
	close(o.ended)
}
