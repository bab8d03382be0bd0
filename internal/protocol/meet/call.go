package meet

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

const (
	// resendAfter is the least that a Call or a Confirm waits before it is sent again. After one copy for each of a depot's first relays, the waits double.
	resendAfter = 200 * time.Millisecond
	// A Call's deadline lies between these, by how long recent answers took. The rest of 5 s is enough for another attempt.
	shortestLead, longestLead = 1500 * time.Millisecond, 2 * time.Second
	// busyLead is how long a callee that says it is busy can put the deadline off. A relay could forge that word, and so gets only longestLead.
	busyLead = 10 * time.Second
)

var errRefused = errors.New("the peer did not let this machine in")

// A Callee says whom to call, and how.
type Callee struct {
	Slot uint32
	// Addresses returns where it may take Calls.
	Addresses func() []netip.AddrPort
	// Keep says that it is a peer on a circuit, for which a better path is wanted.
	Keep bool
	// LinksOnly has both ends reach the relay on links, because something between them drops WireGuard's datagrams.
	LinksOnly bool
	// Sought says that the machine has already asked its depot for the callee's entry.
	Sought bool
	// Claim, if set, is called when an answer has passed the gate. It reports false if another contact has got so far that this one would only undo its work.
	Claim func(roundTrip time.Duration) bool
	// Hurry is called when the Call has a reason for a link, or its Lead has been cut short. A Call for Keep needs none.
	Hurry func()
	// Done is called once, unless the Call is cancelled. The session is nil if the Call has failed.
	Done func(*Session)
}

// A callState is where a Call stands. It goes back to calling, with a new handshake, if either credential changes or a Confirm's path is dead.
type callState uint8

const (
	// calling repeats the Call until an Answer comes.
	calling callState = iota
	// judging holds an Answer, and sends nothing, while this machine catches up with the callee.
	judging
	// confirming has let the callee in, and repeats the Confirm until the callee gives its verdict.
	confirming
	over
)

// A Call is the one owner of an attempt to make a peer. It has one deadline and one timer, and is in Meetings.calling until it is over.
type Call struct {
	m      *Meetings
	callee Callee
	state  callState

	outgoing *greeting.Outgoing
	// called is the callee's fingerprint that the Call was made for.
	called [16]byte
	route  route
	record record

	// session is the latest Answer's. It outlasts a new handshake's start, since its verdict may only be slow.
	session *Session
	confirm []byte

	// The present datagram was first sent at sentAt. The timer sends it again after wait.
	began, sentAt, wait, deadline time.Duration
	timer                         node.Timer
	// heard says that the callee or a relay has answered, and referred that one of them, or this machine's gate, has given a reason for a link.
	heard, referred bool
	// calleeBehind says that the callee has declined for want of this machine's credential.
	calleeBehind bool
}

// Call begins a contact. It returns nil if this machine or the roster allows none.
func (m *Meetings) Call(callee Callee) *Call {
	if m.cfg.Tunnel == nil || m.own == nil || !m.cfg.Head().Entry(callee.Slot).Occupied() || m.cfg.Gate.Greeting() == nil {
		return nil
	}
	m.calling[callee.Slot].Cancel()
	c := &Call{m: m, callee: callee}
	m.calling[callee.Slot] = c
	c.begin()
	return c
}

// begin starts a handshake. A session that the pair still has has gone silent.
func (c *Call) begin() {
	m, slot, now := c.m, c.callee.Slot, c.m.Uptime()
	if c.outgoing != nil {
		c.endHandshake()
	}
	if old := m.bySlot[slot]; old != nil {
		c.record = old.failed()
		if old.relay.tag != 0 { // even if the path seemed direct, for a relay can pose as that
			m.cfg.Shun(old.relay.Relay.Slot)
		} else if old == c.session { // the callee takes Calls at its address, and no Confirm
			c.record.heldUntil = now + circuit.KeepAlive
		}
	}
	c.state, c.route, c.called = calling, route{}, m.cfg.Head().Entry(slot).Fingerprint
	m.party.CallsOldAgents = !m.cfg.Head().Settings().OldAgentsEnded
	c.outgoing = m.party.Call(greeting.Caller{Slot: m.own.Slot, Fingerprint: m.fingerprint, Since: m.since}, c.called)
	c.began, c.sentAt, c.deadline = now, now, now+c.lead()
	m.calls[greeting.IDOf(c.outgoing.Call)] = c
	c.send()
}

func (c *Call) endHandshake() {
	c.timer.Stop()
	delete(c.m.calls, greeting.IDOf(c.outgoing.Call))
	for _, a := range c.route.asked {
		delete(c.m.calls, a.id)
	}
}

func (c *Call) lead() time.Duration { return min(max(2*c.pause(), shortestLead), longestLead) }

// Lead returns the time until the Call's deadline. A Call that is nil or over has none.
func (c *Call) Lead() time.Duration {
	if c == nil || c.state == over {
		return 0
	}
	return max(0, c.deadline-c.m.Uptime())
}

