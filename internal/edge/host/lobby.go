package host

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"runtime"
	"time"

	"meshlock/internal/core/trust"
)

const (
	// maxTurns is as many greetings as leave the lobby at once, and maxGreeters as many as are then
	// answered at once. More would outrun the node's one loop, which spends longer on a caller.
	maxTurns, maxGreeters = 16, 2
	// maxAhead is how many new links may wait for the node before no more greetings are answered.
	// It is about a WAN round trip of work, or the node would idle while the next ones shake hands.
	maxAhead = 256
	// asideShare is how many new greetings at most are answered before one that is set aside.
	asideShare = 16
	// roundShare is how many new greetings of one address are answered in a round.
	roundShare = 4

	// A server's greeting goes first. Anyone can claim that, so one may for each jumpEvery, and maxJumps at once.
	jumpEvery, maxJumps = 20 * time.Millisecond, 64
	claimedFor          = 10 * time.Minute

	recordHeader    = 5
	handshakeRecord = 22
	maxGreeting     = 4 << 10
)

// busyAlert is TLS's internal_error, with which 0.6.0 also ends a handshake that waited too long.
const busyAlert = "\x15\x03\x01\x00\x02\x02\x50"

var errBadGreeting = errors.New("the other end must start with one small TLS record")

// A lobby holds the accepted connections that have sent a TLS greeting, until the node can finish their
// handshakes. Until then one costs no goroutine and no arithmetic. Addresses take turns.
//
// A burst is answered in order. But a greeting that has waited for most of the patience shows a lasting
// overload, in which order would only make every caller late. Its address's greetings are set aside, and while any
// are, so is each that has waited a little. A caller that was shed says so, and is set aside at once, so that it cannot
// prolong an overload for new callers, even at its own address. Those set aside get the turns that are left over, one at a time.
// The rest are shed when the patience ends. Holding them until then keeps their callers from trying again.
type lobby struct {
	waiting, aside waitingRoom[greeting]
	patience       time.Duration
	// servers go first, however far behind the node is. By the uptime jumpsEarned, all that did will have been earned.
	servers     []greeting
	jumpsEarned time.Duration
	// owed counts towards a turn for those set aside, whom new greetings would otherwise starve.
	// They get one for each asideShare.
	owed int
	// A round gives each address that is set aside one turn. This one has so many left, and had counts its turns for new greetings.
	round int
	had   map[netip.Addr]int
	// claimed has the addresses that have lately said that they are servers', and not proved it.
	claimed recent
	// room is how many more it may hold.
	room int
	// crowded is the address that seems to hold the most. It gives way first.
	crowded netip.Addr
	// turns is how many more greetings may be answered now. A turn
	// ends before the next read, so a slow client cannot hold it.
	turns int
	// ahead counts the new links that wait for the node.
	ahead int
}

func newLobby(limits Limits) lobby {
	return lobby{patience: limits.Handshake * 4 / 5, room: max(limits.Links/2, maxAhead), turns: maxTurns}
}

type greeting struct {
	*transport
	source netip.Addr
	since  time.Duration
}

func (b *lobby) enter(g greeting, c claim) {
	switch b.room--; {
	case c == claimAgain:
		b.aside.add(g.source, g)
	case c == claimServer && b.mayJump(g):
		b.servers = append(b.servers, g)
	default:
		b.waiting.add(g.source, g)
	}
	if b.held(g.source) >= b.held(b.crowded) {
		b.crowded = g.source
	}
}

// mayJump spends the allowance of servers. Half of it is kept from addresses whose last claim is not proved.
func (b *lobby) mayJump(g greeting) bool {
	source, allowance := netip.AddrPortFrom(g.source, 0), maxJumps*jumpEvery
	if b.claimed.has(source, g.since, claimedFor) {
		allowance /= 2
	}
	if b.waiting.has(g.source) || b.jumpsEarned >= g.since+allowance {
		return false
	}
	b.claimed.add(source, g.since, claimedFor)
	b.jumpsEarned = max(b.jumpsEarned, g.since) + jumpEvery
	return true
}

func (b *lobby) held(source netip.Addr) int {
	return len(b.waiting.bySource[source]) + len(b.aside.bySource[source])
}

func (b *lobby) empty() bool { return len(b.servers) == 0 && b.waiting.empty() && b.aside.empty() }

