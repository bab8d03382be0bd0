package meet

import (
	"cmp"
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

const (
	// resendAfter is the least that a Call or a Confirm waits before it is sent again. After one copy for each of a depot's first relays, the waits double.
	resendAfter = 200 * time.Millisecond
	// A Call's deadline lies between these, by how long recent answers took. Silence until then nearly always means a
	// full line or a slow machine, and a link would cost either several times as much. The rest of 5 s is enough for one.
	shortestLead, longestLead = 1500 * time.Millisecond, 2 * time.Second
	// busyLead is how long a callee may go on saying that it is busy. A relay could forge that word, and so gets only longestLead.
	busyLead = 10 * time.Second
	// maxResent is how many more Calls a machine may send again than it gets answers, and each counts for resentLife at most.
	// Datagrams have no congestion control, and on a full line the copies would only queue behind their originals.
	maxResent, resentLife = 2 * circuit.PerDepot, time.Second
)

var errRefused = errors.New("the peer did not let this machine in")

// A Callee says whom to call, and how.
type Callee struct {
	Slot uint32
	// Addresses are where it may take links.
	Addresses []netip.AddrPort
	// Keep says that it is a peer on a circuit, for which a better path is wanted.
	Keep bool
	// Claim, if set, is called when an answer has passed the gate. It reports false if another contact has got so far that this one would only undo its work.
	Claim func(roundTrip time.Duration) bool
	// Hurry, if set, is called when the Call's Lead has been cut short.
	Hurry func()
	// Done is called once, unless the Call is cancelled. The session is nil if the two must use a link.
	Done func(*Session)
}

// A Call is an attempt to make a peer with datagrams. It is calling until an answer has passed the gate, and has a
// session from then on. It is in Meetings.calls until the callee acknowledges or refuses that, or its owner cancels it.
type Call struct {
	m        *Meetings
	callee   Callee
	outgoing *greeting.Outgoing
	record   record

	// untried are the relays of this round that have not been asked.
	untried []trust.Relay
	asked   []asked

	session *Session
	confirm []byte

	// The present datagram was first sent at sentAt. The timer sends it again after wait, until the deadline.
	began, sentAt, wait, deadline time.Duration
	timer                         node.Timer
	sends                         int
	// heard says that the callee or a relay has answered. Ringing and referred say that a relay has got no answer yet, and has said to use a link.
	heard, ringing, referred bool
	// sole says that traffic has no other way than the one that the Call takes.
	sole bool
}

type asked struct {
	relay trust.Relay
	key   [32]byte
	at    time.Duration
}

// Call begins a contact. It returns nil if only a link can make one.
func (m *Meetings) Call(callee Callee) *Call {
	entry := m.cfg.Head().Entry(callee.Slot)
	if m.cfg.Tunnel == nil || m.own == nil || !entry.Occupied() || m.cfg.Gate.Greeting() == nil {
		return nil
	}
	m.calling[callee.Slot].Cancel()
	now := m.Uptime()
	c := &Call{m: m, callee: callee, began: now, sentAt: now, sole: m.soleWay()}
	c.outgoing = m.party.Call(greeting.Caller{Slot: m.own.Slot, Fingerprint: m.fingerprint}, entry.Fingerprint)
	if old := m.bySlot[callee.Slot]; old != nil { // it has gone silent
		c.record = old.failed()
		if old.relay.tag != 0 { // even if the path seemed direct, for a relay can pose as that
			m.cfg.Shun(old.relay.Relay.Slot)
		}
	}
	c.deadline = now + min(max(2*c.pause(), shortestLead), longestLead)
	m.calls[greeting.IDOf(c.outgoing.Call)], m.calling[callee.Slot] = c, c
	c.send()
	return c
}

func (m *Meetings) soleWay() bool {
	return len(m.cfg.Head().Settings().Relays) == 0
}

// Lead returns how much longer links should wait for the Call. A nil Call has none. They wait for the deadline unless one end
// may have no UDP: by a relay's word, or because no datagram has lately reached this machine. A second relay then still gets its chance.
func (c *Call) Lead() time.Duration {
	if c == nil {
		return 0
	}
	until, now := c.deadline, c.m.Uptime()
	switch {
	case c.m.mute:
		return 0
	case c.session == nil && (c.referred || !c.sole && !c.m.heardWithin(circuit.UDPProofLife)):
		until = min(until, c.began+2*c.pause())
	}
	return max(0, until-now)
}

func (m *Meetings) heardWithin(d time.Duration) bool {
	return m.heardAt > 0 && m.Uptime()-m.heardAt < d
}

// hear follows a datagram that answers one of this machine's.
func (m *Meetings) hear() { m.heardAt, m.mute = max(1, m.Uptime()), false }

// Unheard reports whether the Call was made, and has had no answer. Word that a relay is ringing is none.
func (c *Call) Unheard() bool { return c != nil && !c.heard }

// Overtaken says that a link has made the contact. If no Call has been heard lately, this machine may have no UDP, and its next Call has no lead.
// Otherwise that one callee was slow, which is no reason to send every other a link.
func (c *Call) Overtaken() {
	if c.Unheard() && !c.m.heardWithin(answerLife) {
		c.m.mute = true
	}
}

// Mute reports whether no datagram has come back since a Call was overtaken.
func (m *Meetings) Mute() bool { return m.mute }

// Cancel ends the Call, and leaves any peer that it has made. It does nothing to a Call that is nil or over.
func (c *Call) Cancel() {
	if c != nil && c.m.calling[c.callee.Slot] == c {
		c.timer.Stop()
		c.deadline = 0
		delete(c.m.calls, greeting.IDOf(c.outgoing.Call))
		delete(c.m.calling, c.callee.Slot)
	}
}

// giveUp tells the owner in a later callback, since the cause may be the owner's own removal of the peer.
func (c *Call) giveUp() {
	if c.m.calling[c.callee.Slot] == c {
		c.Cancel()
		c.m.After(0, func() { c.callee.Done(nil) })
	}
}

func (c *Call) pause() time.Duration {
	if c.session != nil {
		return max(resendAfter, c.session.RoundTrip*5/4)
	}
	return max(resendAfter, c.m.roundTrip*5/4)
}

// send begins to send the Call or the Confirm.
func (c *Call) send() {
	if c.wait = c.pause(); c.sole && c.session == nil { // a copy can only follow its original, and the round trip is yet to be measured
		c.wait *= 2
	}
	c.sends = 1
	c.transmit()
	c.timer = c.m.After(c.wait, c.resend)
}

func (c *Call) resend() {
	if c.m.Uptime() >= c.deadline {
		return
	}
	if c.session != nil || c.callee.Keep || c.m.mayResend() { // a peer without UDP must not use up the copies of other calls
		c.sends++
		c.transmit()
	}
	if c.sole || c.m.Uptime()-c.sentAt >= (circuit.PerDepot-1)*c.wait {
		c.wait *= 2
	}
	c.timer = c.m.After(c.wait, c.resend)
}

// mayResend spends one of the copies that a machine may send without getting answers.
func (m *Meetings) mayResend() bool {
	now := m.Uptime()
	if m.resentUntil-now > (maxResent-1)*resentLife {
		return false
	}
	m.resentUntil = max(m.resentUntil, now) + resentLife
	return true
}

// transmit sends a Call to the relays first. Linux's NAT may otherwise give the two destinations different ports.
// Once the depot's first relays have all been asked, a copy goes through two.
func (c *Call) transmit() {
	if c.session != nil {
		c.session.sendEverywhere(c.confirm)
		return
	}
	m, relays := c.m, 1
	if len(c.untried) == 0 {
		c.untried = m.cfg.Toward(c.callee.Slot)
	}
	onlyRelays := len(c.untried) > 0 && (c.callee.Keep || c.record.holds(m.Uptime()))
	if c.sends > circuit.PerDepot && !c.callee.Keep {
		relays = 2
	} else if !onlyRelays && len(c.asked) == 0 && c.looksDirect() {
		relays = 0
	}
	for range min(relays, len(c.untried)) {
		next := asked{relay: c.untried[0], at: m.Uptime()}
		_, _ = io.ReadFull(m.Entropy(), next.key[:]) // it never fails
		c.untried, c.asked = c.untried[1:], append(c.asked, next)
		m.request(next.relay, &greeting.Request{Callee: c.callee.Slot, ReplyKey: next.key, Datagram: c.outgoing.Call})
	}
	for _, address := range c.callee.Addresses {
		if !onlyRelays {
			m.cfg.Tunnel.SendDatagram(lane.Origin{From: address}, c.outgoing.Call)
		}
	}
}

// looksDirect reports whether the callee is in this depot or has a public address, so that a relay would probably work for nothing.
func (c *Call) looksDirect() bool {
	head := c.m.cfg.Head()
	entry := head.Entry(c.callee.Slot)
	ip := entry.Address.Addr()
	return entry.Depot == head.Entry(c.m.own.Slot).Depot || ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() && !trust.MeshPrefix.Contains(ip)
}

func (c *Call) take(from lane.Origin, datagram []byte) {
	switch kind := lane.TypeOf(datagram); {
	case kind == lane.Reply:
		c.takeReply(from, datagram)
	case c.session != nil:
	case kind == lane.Decline:
		reason, direct := c.outgoing.ReadDecline(datagram), slices.Contains(c.callee.Addresses, from.From)
		if reason != 0 || c.sole && direct {
			c.declined(reason, direct)
		}
	case kind == lane.Answer && slices.Contains(c.callee.Addresses, from.From):
		c.answered(datagram, func(s *Session) {
			s.Endpoint, s.called = netip.AddrPortFrom(from.From.Addr(), s.Theirs.TunnelPort), from.From
		})
	case kind == lane.Punch && len(c.asked) > 0 && !c.record.holds(c.m.Uptime()):
		c.answered(datagram, func(s *Session) { s.candidate = candidate{Origin: from, heard: true, trial: true} })
	}
}

func (c *Call) takeReply(from lane.Origin, datagram []byte) {
	for _, a := range c.asked {
		if !slices.Contains(a.relay.Addresses, from.From) {
			continue
		}
		if reply := greeting.OpenReply(datagram, &a.key); reply != nil {
			if len(reply.Datagram) > 0 && !reply.IsRinging() {
				c.sentAt = max(c.sentAt, a.at) // the wait for other relays is no part of the round trip
			}
			c.replied(relayPath{c.m.describe(a.relay, reply.Name, from.From), reply.Tag}, reply)
			return
		}
	}
}

func (c *Call) replied(path relayPath, reply *greeting.Reply) {
	switch s := c.session; {
	case s == nil && reply.IsRinging():
		c.ringing = true
		c.m.hear()
	case s == nil && len(reply.Datagram) == 0:
		if !c.ringing { // otherwise the callee seems to have no UDP, and a direct link would be of no use
			c.hear()
		}
		if c.referred = true; c.callee.Hurry != nil {
			c.callee.Hurry()
		}
	case s == nil && path.tag == 0:
		c.declined(c.outgoing.ReadDecline(reply.Datagram), false)
	case s == nil:
		c.answered(reply.Datagram, func(s *Session) {
			c.shunSlower(path.Relay.Slot)
			s.relay = path
			if c.m.usable(reply.Callee) {
				s.candidate = candidate{Origin: lane.Origin{From: reply.Callee}, trial: !s.held()}
			}
		})
	case s.relayed() && s.relay.tag == 0 && path.tag != 0: // the Punch came first, and that path may yet fail
		s.relay = path
		c.m.publish(s.slot())
		s.sendByRelay(c.confirm)
	}
}

// shunSlower puts last the relays that were asked before the one that has answered.
func (c *Call) shunSlower(answerer uint32) {
	for _, a := range c.asked {
		if a.relay.Machine.Slot == answerer {
			return
		}
		c.m.cfg.Shun(a.relay.Machine.Slot)
	}
}

func (c *Call) hear() {
	c.heard, c.m.resentUntil = true, c.m.resentUntil-resentLife
	c.m.hear()
}

func (c *Call) declined(reason greeting.Reason, direct bool) {
	until := c.began + longestLead
	if direct {
		until = c.began + busyLead
	}
	switch now := c.m.Uptime(); {
	case reason == greeting.Busy && now < until:
		c.hear()
		wait := node.Jitter(c.m, resendAfter/2, min(resendAfter+now-c.began, longestLead/2))
		c.sentAt, c.deadline = now+wait, min(now+wait+max(2*c.pause(), shortestLead), until)
		c.timer.Stop()
		c.timer = c.m.After(wait, c.send)
	default: // a Decline that cannot be read shows that the two disagree on the callee's fingerprint
		c.hear()
		c.Cancel()
		c.callee.Done(nil) // at once, since a timer would wait behind any blocks that are to be replayed
	}
}

// answered lets the callee in if it passes the gate. Route gives the new session the path on which the answer came.
func (c *Call) answered(answer []byte, route func(*Session)) {
	m := c.m
	theirs, channel := c.outgoing.ReadAnswer(answer)
	if channel == nil || theirs.Credential.Slot != c.callee.Slot {
		return
	}
	c.hear()
	now := m.Uptime()
	took := max(0, now-c.sentAt)
	m.roundTrip = (cmp.Or(m.roundTrip, took) + took) / 2
	own, admit := m.cfg.Gate.Greeting(), m.judge(theirs, c.began)
	if own == nil || admit == nil || c.callee.Claim != nil && !c.callee.Claim(took) {
		c.giveUp()
		return
	}
	s := m.newSession(theirs, channel, took)
	s.Caller, s.Keep, s.record = true, c.callee.Keep, c.record
	route(s)
	own.Relayed, own.Keep = s.relayed(), s.Keep
	c.session, c.confirm = s, channel.Confirm(own)
	c.deadline = max(c.deadline, now+2*c.pause())
	c.timer.Stop()
	c.send()
	if admit(s) != nil {
		c.giveUp()
	}
}

// settle takes the callee's verdict.
func (c *Call) settle(accepted bool) {
	switch {
	case accepted:
		c.Cancel()
		c.session.accept()
		c.callee.Done(c.session)
	case c.callee.Keep:
		c.m.Release(c.callee.Slot)
	default:
		c.m.cfg.Gate.Lost(c.callee.Slot, errRefused)
	}
}
