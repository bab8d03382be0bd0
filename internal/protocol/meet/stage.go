package meet

import (
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

// A stage is how far a Call has got. It decides how the Call's lead can change, which is the time for which its owner dials no link.
//
//	leading --> racing --> confirming --> over
//
// Invariants:
//   - A Call may skip a stage, and never returns to one. Only enter changes the stage or the lead.
//   - The lead only grows while the Call is leading, and only shrinks while it is racing. So no relay can put off a link that is wanted.
//   - Until the Confirm, the lead ends within busyLead of the Call's start.
//   - A Call has a session from confirming on, and is in Meetings.calls and Meetings.calling until it is over.
type stage uint8

const (
	// leading waits for an Answer, and nothing but the time that this takes speaks for a link.
	leading stage = iota
	// racing waits for an Answer too, but there is a reason to expect that only a link will do.
	racing
	// confirming has let the callee in, and waits for the callee's verdict.
	confirming
	// over has been accepted, given up or cancelled.
	over
)

// A response is the most that has come back to a Call. Each implies those before it, and a Call's never falls.
type response uint8

const (
	// silence leaves open whether this machine has UDP.
	silence response = iota
	// relayRings is a relay's word that it has passed the Call on.
	relayRings
	// calleeHeard is a datagram from the callee, or from a relay in its place.
	calleeHeard
	// calleeBusy is the callee's request to wait. The time that its Answer takes then says nothing of the path.
	calleeBusy
)

// enter moves the Call to a stage, or keeps it in one, with links due at an uptime.
func (c *Call) enter(next stage, linksAt time.Duration) { c.stage, c.linksAt = next, linksAt }

// holdLinks makes links due no sooner than a time after the Call began, unless they are wanted already.
func (c *Call) holdLinks(lead time.Duration) {
	if c.stage == leading {
		c.enter(leading, max(c.linksAt, c.began+lead))
	}
}

// expectAnswer holds links back on a path that is known to carry datagrams. When a fleet is short of processor time, every call
// is slow, and links would cost it several times as much. An agent of 0.8.0 answers only on a link, so the lead stays short while the network may have any.
func (c *Call) expectAnswer(lead time.Duration) {
	if c.m.cfg.Head().Settings().OldAgentsEnded {
		c.holdLinks(lead)
	}
}

// wantLinks makes links due no later than a time after the Call began, and tells the owner if that is sooner than it expects.
func (c *Call) wantLinks(lead time.Duration) {
	if c.linksAt > c.began+lead {
		c.m.After(0, func() { c.callee.Done(nil) })
	}
	c.enter(racing, min(c.linksAt, c.began+lead))
}

// Cancel ends the Call, and leaves any peer that it has made. It does nothing to a Call that is nil or over.
func (c *Call) Cancel() {
	if c != nil && c.stage != over {
		c.timer.Stop()
		c.enter(over, 0)
		delete(c.m.calls, greeting.IDOf(c.outgoing.Call))
		delete(c.m.calling, c.callee.Slot)
	}
}

// giveUp tells the owner in a later callback, since the cause may be the owner's own removal of the peer.
func (c *Call) giveUp() {
	if c.stage != over {
		c.Cancel()
		c.m.After(0, func() { c.callee.Done(nil) })
	}
}

// hear notes a datagram that has come back, which shows that this machine has UDP.
func (c *Call) hear(r response) {
	c.response, c.unechoed = max(c.response, r), 0
	c.m.mute, c.m.resent = false, max(0, c.m.resent-1)
}

// Lead returns how much longer links should wait for the Call. A nil Call has none.
func (c *Call) Lead() time.Duration {
	if c == nil {
		return 0
	}
	return max(0, c.linksAt-c.m.Uptime())
}

// Unheard reports whether the Call was made, and has had its lead without a word from the callee.
func (c *Call) Unheard() bool { return c != nil && c.response < calleeHeard && !c.callee.NoLead }

// Overtaken says that a link has made the contact. If no datagram has come back, this machine may have no UDP, and its next Call has no lead.
func (c *Call) Overtaken() {
	if c.Unheard() && c.response == silence {
		c.m.mute = true
	}
}

// Mute reports whether no datagram has come back since a Call was overtaken.
func (m *Meetings) Mute() bool { return m.mute }

// HasUDP reports whether datagrams have passed between this machine and a relay, and have not been seen to fail since.
func (m *Meetings) HasUDP() bool { return m.relayHeard && !m.mute }

// OnlySlow reports whether nothing but the time that the Call has taken speaks for a link.
func (c *Call) OnlySlow() bool { return c != nil && c.stage == leading && c.m.HasUDP() }
