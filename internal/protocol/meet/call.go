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
	// wordLife is how long the callee's last word holds, and an Answer that cannot be judged is kept. It outlasts the pause between two copies.
	wordLife = 2 * longestLead
	// The Calls that are older than hopefulFor share hopelessCopies a second, so thousands of peers that are off leave time for one that is there.
	hopefulFor, hopelessCopies = 5 * time.Second, 200
)

var errRefused = errors.New("the peer did not let this machine in")

// A Callee says whom to call, and how.
type Callee struct {
	Slot uint32
	// Addresses returns where it may take Calls.
	Addresses func() []netip.AddrPort
	// LinksOnly has both ends reach the relay on links, because something between them drops WireGuard's datagrams.
	LinksOnly bool
	// Filtered says that the last contact was quick, and yet no packet followed it. Its direct path is not tried again at once.
	Filtered bool
	// Sought says that the machine has already asked its depot for the callee's entry.
	Sought bool
	// Claim, if set, is called when an answer has passed the gate. It reports false if another contact has got so far that this one would only undo its work.
	Claim func(roundTrip time.Duration) bool
	// Hurry, if set, is called when the Call may have come to have a reason for a link.
	Hurry func()
	// Done is called once both ends have let the other in. Until then the Call goes on, unless it is cancelled.
	Done func(*Session)
}

// A callState is where a Call stands. It goes back to calling, with a new handshake, if either credential changes, or if a Confirm is refused or gets no reply.
type callState uint8

const (
	// calling repeats the Call until an Answer comes.
	calling callState = iota
	// judging holds an Answer, and sends nothing, until this machine can let the callee in.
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
	// called is the roster's fingerprint for the callee when the handshake began. The Call is made for that, unless a link has since shown another.
	called, shown [16]byte
	route         route
	record        record

	// session is the latest Answer's. It outlasts a new handshake's start, since its verdict may only be slow.
	session *Session
	confirm []byte

	// The present datagram was first sent at sentAt. The timer sends it again after wait.
	began, sentAt, wait, deadline time.Duration
	timer                         node.Timer
	word                          word
	// confirms counts the handshakes that have got that far, and lost those that got no reply since the callee last declined.
	confirms, lost int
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
		}
		unconfirmed := old == c.session && old.relay.tag == 0 // the callee takes Calls at its address, and no Confirm
		if _, relayed := old.via(); unconfirmed || c.callee.Filtered && !relayed {
			c.record.heldUntil = max(c.record.heldUntil, now+circuit.KeepAlive)
		}
	}
	if entry := m.cfg.Head().Entry(slot); entry.Fingerprint != c.called {
		c.called, c.shown = entry.Fingerprint, entry.Fingerprint
	}
	c.state, c.route, c.word.unread = calling, route{}, false
	m.party.CallsOldAgents = !m.cfg.Head().Settings().OldAgentsEnded
	c.outgoing = m.party.Call(greeting.Caller{Slot: m.own.Slot, Fingerprint: m.fingerprint, Since: m.since}, c.shown)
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

// ReachesRelay reports whether some relay has replied. Silence is then the callee's, and says nothing of this machine's datagrams.
func (c *Call) ReachesRelay() bool {
	return c != nil && slices.ContainsFunc(c.route.asked, func(a *asked) bool { return a.arrived })
}

// Unrung reports whether some relay has said that it cannot join the call.
func (c *Call) Unrung() bool {
	return c != nil && slices.ContainsFunc(c.route.asked, func(a *asked) bool { return a.refused })
}

