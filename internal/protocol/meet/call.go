package meet

import (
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
	// resendAfter is the least that a Call or a Confirm waits before it is sent again. Links are due after two such waits.
	resendAfter = 200 * time.Millisecond
	// longestLead is how long an unanswered Call holds links back if the path is slow, or both ends are known to have UDP.
	longestLead = 2 * time.Second
	// busyLead is that for a busy callee. A link costs it more than the Call does, but gets through a flood of Calls within P6's five seconds.
	busyLead = 2 * longestLead
	// An answer through a relay may take answerTrips times as long as the relay's own reply.
	answerTrips = 4
	// maxResent is how many more Calls a machine may send again than it gets answers. Datagrams have
	// no congestion control, and on a full line the copies would only queue behind their originals.
	maxResent = 2 * circuit.PerDepot
)

var errRefused = errors.New("the peer did not let this machine in")

// A Callee says whom to call, and how.
type Callee struct {
	Slot uint32
	// Addresses are where it may take links.
	Addresses []netip.AddrPort
	// Keep says that it is a peer on a circuit, for which a better path is wanted.
	Keep bool
	// NoLead says that the callee may not know this machine's credential yet, so links are due at once.
	NoLead bool
	// Claim, if set, is called when an answer has passed the gate. It reports false if another contact has got so far that this one would only undo its work.
	Claim func(roundTrip time.Duration) bool
	// Done is called with the session, or with nil when links have become due. A Call through relays goes on after that.
	Done func(*Session)
}

// A Call is an attempt to make a peer with datagrams. Its states and their invariants are those of a stage.
type Call struct {
	m        *Meetings
	callee   Callee
	outgoing *greeting.Outgoing
	record   record

	stage    stage
	response response
	// linksAt is the uptime at which the lead ends.
	linksAt time.Duration

	// untried are the relays of this round that have not been asked.
	untried []trust.Relay
	asked   []asked

	session *Session
	confirm []byte

	// sends counts those of the present datagram, the first of which was at sentAt.
	sends         int
	began, sentAt time.Duration
	// unechoed counts the sends since a datagram last came back.
	unechoed int
	timer    node.Timer
}

type asked struct {
	relay trust.Relay
	key   [32]byte
	at    time.Duration
	// rings is set once the relay has said that it is ringing the callee.
	rings bool
}

// Call begins a contact. It returns nil if only a link can make one.
func (m *Meetings) Call(callee Callee) *Call {
	entry := m.cfg.Head().Entry(callee.Slot)
	if m.cfg.Tunnel == nil || m.own == nil || !entry.Occupied() || m.cfg.Gate.Greeting() == nil {
		return nil
	}
	m.calling[callee.Slot].Cancel()
	now := m.Uptime()
	c := &Call{m: m, callee: callee, began: now, sentAt: now}
	c.outgoing = m.party.Call(greeting.Caller{Slot: m.own.Slot, Fingerprint: m.fingerprint}, entry.Fingerprint)
	if old := m.bySlot[callee.Slot]; old != nil { // it has gone silent
		c.record = old.failed()
		if old.relay.tag != 0 { // even if the path seemed direct, for a relay can pose as that
			m.cfg.Shun(old.relay.Relay.Slot)
		}
	}
	if callee.NoLead {
		c.wantLinks(0)
	} else if !m.mute {
		c.holdLinks(c.shortLead())
	}
	m.calls[greeting.IDOf(c.outgoing.Call)], m.calling[callee.Slot] = c, c
	c.send()
	return c
}

func (c *Call) pause() time.Duration {
	if c.session != nil {
		return max(resendAfter, c.session.RoundTrip*5/4)
	}
	pause := max(resendAfter, c.m.roundTrip*5/4)
	if c.m.cfg.Slack != nil {
		pause = max(pause, min(c.m.cfg.Slack(), longestLead/2))
	}
	return pause
}

func (c *Call) shortLead() time.Duration { return min(2*c.pause(), longestLead) }