// Referred reports whether the Call has met something that datagrams do not settle, such as a refusal. Silence is no such thing.
func (c *Call) Referred() bool { return c != nil && c.referred }

// Present reports whether the callee has lately spoken at its own address. Nobody need then ring it, or look for it.
func (c *Call) Present() bool { return c != nil && c.m.Uptime() < c.route.presentUntil }

// Relayed reports whether some relay has the Call in hand. Silence then says nothing of where the callee is.
func (c *Call) Relayed() bool {
	return c != nil && c.state != over && slices.ContainsFunc(c.route.asked, (*asked).working)
}

// CalleeBehind reports whether the callee has said that its head lacks this machine's credential.
func (c *Call) CalleeBehind() bool { return c != nil && c.calleeBehind }

// Yield says that the owner has dialled a link. The Call still takes a late Answer.
func (c *Call) Yield() {
	if c != nil {
		c.referred = true
	}
}

// Alone reports whether nothing at all has answered the Call, not even a relay, although a link to one has had its time.
// The Call's age alone shows nothing, since a starved machine may have sent only its first copy.
func (c *Call) Alone() bool {
	if !c.Unheard() || c.route.hasUDP {
		return false
	}
	opened := func(a *asked) bool { return a.link != nil && a.link.link != nil }
	overdue := func(a *asked) bool { return a.link != nil && c.m.Uptime()-a.at >= shortestLead }
	return len(c.route.asked) == 0 || slices.ContainsFunc(c.route.asked, overdue) && !slices.ContainsFunc(c.route.asked, opened)
}

// Unheard reports whether the Call was made, and has had no answer. Word that a relay is ringing is none.
func (c *Call) Unheard() bool { return c != nil && !c.heard }

// Cancel ends the Call, and leaves any peer that it has made. It does nothing to a Call that is nil or over.
func (c *Call) Cancel() {
	if c != nil && c.state != over {
		c.state = over
		c.endHandshake()
		delete(c.m.calling, c.callee.Slot)
	}
}

// giveUp tells the owner in a later callback, since the cause may be the owner's own removal of the peer.
func (c *Call) giveUp() {
	if c.state != over {
		c.Cancel()
		c.m.After(0, func() { c.callee.Done(nil) })
	}
}

// review follows a change of the machine's view.
func (c *Call) review() {
	switch entry := c.m.cfg.Head().Entry(c.callee.Slot); {
	case c.state == judging:
		c.judge()
	case c.state == calling && entry.Occupied() && entry.Fingerprint != c.called:
		c.begin()
	}
}

// pause is the wait between a Call's first copies. A slow answer may have been one callee's outage,
// so the depot's first relays are all asked within longestLead, whatever recent answers took.
func (m *Meetings) pause() time.Duration {
	return min(max(resendAfter, m.roundTrip*5/4), longestLead/(circuit.PerDepot-1))
}

func (c *Call) pause() time.Duration {
	if c.state == confirming {
		return max(resendAfter, c.session.RoundTrip*5/4)
	}
	return c.m.pause()
}

// send begins to send the Call or the Confirm.
func (c *Call) send() {
	if c.wait = c.pause(); c.m.soleWay() && c.state == calling { // a copy can only follow its original, and the round trip is yet to be measured
		c.wait *= 2
	}
	c.transmit()
	c.timer = c.m.After(c.wait, c.resend)
}

func (c *Call) transmit() {
	if c.state == confirming {
		c.session.sendEverywhere(c.confirm)
	} else {
		c.sendCall()
	}
}

// resend goes on past the deadline, unless the owner has been given a reason to try another way.
// A callee that is behind is called again even then, since it may catch up long before a link opens.
func (c *Call) resend() {
	m, now := c.m, c.m.Uptime()
	late, awaitsCallee := now >= c.deadline, c.state == calling && c.calleeBehind
	switch {
	case late && (c.callee.Keep || c.referred && !awaitsCallee || m.soleWay() && c.state == confirming):
		return
	case late && c.state == confirming && c.session.second:
		c.referred = true
		c.callee.Hurry()
		return
	case late && c.state == confirming:
		c.begin()
		return
	case late || c.state == confirming || c.callee.Keep || m.mayResend(): // a peer without UDP must not use up the copies of other calls
		c.transmit()
	}
	if m.soleWay() || now-c.sentAt >= (circuit.PerDepot-1)*c.wait {
		c.wait = min(2*c.wait, max(4*c.pause(), min((now-c.began)/4, 2*shortestLead)))
	}
	if c.state == confirming {
		c.wait = min(c.wait, c.deadline-now)
	}
	c.timer = m.After(c.wait, c.resend)
}

