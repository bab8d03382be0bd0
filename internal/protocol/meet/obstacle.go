package meet

import (
	"cmp"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
)

// An Obstacle is what a Call last met. Each word of the callee's replaces it, so none is final.
type Obstacle uint8

// The obstacles.
const (
	// Silence says that the callee has not spoken lately. A relay's refusal is no word of the callee's.
	Silence Obstacle = iota
	// Slowness is anything that time will mend: the callee is busy, or one end's depot is bringing it the other's entry.
	Slowness
	// Declined says that the callee wants a link, since it lacks this machine's entry or refuses it.
	Declined
	// Unjudged says that this machine lacks the callee's entry and its depot does not bring that, or that it refuses the callee.
	Unjudged
)

// A word is the latest that the callee has said, or that this machine has made of its Answer.
type word struct {
	obstacle Obstacle
	// It is only Slowness before from, and is forgotten at until.
	from, until time.Duration
	// route is what to dial to reach the callee by the way on which it spoke, and direct says that no relay lies on that.
	route  string
	direct bool
	// by is the request whose relay has brought a Decline, and unread says that the two disagree on its key.
	by     *asked
	unread bool
}

// Obstacle returns what stands in the Call's way, and the address at which a link would reach the callee. A nil Call has met Silence.
func (c *Call) Obstacle() (obstacle Obstacle, route string) {
	if c == nil || c.m.Uptime() >= c.word.until {
		return Silence, ""
	}
	if c.m.Uptime() < c.word.from {
		return Slowness, c.word.route
	}
	return c.word.obstacle, c.word.route
}

// present reports whether the callee has lately spoken at its own address. Nobody need then ring it.
func (c *Call) present() bool { return c.word.direct && c.m.Uptime() < c.word.until }

// Unheard reports whether the Call was made, and the callee has never spoken.
func (c *Call) Unheard() bool { return c != nil && c.word.until == 0 }

// Again follows a link on which both gates have passed. The obstacle has gone, so the Call need not wait for its next copy.
func (c *Call) Again(callee *trust.Credential) {
	switch fingerprint := callee.Fingerprint(); {
	case c == nil || c.state == confirming || c.state == over:
	case c.state == judging && c.session.Theirs.Credential == *callee:
		c.judge()
	case c.state == judging, fingerprint != c.shown, c.m.calls[greeting.IDOf(c.outgoing.Call)] == nil:
		c.word.obstacle, c.called, c.shown = Slowness, c.m.cfg.Head().Entry(c.callee.Slot).Fingerprint, fingerprint
		c.begin()
	default:
		c.word.obstacle, c.word.unread = Slowness, false
		if by := c.word.by; by != nil { // that relay has finished with the old request
			c.askAnew(by.relay, by.link)
		} else {
			c.sendCall()
		}
	}
}

// hear takes up a word, and tells the owner if that is a reason for a link.
func (c *Call) hear(w word) {
	before, _ := c.Obstacle()
	w.until = c.m.Uptime() + wordLife
	c.word = w
	if after, _ := c.Obstacle(); before <= Slowness && after > Slowness && c.callee.Hurry != nil {
		c.callee.Hurry()
	}
}

// declined takes the callee's reason. That is zero if the Decline cannot be read, since the two disagree on the callee's fingerprint.
// A callee that is busy or behind answers unasked, so further copies only make up for a loss.
func (c *Call) declined(reason greeting.Reason, w word) {
	m := c.m
	c.lost, m.resentUntil = 0, m.resentUntil-resentLife
	c.route.trip, c.wait = cmp.Or(c.route.trip, m.Uptime()-c.sentAt), max(c.wait, 2*resendAfter)
	wait := c.wait
	switch w.obstacle = Slowness; {
	case reason == greeting.Busy && w.direct:
		wait = node.Jitter(m, longestLead/2, longestLead)
	case reason == greeting.Busy:
	case reason == 0:
		w.unread = true
	case reason == greeting.Behind: // a callee of 0.10.0 says so at once, before its depot has had any time
		w.obstacle, w.from = Declined, c.deadline
	default:
		w.obstacle = Declined
	}
	c.timer.Stop()
	c.timer = m.After(wait, c.resend)
	c.hear(w)
	c.seekEntry()
}

// seekEntry follows a Decline that could not be read. Either end's depot may bring the callee's present credential.
func (c *Call) seekEntry() {
	if w, slot := c.word, c.callee.Slot; w.unread && c.m.Uptime() < w.until && !c.m.awaits(slot, c.m.cfg.Head().At(slot).Height()+1) {
		w.obstacle, w.unread = Unjudged, false
		c.hear(w)
	}
}

// awaits asks the depot for a slot's entry, and reports whether that is all that is to be done.
func (m *Meetings) awaits(slot uint32, height uint64) bool {
	return m.cfg.Gate.CatchesUp(slot, height) && !m.cfg.Gate.Stranded(slot)
}