// LostConfirms counts the Confirms that have had no reply from a callee which answers, and does not say that it is busy.
func (c *Call) LostConfirms() int {
	if c == nil {
		return 0
	}
	return c.lost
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

// Cancel ends the Call, and leaves any peer that it has made. It does nothing to a Call that is nil or over.
func (c *Call) Cancel() {
	if c != nil && c.state != over {
		c.state = over
		c.endHandshake()
		delete(c.m.calling, c.callee.Slot)
	}
}

// retry follows the end of a session that the callee has not accepted, as for a refusal or a new key.
func (c *Call) retry() {
	c.endHandshake()
	c.state, c.route, c.timer = calling, route{}, c.m.After(c.backedOff(resendAfter)-resendAfter, c.begin)
}

// backedOff doubles a wait for each Confirm after the first, so that a callee which is slow or refuses gets ever fewer handshakes.
func (c *Call) backedOff(wait time.Duration) time.Duration {
	return wait << min(max(0, c.confirms-1), maxDoublings)
}

// review follows a change of the machine's view.
func (c *Call) review() {
	switch entry := c.m.cfg.Head().Entry(c.callee.Slot); {
	case c.state == judging:
		c.judge()
	case c.state == calling && entry.Occupied() && entry.Fingerprint != c.called:
		c.begin()
	default:
		c.seekEntry()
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

func (c *Call) resend() {
	m, now := c.m, c.m.Uptime()
	late := now >= c.deadline
	if late && c.state == confirming {
		c.lost++
		if c.begin(); c.callee.Hurry != nil {
			c.callee.Hurry()
		}
		return
	}
	if late || c.state == confirming || m.mayResend() {
		c.transmit()
	}
	if m.soleWay() || now-c.sentAt >= (circuit.PerDepot-1)*c.wait {
		c.wait = min(2*c.wait, max(4*c.pause(), min((now-c.began)/4, 2*shortestLead)))
	}
	if c.state == confirming {
		c.wait = min(c.wait, c.deadline-now)
	} else if now-c.began >= hopefulFor {
		c.wait = max(c.wait, time.Duration(len(m.calling))*time.Second/hopelessCopies)
	}
	c.timer = m.After(c.wait, c.resend)
	c.seekEntry()
}

func (c *Call) take(from way, datagram []byte) {
	switch kind := lane.TypeOf(datagram); {
	case greeting.IsReceipt(datagram):
		c.takeReceipt(from, greeting.IDOf(datagram))
	case kind == lane.Reply:
		c.takeReply(from, datagram)
	case c.state != calling || from.link != nil:
	case kind == lane.Decline:
		if reason := c.outgoing.ReadDecline(datagram); slices.Contains(c.route.addresses, from.From) && (reason != 0 || c.m.soleWay()) {
			c.route.hasUDP = true
			c.declined(reason, word{route: from.From.String(), direct: true})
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

// answered takes an Answer. Route gives the new session the path on which that came.
func (c *Call) answered(answer []byte, route func(*Session)) {
	m := c.m
	theirs, channel := c.outgoing.ReadAnswer(answer)
	if channel == nil || theirs.Credential.Slot != c.callee.Slot {
		return
	}
	m.resentUntil -= resentLife
	took := cmp.Or(c.route.trip, max(0, m.Uptime()-c.sentAt))
	m.roundTrip = (cmp.Or(m.roundTrip, took) + took) / 2
	s := m.newSession(theirs, channel, took)
	s.Caller, s.record = true, c.record
	route(s)
	m.routed[m.cfg.Head().Entry(s.slot()).Depot] = !s.relayed()
	c.state, c.session = judging, s
	c.judge()
}

// judge lets the callee in if it passes the gate. Otherwise it holds the Answer, and tries again at each new view.
func (c *Call) judge() {
	m, s, now := c.m, c.session, c.m.Uptime()
	c.timer.Stop()
	own, admit := m.cfg.Gate.Greeting(), m.judge(s.Theirs, c.began, now-c.seekingSince())
	w := word{obstacle: Slowness, route: s.LinkAddress()}
	if own == nil || admit == nil && !m.awaits(s.slot(), c.neededHeight()) {
		w.obstacle = Unjudged
	}
	switch {
	case own != nil && admit != nil && (c.callee.Claim == nil || c.callee.Claim(s.RoundTrip)):
		c.hear(w)
		c.sendConfirm(own, admit)
	case c.state == over: // Claim has found that none is needed
	case now-s.began >= wordLife:
		c.begin()
	default:
		c.timer = m.After(resendAfter, c.judge) // which asks the depot again
		c.hear(w)
	}
}

func (c *Call) sendConfirm(own *greeting.Greeting, admit func(*Session) error) {
	s, now := c.session, c.m.Uptime()
	own.Relayed = s.relayed()
	c.state, c.confirm, s.began = confirming, s.channel.Confirm(own), now
	c.confirms++
	c.sentAt, c.deadline = now, max(c.deadline, now+c.backedOff(2*c.pause()))
	c.send()
	if admit(s) != nil && c.state == confirming {
		c.retry()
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
	switch entry := head.Entry(c.callee.Slot); {
	case entry.Standing.Suspended():
	case entry.Fingerprint == theirs.Credential.Fingerprint():
		return 0
	case entry.Fingerprint == c.called: // the callee has replaced that one
		return max(theirs.Summary.Height, head.At(c.callee.Slot).Height()+1)
	}
	return theirs.Summary.Height
}

// settle takes the callee's verdict.
func (c *Call) settle(accepted bool) {
	if accepted {
		c.Cancel()
		c.session.accepted = true
		c.callee.Done(c.session)
		return
	}
	c.m.cfg.Gate.Lost(c.callee.Slot, errRefused)
	c.hear(word{obstacle: Declined, route: c.session.LinkAddress()})
}