func (c *Call) take(from way, datagram []byte) {
	switch kind := lane.TypeOf(datagram); {
	case greeting.IsReceipt(datagram):
		c.takeReceipt(from, greeting.IDOf(datagram))
	case kind == lane.Reply:
		c.takeReply(from, datagram)
	case c.state != calling || from.link != nil:
	case kind == lane.Decline:
		reason, direct := c.outgoing.ReadDecline(datagram), slices.Contains(c.route.addresses, from.From)
		if reason != 0 || c.m.soleWay() && direct {
			c.route.hasUDP = true
			c.declined(reason, direct)
		}
	case kind == lane.Answer && slices.Contains(c.route.addresses, from.From):
		c.answered(datagram, func(s *Session) {
			s.Endpoint, s.called = netip.AddrPortFrom(from.From.Addr(), s.Theirs.TunnelPort), from.From
		})
	case kind == lane.Punch && len(c.route.asked) > 0 && !c.record.holds(c.m.Uptime()):
		c.answered(datagram, func(s *Session) {
			c.m.noteUDP()
			s.candidate = candidate{Origin: from.Origin, heard: true, trial: true}
		})
	}
}

func (c *Call) hear() {
	c.heard, c.m.resentUntil = true, c.m.resentUntil-resentLife
}

// declined takes the callee's reason. That is zero if the Decline cannot be read, since the two disagree on the callee's fingerprint.
func (c *Call) declined(reason greeting.Reason, direct bool) {
	until, now := c.began+longestLead, c.m.Uptime()
	if direct {
		until = c.began + busyLead
	}
	if direct && reason != 0 {
		c.route.presentUntil = now + 2*longestLead
	}
	switch c.hear(); {
	case reason == greeting.Busy && now >= until: // a link would only make it busier
	case reason == greeting.Busy:
		least, most := resendAfter/2, min(resendAfter+now-c.began, longestLead/2)
		if direct { // the callee answers its queue unasked, and each copy takes time from that
			most = min(2*(resendAfter+now-c.began), longestLead)
			least = most / 2
		}
		wait := node.Jitter(c.m, least, most)
		c.sentAt, c.deadline = now+wait, min(now+wait+c.lead(), until)
		c.timer.Stop()
		c.timer = c.m.After(wait, c.send)
	case reason == greeting.Behind, reason == 0 && c.m.cfg.Gate.CatchesUp(c.callee.Slot, 0):
		// Whichever end is behind has until the deadline. The callee answers unasked, so copies only make up for a loss.
		c.referred, c.route.trip = true, cmp.Or(c.route.trip, now-c.sentAt)
		c.wait, c.calleeBehind = max(c.wait, 2*resendAfter), reason == greeting.Behind
		c.timer.Stop()
		c.timer = c.m.After(c.wait, c.resend)
	default:
		c.referred = true
		c.Cancel()
		c.callee.Done(nil) // at once, since a timer would wait behind any blocks that are to be replayed
	}
}

// answered takes an Answer. Route gives the new session the path on which that came.
func (c *Call) answered(answer []byte, route func(*Session)) {
	m := c.m
	theirs, channel := c.outgoing.ReadAnswer(answer)
	if channel == nil || theirs.Credential.Slot != c.callee.Slot {
		return
	}
	c.hear()
	took := cmp.Or(c.route.trip, max(0, m.Uptime()-c.sentAt))
	m.roundTrip = (cmp.Or(m.roundTrip, took) + took) / 2
	s := m.newSession(theirs, channel, took)
	s.Caller, s.Keep, s.record, s.second = true, c.callee.Keep, c.record, c.session != nil
	route(s)
	c.state, c.session = judging, s
	c.judge()
}

// judge lets the callee in if it passes the gate, and waits if that may only be for want of a newer head.
func (c *Call) judge() {
	m, s := c.m, c.session
	c.timer.Stop()
	own, admit := m.cfg.Gate.Greeting(), m.judge(s.Theirs, c.began, m.Uptime()-c.seekingSince())
	if own != nil && admit == nil && m.cfg.Gate.CatchesUp(s.slot(), c.neededHeight()) {
		c.referred = true
		c.timer = m.After(resendAfter, c.judge) // which asks the depot again
		return
	}
	if own == nil || admit == nil || c.callee.Claim != nil && !c.callee.Claim(s.RoundTrip) {
		c.referred = true
		c.giveUp()
		return
	}
	now := m.Uptime()
	own.Relayed, own.Keep = s.relayed(), s.Keep
	c.state, c.confirm, s.began, c.referred = confirming, s.channel.Confirm(own), now, false
	c.sentAt, c.deadline = now, max(c.deadline, now+2*c.pause())
	c.send()
	if admit(s) != nil {
		c.referred = true
		c.giveUp()
	}
}

// seekingSince returns when the machine began to ask for the callee's entry. That is the Call's start if it knew then that it lacked one.
func (c *Call) seekingSince() time.Duration {
	if c.callee.Sought {
		return c.began
	}
	return c.session.began
}

// neededHeight returns a height at which the log has the credential in the Answer, as far as the caller can tell.
func (c *Call) neededHeight() uint64 {
	head, theirs := c.m.cfg.Head(), c.session.Theirs
	if head.Entry(c.callee.Slot).Fingerprint == c.called && theirs.Credential.Fingerprint() != c.called { // the callee has replaced that one
		return max(theirs.Summary.Height, head.At(c.callee.Slot).Height()+1)
	}
	return theirs.Summary.Height
}

// settle takes the callee's verdict.
func (c *Call) settle(accepted bool) {
	c.referred = !accepted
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