// next takes out a greeting that is to be answered, in a turn of its own, or else shed.
func (b *lobby) next(now time.Duration) (g greeting, answer, found bool) {
	for !b.waiting.empty() && b.mustSetAside(now-b.waiting.first().since) {
		source, queue := b.waiting.pop()
		b.aside.add(source, queue...)
	}
	switch {
	case len(b.servers) > 0 && b.turns > 0:
		g, answer, b.servers[0] = b.servers[0], true, greeting{}
		b.servers = b.servers[1:]
	case b.room < 0 && len(b.waiting.bySource[b.crowded]) > 1:
		g = b.waiting.takeOldest(b.crowded)
	case b.room < 0 && len(b.aside.bySource[b.crowded]) > 1:
		g = b.aside.takeOldest(b.crowded)
	case !b.aside.empty() && (b.room < 0 || now-b.aside.first().since > b.patience):
		g = b.aside.takeOldest(b.aside.order[0])
	case b.empty() || b.turns == 0 || b.ahead >= maxAhead:
		return g, false, false
	case !b.waiting.empty() && !b.aside.empty() && b.owed >= asideShare:
		g, answer, b.owed = b.takeAside(), true, 0
	case !b.waiting.empty():
		g, answer = b.takeWaiting(), true
	case b.ahead >= maxAhead/16 || b.turns < maxTurns:
		return g, false, false // one that is late already must not make the next caller wait
	default:
		g, answer = b.takeAside(), true
	}
	if b.room++; answer {
		b.turns--
	}
	return g, answer, true
}

// takeWaiting takes the oldest greeting of the address whose turn it is. If that has had its share of the round, it takes one that is set aside.
func (b *lobby) takeWaiting() (g greeting) {
	source, queue := b.waiting.pop()
	others := len(b.aside.order)
	if b.aside.has(source) {
		others--
	}
	if b.round = min(b.round, others); b.round == 0 {
		b.round, b.had = others, map[netip.Addr]int{}
	}
	if b.had[source] == roundShare {
		b.waiting.putBack(source, queue)
		return b.takeAside()
	}
	b.had[source]++
	g, queue[0] = queue[0], greeting{}
	b.waiting.putBack(source, queue[1:])
	b.owed = min(b.owed+1, asideShare)
	return g
}

// takeAside takes the newest greeting of the address whose turn it is.
func (b *lobby) takeAside() (g greeting) {
	b.round = max(0, b.round-1)
	source, queue := b.aside.pop()
	last := len(queue) - 1
	g, queue[last] = queue[last], greeting{}
	b.aside.putBack(source, queue[:last])
	return g
}

func (b *lobby) mustSetAside(waited time.Duration) bool {
	if b.aside.empty() {
		return waited > b.patience*3/4 || b.room < 0
	}
	return waited > b.patience/8
}

// enterLobby waits for an accepted connection's greeting.
func (t *transport) enterLobby() {
	t.stir()
	record, err := readGreeting(t)
	if err != nil {
		t.refuse(err)
		return
	}
	h, c := t.host, claimIn(record)
	t.greeting = record
	h.mu.Lock()
	if c == claimServer && h.links.favourite == nil {
		c = claimNothing
	}
	h.lobby.enter(greeting{t, t.link.source, h.Uptime()}, c)
	h.mu.Unlock()
	h.usher()
}

// readGreeting returns at least the first record.
func readGreeting(from io.Reader) ([]byte, error) {
	record := make([]byte, 352) // ours fits
	n, err := io.ReadAtLeast(from, record, recordHeader)
	if err != nil {
		return nil, err
	}
	size := recordHeader + int(binary.BigEndian.Uint16(record[3:]))
	if record[0] != handshakeRecord || size > maxGreeting {
		return nil, errBadGreeting
	}
	record = append(record[:n], make([]byte, max(0, size-n))...)
	_, err = io.ReadFull(from, record[n:])
	return record, err
}

// usher follows whatever may let a greeting out of the lobby.
func (h *Host) usher() {
	for {
		h.mu.Lock()
		g, answer, found := h.lobby.next(h.Uptime())
		if answer {
			g.queued = !h.lobby.empty()
		} else if found {
			h.links.refused++
		}
		h.mu.Unlock()
		switch {
		case !found:
			return
		case answer:
			spawn(g.answer)
		default:
			_, _ = g.send([]byte(busyAlert)) // the caller also notices the end
			g.link.abort(ErrCrowded)
		}
	}
}

func (t *transport) answer() {
	t.hasTurn = true
	if t.queued {
		runtime.Gosched() // Go would run this before the goroutines that sockets have woken, which finish earlier handshakes
	}
	t.host.greeters <- struct{}{}
	if err := t.handshake(trust.PublicKey{}); err != nil {
		t.refuse(err)
	}
}

func (t *transport) endTurn() {
	if h := t.host; t.hasTurn {
		t.hasTurn = false
		<-h.greeters
		h.mu.Lock()
		h.lobby.turns++
		h.mu.Unlock()
		h.usher()
	}
}

func (t *transport) refuse(cause error) {
	t.host.Log().Debug("refused a link", "from", t.RemoteAddr(), "error", cause)
	t.link.abort(cause)
}
