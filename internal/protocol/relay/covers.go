package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/wire"
)

// covers is how a door makes up for a dead tree. A denial that comes to it from outside should also come from a parent within
// moments. If not, the door shouts it to the whole depot. The lowest door is first, and the others hear that and keep quiet.
type covers struct {
	*broadcasts
	// fromSigner and fromHome have the denials that datagrams of a signer, and of the depot, have lately brought.
	fromSigner, fromHome recent[trust.Hash]
	// waiting came from outside. A timer is set for the first.
	waiting []uncovered
}

type uncovered struct {
	trust.Denial
	due time.Duration
}

func newCovers(s *broadcasts) covers {
	return covers{broadcasts: s, fromSigner: recent[trust.Hash]{life: hedge}, fromHome: recent[trust.Hash]{life: hedge}}
}

// note follows each datagram of denials. Without relays, a door is whichever machine a signer has chosen to send to.
func (c *covers) note(heard *wire.Broadcast) {
	now := c.env.Uptime()
	if heard.Route == wire.ShoutAtHome && len(c.waiting) > 0 { // a lower door has found the tree dead
		c.doubt()
	}
	for _, d := range heard.Denials {
		switch {
		case heard.Route == wire.FromSigner:
			c.fromSigner.add(d.ID(), now)
		case heard.Route != wire.ShoutAbroad && (c.doors.linked || len(c.waiting) > 0 || c.signerSent(d, now)):
			c.fromHome.add(d.ID(), now)
		}
	}
}

// signerSent hashes nothing on the many machines to which no signer sends.
func (c *covers) signerSent(d trust.Denial, now time.Duration) bool {
	return !c.fromSigner.empty(now) && c.fromSigner.has(d.ID(), now)
}

func (c *covers) onNews(d trust.Denial) {
	now := c.env.Uptime()
	outside := c.bringing != nil && (c.bringing.relays || c.bringing.far) || c.signerSent(d, now)
	if !outside || c.stopped || c.head || c.config.Direct || c.Presence() == Mobile || !broadcast.ForDoors(d) {
		return
	}
	lower, listed := c.doors.place()
	if !listed {
		lower = min(c.chart.rank, wire.MaxDoors)
	}
	wait := shoutAfter + time.Duration(lower)*shoutGap
	if c.waiting = append(c.waiting, uncovered{d, now + wait}); len(c.waiting) == 1 {
		c.env.After(wait, c.shout)
	}
}

// shout sends those that are due, or nearly so, in as few datagrams as it can.
func (c *covers) shout() {
	now := c.env.Uptime()
	var denials []trust.Denial
	c.waiting = slices.DeleteFunc(c.waiting, func(u uncovered) bool {
		covered, due := c.fromHome.has(u.ID(), now), u.due <= now+shoutGap/2
		if due && !covered {
			denials = append(denials, u.Denial)
		}
		return due || covered
	})
	if len(c.waiting) > 0 {
		c.env.After(c.waiting[0].due-now, c.shout)
	}
	if len(denials) == 0 || c.stopped {
		return
	}
	depot := c.addresses(c.chart.membersNow())
	for _, datagram := range c.datagrams(wire.ShoutAtHome, denials...) {
		c.env.SendProbes(depot, datagram)
	}
	for _, d := range denials { // the heads are silent, so other depots have yet to be told too
		c.plan(d)
	}
	c.doubt()
}
