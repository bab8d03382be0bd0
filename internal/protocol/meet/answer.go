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
	// maxAnswers bounds the unconfirmed answers of one answerLife, and maxRings the rings that are remembered of one Call.
	maxAnswers, maxRings = 1 << 14, 2 * circuit.PerDepot
)

// An answer is a Call that has been answered, and not yet confirmed.
type answer struct {
	caller   uint32
	datagram []byte
	channel  *greeting.Channel
	// shown is the fingerprint of the credential in the datagram.
	shown      [16]byte
	at, waited time.Duration
	rings      []ring
	// nextDialAt is when the last copy that left on a link has had its time.
	nextDialAt time.Duration
}

// A ring is one relay's word that it has brought a Call, and from which address. That is unset if there is no direct path to try.
type ring struct {
	relay trust.Relay
	name  string
	from  netip.AddrPort
	// linksOnly says that the caller wants no UDP.
	linksOnly bool
}

// answers are kept in two generations, so that one timer forgets them all.
type answers struct {
	recent, older map[greeting.ID]*answer
}

// An arrival is one copy of a Call. It came from an address, or else in a relay's ring.
type arrival struct {
	call []byte
	at   time.Duration
	// waited is how long it has been held while the machine caught up.
	waited time.Duration
	from   netip.AddrPort

	ring  *wire.DatagramRing
	relay trust.Relay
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

// Rung takes a Call that a relay has brought.
func (m *Meetings) Rung(r *wire.DatagramRing, relay trust.Relay) {
	if r.Ticket != 0 && greeting.IsCall(r.Call) {
		m.called(arrival{call: r.Call, at: m.Uptime(), ring: r, relay: relay})
	}
}

func (m *Meetings) called(in arrival) {
	if m.cfg.Tunnel == nil || m.own == nil {
		return
	}
	m.serveWaiting()
	busy := m.busy() && m.answers.find(greeting.IDOf(in.call)) == nil
	if m.serve(in, busy); busy {
		m.enqueue(in)
		m.serveWaiting() // which sets the timer
	}
}

func (m *Meetings) serve(in arrival, busy bool) {
	defer m.charge(m.Uptime())
	response, a := m.respond(in, busy)
	switch {
	case response == nil:
	case in.ring != nil:
		m.answerRing(in, response, a, busy)
	default:
		if a != nil {
			m.cfg.Tunnel.Listen()
		}
		m.SendProbe(in.from, response)
	}
}

// answerRing sends to the relay first, as a caller does. Further rings for one Call show that UDP has not carried the Answer.
func (m *Meetings) answerRing(in arrival, response []byte, a *answer, busy bool) {
	r, hints := in.ring, greeting.HintsOf(in.call)
	linksOnly := hints&greeting.LinksOnly != 0
	deaf := hints&greeting.Unconfirmed != 0 && !m.hadUDPSince(m.Uptime()-longestLead) // by UDP its Answer would win again
	onLink := linksOnly || deaf || hints&greeting.DepotOnLinks != 0 || m.LacksUDP()
	var link *relayLink
	switch {
	case a != nil && (onLink || m.doubtsUDP(len(a.rings))):
		link = m.linkInTurn(in.relay, &a.nextDialAt)
	case a == nil && (onLink || !busy && greeting.ReasonIn(response) != greeting.Behind && m.Uptime() >= m.udp.worksUntil): // its caller is about to dial in any case
		link = m.linkTo(in.relay)
	}
	request := m.seal(in.relay, &greeting.Request{Callee: r.Callee, Ticket: r.Ticket, Datagram: response})
	if !linksOnly && !deaf {
		m.request(in.relay, request, nil)
	}
	if link != nil {
		m.request(in.relay, request, link)
	}
	if a == nil {
		return
	}
	rung := ring{relay: in.relay, name: r.Name, linksOnly: linksOnly}
	if hints&(greeting.LinksOnly|greeting.CallerOnLink) == 0 && m.usable(r.From) {
		rung.from = r.From
		m.cfg.Tunnel.SendDatagram(lane.Origin{From: r.From}, greeting.AsPunch(response))
	}
	a.rings = append(a.rings[max(0, len(a.rings)+1-maxRings):], rung)
}

// respond returns an Answer and its record, or a Decline, or nothing. Each copy of a Call gets the same Answer, and costs no cryptography.
func (m *Meetings) respond(from arrival, busy bool) ([]byte, *answer) {
	id := greeting.IDOf(from.call)
	if a := m.answers.find(id); a != nil {
		return a.datagram, a
	}
	if m.sessions[id] != nil {
		return nil, nil
	}
	if busy { // opening all the copies of a rush could leave the machine no time to serve any
		return m.party.Decline(m.fingerprint, id, greeting.Busy), nil
	}
	in := m.party.ReadCall(from.call, m.fingerprint)
	outdated := in == nil && m.previous != [16]byte{}
	if outdated { // the caller's roster may be from before this machine's last rotation
		in = m.party.ReadCall(from.call, m.previous)
	}
	switch {
	case in == nil && (from.ring != nil || m.soleWay()):
		// The Call is surely for this machine, and not for one with the same address behind another NAT. Its caller gets what a busy machine tells anybody.
		return m.party.Decline(m.fingerprint, id, greeting.Busy), nil
	case in == nil, m.confirming(in.Caller.Slot):
		return nil, nil
	}
	own, waits := m.cfg.Gate.Greeting(), in.Caller.Since != 0
	if own == nil || outdated && !waits {
		return in.Decline(greeting.UseLink), nil
	}
	if !m.cfg.Gate.Expects(in.Caller, from.waited) {
		if !waits || !m.cfg.Gate.CatchesUp(in.Caller.Slot, in.Caller.Since) {
			return in.Decline(greeting.UseLink), nil
		}
		m.hold(from, in.Caller)
		return in.Decline(greeting.Behind), nil
	}
	a := &answer{caller: in.Caller.Slot, shown: m.fingerprint, at: m.Uptime(), waited: from.waited}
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
	return c != nil && c.state == confirming && c.Lead() > 0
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

// confirmed lets a caller in if it passes the gate. An answer is spent by its first genuine Confirm.
func (m *Meetings) confirmed(from way, confirm []byte) {
	defer m.charge(m.Uptime())
	a := m.answers.find(greeting.IDOf(confirm))
	if a == nil {
		return
	}
	tag := lane.TagOf(confirm)
	rung, rang := ringFrom(a.rings, from.From)
	if tag != 0 && !rang || tag == 0 && from.link != nil {
		return
	}
	theirs := a.channel.ReadConfirm(confirm)
	if theirs == nil || theirs.Credential.Slot != a.caller || !theirs.Relayed && tag != 0 {
		return
	}
	if from.link == nil && theirs.Relayed {
		m.noteUDP()
	} else if from.link != nil && !rung.linksOnly {
		m.noteNoUDP(a.at)
	}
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
	admit := m.judge(theirs, a.at, a.waited)
	if admit != nil && a.shown == m.fingerprint && admit(s) == nil {
		s.acknowledge(from, tag)
		return
	}
	refusal := a.channel.Note(greeting.Note{Kind: greeting.Refused})
	tag.Mark(refusal)
	m.send(from, refusal)
}
