package meet

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// An answer waits for its Confirm for answerLife at least, and for twice that at most. A full line can hold a datagram for many seconds.
	answerLife = 2 * circuit.KeepAlive
	// Only if more than maxAnswers stay unconfirmed in that time are the older ones forgotten sooner.
	maxAnswers = 1 << 14
)

// An answer is a Call that has been answered, and not yet confirmed.
type answer struct {
	caller   uint32
	datagram []byte
	channel  *greeting.Channel
	// shown is the fingerprint of the credential in the datagram.
	shown [16]byte
	at    time.Duration
	// rings has each relay's latest. The Confirm may come through any of them.
	rings []ring
	// rounds counts the times that it has been sent to relays, and roundAt is the last. Rings that come in a bunch are one round.
	rounds  int
	roundAt time.Duration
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
	// request is the Answer as it was sealed for the ring's ticket.
	ticket  uint64
	request []byte
}

// sealedFor returns the request that a copy of a ring has already been answered with, or nil.
func (a *answer) sealedFor(in arrival) []byte {
	if a == nil {
		return nil
	}
	for _, r := range a.rings {
		if r.relay.Machine == in.relay.Machine && r.ticket == in.ring.Ticket {
			return r.request
		}
	}
	return nil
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

func (s *answers) forget(id greeting.ID) {
	delete(s.recent, id)
	delete(s.older, id)
}

// Unconfirmed lists the slots of the callers that have been answered. A Confirm waits for no page, so they need theirs as peers do.
func (m *Meetings) Unconfirmed() (slots []uint32) {
	for _, generation := range []map[greeting.ID]*answer{m.answers.recent, m.answers.older} {
		for _, a := range generation {
			slots = append(slots, a.caller)
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func (m *Meetings) keep(id greeting.ID, a *answer) {
	s := &m.answers
	if len(s.recent) >= maxAnswers {
		s.older, s.recent = s.recent, nil
	}
	if s.recent == nil {
		if s.older == nil {
			m.After(answerLife, m.forgetAnswers)
		}
		s.recent = map[greeting.ID]*answer{}
	}
	s.recent[id] = a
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
		m.called(arrival{call: r.Call, at: m.Arrived(), ring: r, relay: relay})
	}
}

func (m *Meetings) called(in arrival) {
	if m.cfg.Tunnel == nil || m.own == nil {
		return
	}
	id := greeting.IDOf(in.call)
	switch a := m.answers.find(id); {
	case m.sessions[id] != nil:
	case a != nil && (in.ring == nil || a.sealedFor(in) != nil):
		m.reply(in, a.datagram, a)
	case a != nil, in.ring != nil && m.behind.holds(id):
		m.queue.repeats.add(in, in.at)
	default:
		if in.ring == nil && m.busy() {
			m.sayBusy(id, in.from)
		}
		m.queue.calls.add(in, in.at)
	}
	m.serveWaiting()
}

// sayBusy keeps that word off the loop if it can. Each caller that waits needs it again and again, which in a long rush would take all the loop's time.
// It never goes through a relay, where it would cost as much as the Answer.
func (m *Meetings) sayBusy(id greeting.ID, to netip.AddrPort) {
	party, own := m.party, m.fingerprint
	decline := func() []byte { return party.Decline(own, id, greeting.Busy) }
	if aside, ok := m.Env.(node.Aside); ok {
		aside.SendAside(to, decline)
	} else {
		m.SendProbe(to, decline())
	}
}

// serveCalls decides on each Call, makes the new Answers on all the cores, and then replies.
func (m *Meetings) serveCalls(calls []arrival) {
	declines, answers := make([][]byte, len(calls)), make([]*answer, len(calls))
	var arithmetic []func()
	for i, in := range calls {
		var write func()
		if declines[i], answers[i], write = m.respond(in); write != nil {
			arithmetic = append(arithmetic, write)
		}
	}
	parallel.For(len(arithmetic), func(i int) { arithmetic[i]() })
	for i, in := range calls {
		switch a := answers[i]; {
		case declines[i] != nil:
			m.reply(in, declines[i], nil)
		case a != nil && a.channel != nil:
			m.reply(in, a.datagram, a)
		case a != nil: // the caller's key is a weak one
			m.answers.forget(greeting.IDOf(in.call))
		}
	}
}

func (m *Meetings) reply(in arrival, response []byte, a *answer) {
	if in.ring != nil {
		m.answerRing(in, response, a)
		return
	}
	if a != nil {
		m.cfg.Tunnel.Listen()
	}
	m.SendProbe(in.from, response)
}

// answerRing sends to the relay first, as a caller does. Later rings for one Call show that UDP has not carried the Answer.
// Those that have waited together for a slow machine show nothing.
func (m *Meetings) answerRing(in arrival, response []byte, a *answer) {
	r, hints := in.ring, greeting.HintsOf(in.call)
	linksOnly := hints&greeting.LinksOnly != 0
	deaf := hints&greeting.Unconfirmed != 0 && !m.hadUDPSince(m.Uptime()-longestLead) // by UDP its Answer would win again
	bunched := a != nil && a.rounds > 0 && m.Uptime()-a.roundAt < resendAfter/4
	if a != nil && !bunched {
		a.rounds, a.roundAt = a.rounds+1, m.Uptime()
	}
	advised := hints&greeting.DepotOnLinks != 0 && !bunched && m.Uptime() >= m.udp.worksUntil // a relay may only have taken slowness for that
	onLink := linksOnly || deaf || advised || m.LacksUDP()
	var link *relayLink
	switch {
	case a != nil && (onLink || m.doubtsUDP(a.rounds-1, a.at)):
		link = m.linkInTurn(in.relay, &a.nextDialAt, onLink)
	case a == nil && (onLink || !m.behind.holds(greeting.IDOf(in.call)) && m.Uptime() >= m.udp.worksUntil): // its caller is about to dial in any case
		link = m.linkTo(in.relay)
	}
	request := a.sealedFor(in)
	if request == nil {
		request = m.seal(in.relay, &greeting.Request{Callee: r.Callee, Ticket: r.Ticket, Datagram: response})
	}
	if !linksOnly && !deaf {
		m.request(in.relay, request, nil)
	}
	if link != nil {
		m.request(in.relay, request, link)
	}
	if a == nil {
		return
	}
	rung := ring{relay: in.relay, name: r.Name, linksOnly: linksOnly, ticket: r.Ticket, request: request}
	if hints&(greeting.LinksOnly|greeting.CallerOnLink) == 0 && m.usable(r.From) {
		rung.from = r.From
		m.cfg.Tunnel.SendDatagram(lane.Origin{From: r.From}, greeting.AsPunch(response))
	}
	if i := slices.IndexFunc(a.rings, func(r ring) bool { return r.relay.Machine == in.relay.Machine }); i >= 0 {
		a.rings[i] = rung
	} else {
		a.rings = append(a.rings, rung)
	}
}

// respond returns a Decline, or the record of an Answer, or nothing. Each copy of a Call gets the same record.
// A new record is empty until write has run, which any goroutine may do.
func (m *Meetings) respond(from arrival) (decline []byte, a *answer, write func()) {
	id := greeting.IDOf(from.call)
	if a := m.answers.find(id); a != nil || m.sessions[id] != nil {
		return nil, a, nil
	}
	in := m.party.ReadCall(from.call, m.fingerprint)
	outdated := in == nil && m.previous != [16]byte{}
	if outdated { // the caller's roster may be from before this machine's last rotation
		in = m.party.ReadCall(from.call, m.previous)
	}
	switch {
	case in == nil && (from.ring != nil || m.soleWay()):
		// The Call is surely for this machine, and not for one with the same address behind another NAT. Its caller gets what a busy machine tells anybody.
		return m.party.Decline(m.fingerprint, id, greeting.Busy), nil, nil
	case in == nil, m.confirming(in.Caller.Slot):
		return nil, nil, nil
	}
	own, waits := m.cfg.Gate.Greeting(), in.Caller.Since != 0
	if own == nil || outdated && !waits {
		return in.Decline(greeting.UseLink), nil, nil
	}
	if !m.cfg.Gate.Expects(in.Caller, from.waited) {
		if !waits || !m.cfg.Gate.CatchesUp(in.Caller.Slot, in.Caller.Since) {
			return in.Decline(greeting.UseLink), nil, nil
		}
		return in.Decline(m.hold(from, in.Caller)), nil, nil
	}
	a = &answer{caller: in.Caller.Slot, shown: m.fingerprint, at: m.Uptime()}
	m.keep(id, a)
	m.queue.awaited++
	answer := in.Prepare(own)
	return nil, a, func() { a.datagram, a.channel = answer() }
}

// confirming reports whether this machine's own Confirm is on its way to a slot. A Call from there has crossed it.
func (m *Meetings) confirming(slot uint32) bool {
	c := m.calling[slot]
	return c != nil && c.state == confirming && c.Lead() > 0
}
