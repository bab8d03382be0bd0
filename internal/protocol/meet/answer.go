package meet

import (
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/wire"
)

const (
	// An answer waits for its Confirm for answerLife at least, and for twice that at most. A full line can hold a datagram for many seconds.
	answerLife = 2 * circuit.KeepAlive
	// maxAnswers bounds the unconfirmed answers of one answerLife, and maxRings the rings that one Call is answered for.
	maxAnswers, maxRings = 1 << 14, 2 * circuit.PerDepot
	// Callers must leave the machine's other work one part of time for every restShare that they take.
	// While they owe more than maxRestOwed, Confirms wait and Calls are declined. So no denial waits long behind them.
	restShare, maxRestOwed = 16, 2 * time.Millisecond
	// Work for one caller that took over longestWork has mostly waited for the processor, which is no sign of a crowd.
	longestWork = 2 * time.Millisecond
	// Calls pass the machine's other work, and Confirms do not. So Calls are declined too while over maxUnread datagrams wait there.
	maxUnread = 128
	// maxQueued is a few seconds' Calls.
	maxQueued = 8192
	// A Call that has waited for longestQueued is dropped, since its caller would give up before the contact was of use.
	longestQueued = 2500 * time.Millisecond
)

// An answer is a Call that has been answered, and not yet confirmed.
type answer struct {
	caller   uint32
	datagram []byte
	channel  *greeting.Channel
	// shown is the fingerprint of the credential in the datagram.
	shown [16]byte
	at    time.Duration
	rings []ring
}

// A ring is one relay's word that it has brought a Call, and from which address.
type ring struct {
	relay trust.Relay
	name  string
	from  netip.AddrPort
}

// answers are kept in two generations, so that one timer forgets them all.
type answers struct {
	recent, older map[greeting.ID]*answer
	// restUntil is when callers will have left the machine as much time as they owe it.
	restUntil time.Duration
	// waiting are the Confirms that wait for that, in order.
	waiting []func()
	// queue has the Calls that were told that the machine is busy, and queued their IDs. They are answered in order,
	// since of callers that only try again at random, some would stay unlucky for many times the queue's length.
	queue  []queuedCall
	queued map[greeting.ID]bool
	// dropped has those that waited too long, and droppedEarlier those of the generation before. Their callers are not queued again.
	dropped, droppedEarlier map[greeting.ID]bool
	// resting is set while a timer will serve them.
	resting bool
}

type queuedCall struct {
	from netip.AddrPort
	call []byte
	at   time.Duration
}

func (s *answers) enqueue(from netip.AddrPort, call []byte, now time.Duration) {
	id := greeting.IDOf(call)
	if s.queued[id] || s.dropped[id] || s.droppedEarlier[id] || s.find(id) != nil || len(s.queue) >= maxQueued {
		return
	}
	if s.queued == nil {
		s.queued = map[greeting.ID]bool{}
	}
	s.queue, s.queued[id] = append(s.queue, queuedCall{from, call, now}), true
}

func (s *answers) drop(id greeting.ID) {
	if s.dropped == nil || len(s.dropped) >= 2*maxQueued {
		s.droppedEarlier, s.dropped = s.dropped, map[greeting.ID]bool{}
	}
	s.dropped[id] = true
}

func (s *answers) find(id greeting.ID) *answer {
	if a := s.recent[id]; a != nil {
		return a
	}
	return s.older[id]
}

func (m *Meetings) keep(a *answer) {
	s := &m.answers
	if s.recent == nil {
		if s.older == nil {
			m.After(answerLife, m.forgetAnswers)
		}
		s.recent = map[greeting.ID]*answer{}
	}
	s.recent[a.channel.ID] = a
}

func (m *Meetings) forgetAnswers() {
	s := &m.answers
	s.older, s.recent = s.recent, nil
	if s.older != nil {
		m.After(answerLife, m.forgetAnswers)
	}
}

// charge follows work for a caller that began at an uptime.
func (m *Meetings) charge(began time.Duration) {
	took := m.Uptime() - began
	m.answers.restUntil = max(m.answers.restUntil, began) + took + min(took, longestWork)/restShare
}

func (m *Meetings) owesRest() bool { return m.answers.restUntil-m.Uptime() > maxRestOwed }

func (m *Meetings) busy() bool { return m.full() || len(m.answers.queue) > 0 }

func (m *Meetings) full() bool {
	return m.owesRest() || len(m.answers.waiting) > 0 || m.unread.Load() > maxUnread || len(m.answers.recent) >= maxAnswers
}

// inTurn does a caller's work now, or after the machine has had its rest.
func (m *Meetings) inTurn(work func()) {
	m.answers.waiting = append(m.answers.waiting, work)
	m.serveWaiting()
}

// serveWaiting also runs for each new caller. The rest ends by the clock, so a timer that is late does not keep the machine busy.
func (m *Meetings) serveWaiting() {
	s := &m.answers
	for len(s.waiting) > 0 && !m.owesRest() {
		work := s.waiting[0]
		s.waiting = s.waiting[1:]
		work()
	}
	for len(s.queue) > 0 && !m.full() {
		next := s.queue[0]
		s.queue = s.queue[1:]
		delete(s.queued, greeting.IDOf(next.call))
		if m.Uptime()-next.at < longestQueued {
			m.reply(next.from, next.call, false)
		} else {
			s.drop(greeting.IDOf(next.call))
		}
	}
	if len(s.waiting)+len(s.queue) == 0 {
		s.waiting, s.queue, s.queued, s.dropped, s.droppedEarlier = nil, nil, nil, nil, nil
	} else if !s.resting {
		s.resting = true
		m.After(maxRestOwed, func() {
			s.resting = false
			m.serveWaiting()
		})
	}
}

