// Package summons lets a signer ask whether some machines are running, by a path that the coordinator has no part in.
//
// A poll goes down the tree from the replicas, so they can drop the answer of any machine. A summons goes from
// the signer to its own few machines and to the relays, and machines flood it along their standing links. Those links
// are dialled from behind NAT, so it reaches hidden depots too. Each answer goes back the way that the summons came.
// It also goes to one more parent or relay that brought the summons, so one lying parent cannot hide a machine. For two, see unheard.go.
// No replica is sent a summons, and none is taken from a replica.
//
// A summons is signed, and each signer has room for its own. So nobody else can crowd a signer's summons out.
package summons

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// Life is how long a node carries the answers to a summons. It carries those of MaxOpen for each signer.
	Life, MaxOpen = 10 * time.Second, 16
	// serialMemory is how long a signer whose clock has been set back goes unheard.
	serialMemory = 24 * time.Hour
	// maxBacklog is the queue, in bytes, above which a link gets no more of this package's messages.
	maxBacklog = 256 << 10
	// maxPassed is the answers that a node remembers for one summons.
	maxPassed = 1024
)

// A Router is one node's part in the flood. Call its methods only from the node's Env.
type Router struct {
	table *neighbour.Table
	// answer returns this machine's answer, or nil if it is not summoned.
	answer  func(*wire.Summons) *wire.Here
	open    []*route
	closed  map[trust.SignerID]closedSerial
	hearing hearing
}

// A route takes the answers to one summons a step nearer to its signer.
type route struct {
	signer  trust.SignerID
	nonce   [16]byte
	deliver func(*wire.Here)
	// first brought the summons, and second is another way back, or nil.
	first, second *neighbour.Peer
	// own is this machine's answer, or nil. Passed holds the answers that have gone on, so that none goes round in a circle.
	own    *wire.Here
	passed map[wire.Here]bool
}

// pass sends an answer on. One that the route has no room to remember takes only the first way, which has no circles.
func (t *route) pass(m *wire.Here) {
	if t.passed[*m] {
		return
	}
	t.deliver(m)
	if len(t.passed) < maxPassed {
		t.passed[*m] = true
		send(t.second, m)
	}
}

func send(to *neighbour.Peer, answer *wire.Here) {
	if to != nil && answer != nil && to.Attached() && to.Link.Backlog() < maxBacklog {
		node.Send(to.Link, answer)
	}
}

// closedSerial is the highest serial among the summonses of one signer that have ended here.
type closedSerial struct {
	serial uint64
	until  time.Duration
}

// NewRouter returns a router on a node's links.
func NewRouter(table *neighbour.Table, answer func(*wire.Summons) *wire.Here) *Router {
	return &Router{table: table, answer: answer, hearing: hearing{since: table.Env.Uptime()}}
}

// Summon floods a signer's own summons. For some seconds deliver gets the answers, unverified.
func (r *Router) Summon(m *wire.Summons, deliver func(*wire.Here)) { r.flood(m, nil, deliver) }

// Summoned takes a summons from a link.
func (r *Router) Summoned(from *neighbour.Peer, m *wire.Summons) {
	if open := r.find(m.Signer, m.Nonce); open != nil {
		if !r.table.Server && open.second == nil && from != open.first && (r.table.IsTwin(from) || r.table.LeadsToRelay(from)) && !r.table.InAuthority(from) {
			open.second = from
			send(from, open.own)
		} else if from != open.first && from != open.second && r.table.LeadsToRelay(from) { // both parents may have been quicker
			send(from, open.own)
		}
		return
	}
	if r.table.Server || !r.hasRoomFor(m) || !r.isGenuine(from, m) {
		return
	}
	opened := r.flood(m, from, func(answer *wire.Here) { send(from, answer) })
	opened.own = r.answer(m)
	send(from, opened.own)
	if opened.own != nil && !m.Missed.Has(opened.own.Slot) {
		r.hearing.note(m.Signer, m.Serial)
	}
}

// Answered takes an answer from a link.
func (r *Router) Answered(m *wire.Here) {
	if open := r.find(m.Signer, m.Nonce); open != nil {
		open.pass(m)
	}
}

func (r *Router) find(signer trust.SignerID, nonce [16]byte) *route {
	for _, open := range r.open {
		if open.signer == signer && open.nonce == nonce {
			return open
		}
	}
	return nil
}

func (r *Router) hasRoomFor(m *wire.Summons) bool {
	count := 0
	for _, open := range r.open {
		if open.signer == m.Signer {
			count++
		}
	}
	return count < MaxOpen && m.Serial > r.lastClosed(m.Signer)
}

func (r *Router) lastClosed(signer trust.SignerID) uint64 {
	if last := r.closed[signer]; r.table.Env.Uptime() < last.until {
		return last.serial
	}
	return 0
}

// isGenuine also bounds the size by the roster's, with room for a node that is behind.
func (r *Router) isGenuine(from *neighbour.Peer, m *wire.Summons) bool {
	head := r.table.Sight()
	signer := head.Authority().Active(m.Signer)
	if signer == nil || r.table.InAuthority(from) && from.Link.Peer() != signer.SealingKey {
		return false
	}
	return max(len(m.Slots), len(m.Missed)) <= 64+2*int(head.Summary.Slots)/wire.SlotsPerGroup && r.table.Verifier.Verify(signer.SealingKey, m.Statement(head.Network), m.Signature)
}

func (r *Router) flood(m *wire.Summons, from *neighbour.Peer, deliver func(*wire.Here)) *route {
	opened, serial := &route{signer: m.Signer, nonce: m.Nonce, deliver: deliver, first: from, passed: map[wire.Here]bool{}}, m.Serial
	r.open = append(r.open, opened)
	r.table.Env.After(Life, func() { r.close(opened, serial) })
	frame := wire.Encode(m)
	for _, p := range r.table.Peers() {
		if p != from && p.Standing() && !r.table.InAuthority(p) && p.Link.Backlog() < maxBacklog {
			r.table.Send(p, frame)
		}
	}
	return opened
}

func (r *Router) close(ended *route, serial uint64) {
	r.open = slices.DeleteFunc(r.open, func(open *route) bool { return open == ended })
	if r.closed == nil {
		r.closed = map[trust.SignerID]closedSerial{}
	}
	r.closed[ended.signer] = closedSerial{max(serial, r.lastClosed(ended.signer)), r.table.Env.Uptime() + serialMemory}
}
