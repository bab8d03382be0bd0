package tunnel

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"
)

// WireGuard waits five seconds before it retries a handshake. Between peers
// that are added on demand, four things would often cost that wait:
//
//   - The initiation arrives before the other end has added this one. So it is
//     sent again, unchanged, and the other end lets only one copy through.
//   - The response is lost. So each further copy of the initiation gets the same response again.
//   - Both ends initiate at once, and each abandons its own handshake to answer
//     the other's. Then the end with the lower key starts again.
//   - An end that has many handshakes waiting drops the other's message, and
//     demands a cookie with the next. Then the initiator starts again.
//
// A Tunnel sees these by watching the types of the datagrams, and only until it
// first hears from the peer.
type firstHandshake struct {
	initiation  []byte
	resendAt    time.Time
	pause       time.Duration
	theirs      []byte    // the peer's last initiation
	response    []byte    // to that
	respondedAt time.Time // to the peer's initiation
	repeating   bool      // a copy of the response waits to be sent
	cookie      bool      // was demanded, by either end
	answered    bool      // this end's initiation got a response
	restartAt   time.Time // set when the handshakes have crossed, or for the cookie
}

const (
	firstResend = 50 * time.Millisecond
	// WireGuard ignores an initiation that follows another too closely.
	restartAfter = device.HandshakeInitationRate + 5*time.Millisecond
)

// noteUnheard is for a peer that has made a second contact. It reports whether not one datagram followed the first.
func (t *Tunnel) noteUnheard(r *route) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !r.heard.IsZero() || !r.sent.IsZero() || r.first.theirs != nil {
		return false
	}
	t.unheard, t.unheardAt = t.unheard+1, time.Now()
	return true
}

// Unreached reports whether callers have lately passed the gate and then got no datagram through to the port.
func (t *Tunnel) Unreached() bool {
	const enough, lately = 2, time.Hour
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unheard >= enough && time.Since(t.unheardAt) < lately
}

func (t *Tunnel) endOpening(r *route) {
	if t.opening[r.peer.Endpoint] == r {
		delete(t.opening, r.peer.Endpoint)
		t.anyOpening.Store(len(t.opening) > 0)
	}
	leave(&t.newcomers, &r.inNewcomers)
	r.first = firstHandshake{}
}

// sentOpening reports whether the datagram is of a first handshake.
func (t *Tunnel) sentOpening(to netip.AddrPort, datagram []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.opening[to]
	if r == nil {
		return false
	}
	switch first := &r.first; datagram[0] {
	case device.MessageInitiationType:
		first.initiation, first.pause, first.answered = slices.Clone(datagram), min(max(firstResend, r.roundTrip*5/4), silentAfter), false
		first.resendAt, r.response = time.Now().Add(first.pause), nil
		t.wake(r, first.resendAt)
	case device.MessageResponseType:
		first.response, first.respondedAt = slices.Clone(datagram), time.Now()
	case device.MessageCookieReplyType:
		if first.answered && !first.cookie {
			t.restartWithCookie(r)
		}
	case device.MessageTransportType: // there is a session
		t.endOpening(r)
	}
	return true
}

// takeInitiation reports whether WireGuard must not get an initiation: a new peer's first goes to a
// backlog, and a copy nowhere. WireGuard's own check for replays lets two workers accept the same one at
// once, and then the two ends may keep different sessions.
func (t *Tunnel) takeInitiation(from conn.Endpoint, datagram []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unheard = 0
	r := t.opening[addressOf(from)]
	if r == nil || !r.ready {
		return false
	}
	last := r.first.theirs
	if bytes.Equal(last, datagram) {
		if e, response, to := r.engine, r.first.response, r.peer.Endpoint; response != nil && !r.first.repeating {
			r.first.repeating = true
			t.responses.add(func() { t.respondAgain(r, func() { e.resend(response, to) }) })
		}
		return true
	}
	r.first.theirs, r.first.response = slices.Clone(datagram), nil
	if e, first := r.engine, (&initiation{r.first.theirs, from}); last == nil {
		t.respondSoon(e, first)
	}
	return last == nil
}