// called answers a Call that came to the machine's roster address.
func (m *Meetings) called(from netip.AddrPort, call []byte) {
	m.serveWaiting()
	busy := m.busy()
	m.reply(from, call, busy)
	if busy {
		m.answers.enqueue(from, call, m.Uptime())
		m.serveWaiting() // which sets the timer
	}
}

func (m *Meetings) reply(from netip.AddrPort, call []byte, busy bool) {
	defer m.charge(m.Uptime())
	response, a := m.respond(call, busy, m.soleWay())
	if a != nil {
		m.cfg.Tunnel.Listen()
	}
	if response != nil {
		m.SendProbe(from, response)
	}
}

// Rung answers a Call that came down the tree. It sends to the relay first, as a caller does.
func (m *Meetings) Rung(r *wire.DatagramRing, relay trust.Relay) {
	m.serveWaiting()
	defer m.charge(m.Uptime())
	if r.Ticket == 0 || !m.usable(r.From) {
		return
	}
	response, a := m.respond(r.Call, m.busy(), true)
	if response == nil || a != nil && len(a.rings) >= maxRings {
		return
	}
	m.request(relay, &greeting.Request{Callee: r.Callee, Ticket: r.Ticket, Datagram: response})
	if a != nil {
		a.rings = append(a.rings, ring{relay, r.Name, r.From})
		m.cfg.Tunnel.SendDatagram(lane.Origin{From: r.From}, greeting.AsPunch(response))
	}
}

// respond returns an Answer and its record, or a Decline, or nothing. Each copy of a Call gets the same Answer.
// Meant says that the Call is surely for this machine, and not for one with the same address behind another NAT.
func (m *Meetings) respond(call []byte, busy, meant bool) ([]byte, *answer) {
	if m.cfg.Tunnel == nil || m.own == nil || len(call) != greeting.CallSize {
		return nil, nil
	}
	// A busy machine does not open the Call. Opening all the copies of a rush could leave it no time to serve any.
	if id := greeting.IDOf(call); busy && m.answers.find(id) == nil {
		return m.party.Decline(m.fingerprint, id, greeting.Busy), nil
	}
	in := m.party.ReadCall(call, m.fingerprint)
	if in == nil {
		return m.declineOutdated(call, meant), nil
	}
	if a := m.answers.find(in.ID); a != nil {
		return a.datagram, a
	}
	if m.sessions[in.ID] != nil || m.confirming(in.Caller.Slot) {
		return nil, nil
	}
	own := m.cfg.Gate.Greeting()
	if own == nil || !m.cfg.Gate.Expects(in.Caller) {
		return in.Decline(greeting.UseLink), nil
	}
	a := &answer{caller: in.Caller.Slot, shown: m.fingerprint, at: m.Uptime()}
	a.datagram, a.channel = in.Answer(own)
	if a.channel == nil {
		return nil, nil
	}
	m.keep(a)
	return a.datagram, a
}

// confirming reports whether this machine's own Confirm is on its way to a slot. A Call from there has crossed it.
func (m *Meetings) confirming(slot uint32) bool {
	c := m.calling[slot]
	return c != nil && c.session != nil && c.Lead() > 0
}

// supersedes reports whether a session stands against the Confirm of an answer. It does if it is the later contact.
// If two calls have crossed and both have been confirmed, both ends keep that of the lower slot.
// A peer that has accepted this machine's call has given up its own.
func (s *Session) supersedes(a *answer) bool {
	if s.Caller {
		return s.began >= a.at && (s.accepted || s.m.own.Slot < a.caller)
	}
	return s.began > a.at
}

// declineOutdated spares a caller its wait, if its roster is from before this machine's last rotation.
// Silence would hold links back, so a caller that knows neither fingerprint gets what a busy machine tells anybody.
func (m *Meetings) declineOutdated(call []byte, meant bool) []byte {
	if m.previous != [16]byte{} {
		if in := m.party.ReadCall(call, m.previous); in != nil {
			return in.Decline(greeting.UseLink)
		}
	}
	if meant {
		return m.party.Decline(m.fingerprint, greeting.IDOf(call), greeting.Busy)
	}
	return nil
}

// confirmed lets a caller in if it passes the gate. An answer is spent by its first genuine Confirm.
func (m *Meetings) confirmed(from lane.Origin, confirm []byte) {
	defer m.charge(m.Uptime())
	a := m.answers.find(greeting.IDOf(confirm))
	if a == nil {
		return
	}
	tag := lane.TagOf(confirm)
	if _, rang := ringFrom(a.rings, from.From); tag != 0 && !rang {
		return
	}
	theirs := a.channel.ReadConfirm(confirm)
	if theirs == nil || theirs.Credential.Slot != a.caller || !theirs.Relayed && tag != 0 {
		return
	}
	m.hear()
	delete(m.answers.recent, a.channel.ID)
	delete(m.answers.older, a.channel.ID)
	old := m.bySlot[a.caller]
	if old != nil && old.supersedes(a) {
		return
	}
	s := m.newSession(theirs, a.channel, m.Uptime()-a.at)
	s.Keep, s.began, s.rings, s.accepted = theirs.Keep, a.at, a.rings, true
	if !theirs.Relayed {
		s.Endpoint = from.From
	} else if len(a.rings) > 0 {
		s.candidate.From = a.rings[0].from
	}
	if old != nil {
		s.record.failures = old.failed().failures
	}
	s.learn(from, tag)
	admit := m.judge(theirs, a.at)
	if admit != nil && a.shown == m.fingerprint && admit(s) == nil {
		s.acknowledge(from, tag)
		return
	}
	refusal := a.channel.Note(greeting.Note{Kind: greeting.Refused})
	tag.Mark(refusal)
	m.cfg.Tunnel.SendDatagram(from, refusal)
}