// send sends the Call or the Confirm, once for each of the relays that a depot uses. A first Call through relays
// then goes on, less and less often, since the callee or its depot may soon be able to take it.
func (c *Call) send() {
	if c.stage == confirming {
		c.session.sendEverywhere(c.confirm)
	} else {
		c.sendCall()
	}
	c.sends++
	c.unechoed++
	if c.sends > circuit.PerDepot {
		c.sentAt = c.asked[max(0, len(c.asked)-2)].at
	}
	if c.sends < circuit.PerDepot {
		c.timer = c.m.After(c.pause(), c.resend)
	} else if c.stage < confirming && len(c.asked) > 0 && !c.callee.Keep {
		c.timer = c.m.After(c.pause()*time.Duration(c.unechoed), c.resend)
	}
}

func (c *Call) resend() {
	if s := c.session; s != nil {
		if s.relay.tag != 0 { // it may have failed since it brought the Answer, so a link is to go by another
			c.m.cfg.Shun(s.relay.Relay.Slot)
		}
		c.send()
	} else if c.m.resent < maxResent {
		c.m.resent++
		c.send()
	}
}

// sendCall sends to the relay first. Linux's NAT may otherwise give the two destinations different ports.
func (c *Call) sendCall() {
	m := c.m
	if len(c.untried) == 0 {
		c.untried = m.cfg.Toward(c.callee.Slot)
		c.untried = c.untried[:min(len(c.untried), circuit.PerDepot)]
	}
	onlyRelays := len(c.untried) > 0 && (c.callee.Keep || c.record.holds(m.Uptime()))
	if len(c.untried) > 0 && (onlyRelays || c.sends > 0 || !c.looksDirect()) {
		next := asked{relay: c.untried[0], at: m.Uptime()}
		_, _ = io.ReadFull(m.Entropy(), next.key[:]) // it never fails
		c.untried, c.asked = c.untried[1:], append(c.asked, next)
		m.request(next.relay, &greeting.Request{Callee: c.callee.Slot, ReplyKey: next.key, Datagram: c.outgoing.Call})
		if m.HasUDP() {
			c.expectAnswer(longestLead)
		}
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
	return entry.Depot == head.Entry(c.m.own.Slot).Depot || c.m.isPublic(entry.Address.Addr())
}

func (m *Meetings) isPublic(ip netip.Addr) bool {
	if m.cfg.IsPublic != nil {
		return m.cfg.IsPublic(ip)
	}
	return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() && !trust.MeshPrefix.Contains(ip)
}

func (c *Call) take(from lane.Origin, datagram []byte) {
	switch kind := lane.TypeOf(datagram); {
	case kind == lane.Reply:
		c.takeReply(from, datagram)
	case c.stage == confirming:
	case kind == lane.Decline:
		c.declined(c.outgoing.ReadDecline(datagram))
	case kind == lane.Answer && slices.Contains(c.callee.Addresses, from.From):
		c.answered(datagram, func(s *Session) {
			s.Endpoint, s.called = netip.AddrPortFrom(from.From.Addr(), s.Theirs.TunnelPort), from.From
		})
	case kind == lane.Punch && len(c.asked) > 0 && !c.record.holds(c.m.Uptime()):
		c.answered(datagram, func(s *Session) { s.candidate = candidate{Origin: from, heard: true, trial: true} })
	}
}

func (c *Call) takeReply(from lane.Origin, datagram []byte) {
	for i, a := range c.asked {
		if !slices.Contains(a.relay.Addresses, from.From) {
			continue
		}
		if reply := greeting.OpenReply(datagram, &a.key); reply != nil && reply.Outlook != 0 {
			c.ringing(&c.asked[i], reply.Outlook)
			return
		} else if reply != nil {
			c.sentAt = max(c.sentAt, a.at)
			c.replied(relayPath{c.m.describe(a.relay, reply.Name, from.From), reply.Tag}, reply)
			return
		}
	}
}

// ringing takes a relay's word that it has passed the Call on. That shows that this machine has UDP, and how slow the way is.
func (c *Call) ringing(a *asked, outlook greeting.Outlook) {
	m, now := c.m, c.m.Uptime()
	if a.rings || c.stage == confirming {
		return
	}
	a.rings, m.relayHeard = true, true
	c.hear(relayRings)
	for _, earlier := range c.asked {
		if earlier.at < a.at && !earlier.rings {
			m.cfg.Shun(earlier.relay.Machine.Slot)
		}
	}
	wait := min(max(2*c.pause(), answerTrips*(now-a.at)), longestLead)
	switch outlook {
	case greeting.HasUDP:
		c.expectAnswer(max(longestLead, 2*wait))
	case greeting.LacksUDP:
		c.wantLinks(0)
	case greeting.Unknown:
		c.wantLinks(c.shortLead())
	}
	if latest := a == &c.asked[len(c.asked)-1]; latest && c.sends > 0 && (c.sends < circuit.PerDepot || !c.callee.Keep) {
		c.timer.Stop()
		c.timer = m.After(max(a.at+wait-now, (now-c.began)/4), c.resend)
	}
}

func (c *Call) replied(path relayPath, reply *greeting.Reply) {
	switch s := c.session; {
	case s == nil && len(reply.Datagram) == 0: // another relay may yet do better
		c.hear(calleeHeard)
		c.wantLinks(0)
	case s == nil && path.tag == 0:
		c.declined(c.outgoing.ReadDecline(reply.Datagram))
	case s == nil:
		c.answered(reply.Datagram, func(s *Session) {
			c.shunSlower(path.Relay.Slot)
			s.relay = path
			if usable(reply.Callee) {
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

func (c *Call) declined(reason greeting.Reason) {
	switch {
	case reason == greeting.Busy:
		c.hear(calleeBusy)
		c.postpone()
	case reason != 0 && len(c.asked) > 0:
		c.hear(calleeHeard)
		c.wantLinks(0)
	case reason != 0:
		c.hear(calleeHeard)
		c.Cancel()
		c.callee.Done(nil) // at once, since a timer would wait behind any blocks that are to be replayed
	}
}

// postpone sends the Call to a busy callee again later, and holds links back meanwhile.
func (c *Call) postpone() {
	c.holdLinks(busyLead)
	c.sends = 0
	c.timer.Stop()
	c.timer = c.m.After(node.Jitter(c.m, resendAfter, 2*resendAfter)+(c.m.Uptime()-c.began)/4, c.send)
}

// answered lets the callee in if it passes the gate. Route gives the new session the path on which the answer came.
func (c *Call) answered(answer []byte, route func(*Session)) {
	m := c.m
	theirs, channel := c.outgoing.ReadAnswer(answer)
	if channel == nil || theirs.Credential.Slot != c.callee.Slot {
		return
	}
	c.hear(calleeHeard)
	now := m.Uptime()
	took := max(0, now-c.sentAt)
	if c.response != calleeBusy {
		m.roundTrip = (m.roundTrip + took) / 2
	}
	own, admit := m.cfg.Gate.Greeting(), m.cfg.Gate.Judge(&theirs.Credential)
	if own != nil && admit == nil && c.response == calleeBusy && now < c.began+busyLead && m.cfg.Gate.Behind(c.callee.Slot) {
		c.postpone() // a busy callee is the worst source to catch up from
		return
	}
	if own == nil || admit == nil || c.callee.Claim != nil && !c.callee.Claim(took) {
		c.giveUp()
		return
	}
	s := m.newSession(theirs, channel, took)
	s.Caller, s.Keep, s.record = true, c.callee.Keep, c.record
	route(s)
	own.Relayed, own.Keep = s.relayed(), s.Keep
	c.session, c.confirm = s, channel.Confirm(own)
	lead := 2 * c.pause()
	if c.response == calleeBusy {
		lead += longestLead
	}
	c.enter(confirming, now+lead)
	c.sends = 0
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
		c.callee.Done(c.session)
	case c.callee.Keep:
		c.m.Release(c.callee.Slot)
	default:
		c.m.cfg.Gate.Lost(c.callee.Slot, errRefused)
	}
}