func (t *Tunnel) respondAgain(r *route, send func()) {
	t.mu.Lock()
	due := r.first.repeating // unless the session has begun, or the peer has gone
	r.first.repeating = false
	t.mu.Unlock()
	if due {
		send()
	}
}

// receivedResponse reports whether WireGuard may get a response. It gets no copy, since two of its
// workers could each take one at the same moment, and begin two sessions with the same keys.
func (t *Tunnel) receivedResponse(from netip.AddrPort, datagram []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.addedAt[from]; r != nil {
		if bytes.Equal(r.response, datagram) {
			return false
		}
		r.response, r.standbyAnswered = slices.Clone(datagram), true
	}
	t.noteResponse(from, datagram)
	return true
}

// noteResponse heeds a response that names the initiation in flight. WireGuard refuses any other.
func (t *Tunnel) noteResponse(from netip.AddrPort, response []byte) {
	r := t.opening[from]
	if r == nil || r.first.initiation == nil || !bytes.Equal(answeredIndex(response), index(r.first.initiation)) {
		return
	}
	r.first.initiation, r.first.answered = nil, true
	if bytes.Compare(t.public[:], r.peer.Key[:]) < 0 {
		r.first.restartAt = time.Now().Add(restartAfter)
		t.wake(r, r.first.restartAt)
	}
}

// receivedCookie heeds a demand that names the initiation in flight.
func (t *Tunnel) receivedCookie(from netip.AddrPort, demand []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.opening[from]
	if r != nil && r.first.initiation != nil && bytes.Equal(index(demand), index(r.first.initiation)) {
		t.restartWithCookie(r)
	}
}

func (t *Tunnel) restartWithCookie(r *route) {
	r.first.initiation, r.first.cookie, r.first.restartAt = nil, true, time.Now().Add(restartAfter)
	t.wake(r, r.first.restartAt)
}

// index is the number that an initiator gave its handshake.
func index(datagram []byte) []byte { return datagram[4:8] }

// answeredIndex is the index of the initiation that a response is for.
func answeredIndex(response []byte) []byte { return response[8:12] }

// reviewOpening returns what to do for the first handshake, outside the lock.
func (t *Tunnel) reviewOpening(r *route, now time.Time) func() {
	first, engine, peer := &r.first, r.engine, r.peer
	switch {
	case !first.restartAt.IsZero() && now.Before(first.restartAt):
		t.wake(r, first.restartAt)
	case !first.restartAt.IsZero() && (!first.respondedAt.IsZero() || first.cookie):
		*first = firstHandshake{theirs: first.theirs}
		return func() { t.restartHandshake(r) }
	case first.initiation == nil || first.pause > silentAfter:
	case now.Before(first.resendAt):
		t.wake(r, first.resendAt)
	default:
		first.pause *= 2
		first.resendAt = now.Add(first.pause)
		t.wake(r, first.resendAt)
		initiation := first.initiation
		return func() { engine.resend(initiation, peer.Endpoint) }
	}
	return nil
}

// restartHandshake also sends the held packets again. On a slow machine the
// old handshake may yet have finished, and taken them into a doomed session.
// Dropping the session and sending again are one step under mu. A packet from the peer
// in between would discard the held packets, just when WireGuard has lost its own copies.
func (t *Tunnel) restartHandshake(r *route) {
	initiate := func() {}
	t.control.Lock()
	t.mu.Lock()
	if t.peers[r.peer.Key] == r && r.heard.IsZero() {
		initiate = r.engine.dropSession(r.peer.Key)
		t.cameOut(r, r.share.entered)
		t.sendHeld(r, time.Now())
	}
	t.mu.Unlock()
	t.control.Unlock()
	initiate()
}
