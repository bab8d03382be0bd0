package exchange

import (
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// joinWithin is how long a call may wait for the gate and for its callee.
	joinWithin = 4 * time.Second
	// ringEvery repeats a ring, since the callee's depot may be repairing its links.
	ringEvery = time.Second
	// dialTrips is how many round trips lie between a ring and the callee's Call.
	dialTrips = 3
	// maxBacklog is far more than the ends' window and the datagrams' share let an honest circuit queue.
	maxBacklog = 1 << 20
)

// A line only moves forward through these states. A callee's skips ringing.
type state uint8

const (
	// unjudged has not passed the gate. It waits, since the relay may only be behind.
	unjudged state = iota
	ringing
	joined
	closed
)

// A line is one end's link to the relay. Two joined lines close together.
type line struct {
	exchange *Exchange
	number   uint64
	link     node.Link
	call     *wire.Call
	gate     func() error
	state    state
	deadline time.Duration
	timer    node.Timer

	// caller and ticket are set on a caller's line, from ringing on.
	caller *caller
	ticket uint64

	// other is set from joined on.
	other *line
}

// Take takes over an accepted link that has brought a Call.
func (x *Exchange) Take(link node.Link, call *wire.Call) {
	x.made++
	l := &line{exchange: x, number: x.made, link: link, call: call, gate: x.cfg.Gate(&call.Credential), deadline: x.env.Uptime() + joinWithin}
	x.lines[l.number] = l
	x.unjudged[l.source()]++
	link.Handle(l)
	l.timer = x.env.After(ringEvery, l.tick)
	switch {
	case len(x.ports) == 0 || circuit.IsNested(link):
		l.decline(wire.NotRelaying)
	case call.Credential.Identity != link.Peer():
		l.decline(wire.NotServed)
	default:
		l.judge()
	}
	if l.state == unjudged && x.unjudged[l.source()] > maxUnjudged {
		l.decline(wire.TooManyCalls)
	}
}

func (l *line) source() netip.Addr { return l.link.Remote().Addr() }

// become leaves the present state for a later one.
func (l *line) become(next state) {
	x := l.exchange
	switch l.state {
	case unjudged:
		x.unjudged[l.source()]--
		if x.unjudged[l.source()] == 0 {
			delete(x.unjudged, l.source())
		}
	case ringing:
		delete(x.ringing, l.ticket)
	case joined, closed:
	}
	if next >= joined {
		l.timer.Stop()
		x.cfg.Feed.Detach(l.link)
	}
	l.state = next
}

func (l *line) judge() {
	x := l.exchange
	if l.gate() != nil {
		return
	}
	if l.call.Ticket == 0 {
		l.begin()
	} else if waiting := l.awaitedBy(); waiting != nil {
		x.join(waiting, l)
	} else {
		l.decline(wire.NoAnswer)
	}
}

// awaitedBy returns the line whose ring a callee's line answers, or nil.
func (l *line) awaitedBy() *line {
	if caller := l.exchange.ringing[l.call.Ticket]; caller != nil && caller.call.Callee == l.call.Credential.Slot {
		return caller
	}
	return nil
}

// renew takes the credential of an end that has rotated while it waited. No later head would pass its old one.
func (l *line) renew(credential *trust.Credential) {
	if l.state == unjudged && credential.Identity == l.link.Peer() {
		l.call.Credential = *credential
		l.gate = l.exchange.cfg.Gate(&l.call.Credential)
		l.judge()
	}
}

func (l *line) begin() {
	x := l.exchange
	caller := x.callerIn(l.call.Credential.Slot)
	if !x.allow(l.call.Credential.Slot) {
		l.decline(wire.TooManyCalls)
		return
	}
	l.become(ringing)
	l.caller = caller
	caller.circuits++
	for l.ticket == 0 || x.ringing[l.ticket] != nil {
		l.ticket = x.draw()
	}
	x.ringing[l.ticket] = l
	l.ring()
}

func (l *line) ring() {
	x, ring := l.exchange, &wire.Ring{Callee: l.call.Callee, Ticket: l.ticket}
	if own := x.cfg.Own(); own != nil {
		ring.Relay = own.Slot
	}
	sent := x.ring(ring)
	if sent == nil {
		l.decline(wire.NoWayToCallee)
		return
	}
	x.env.After(x.answerTime(ring.Callee, dialTrips)+x.allowance(ring.Callee), func() {
		if l.state == ringing {
			sent.repeat()
		}
	})
}

func (l *line) tick() {
	x := l.exchange
	l.timer = x.env.After(ringEvery, l.tick)
	switch late := x.env.Uptime() >= l.deadline; {
	case late && l.state == unjudged:
		l.decline(wire.NotServed)
	case late:
		l.decline(wire.NoAnswer)
	case l.state == ringing:
		l.ring()
	}
}

func (x *Exchange) join(caller, callee *line) {
	own := x.cfg.Own()
	if own == nil {
		callee.decline(wire.NotRelaying)
		return
	}
	caller.other, callee.other = callee, caller
	for _, l := range []*line{caller, callee} {
		l.become(joined)
		node.Send(l.link, &wire.Joined{Relay: *own})
	}
	x.circuits++
}

// Opened implements node.Handler.
func (*line) Opened(node.Link) {}

// Received implements node.Handler.
func (l *line) Received(link node.Link, message wire.Message) {
	if call, again := message.(*wire.Call); again {
		l.renew(&call.Credential)
		return
	}
	if l.state != joined {
		l.exchange.cfg.Feed.Handle(link, message)
		return
	}
	switch m := message.(type) {
	case *wire.Spliced:
		if l.other.link.Backlog() > maxBacklog {
			l.close()
		} else {
			node.Send(l.other.link, m)
		}
	case *wire.Carried:
		if x := l.exchange; x.callerIn(l.call.Credential.Slot).meter.Allow(x.env.Now, m.Datagrams) {
			circuit.Carry(l.other.link, circuit.Carriable(m.Datagrams))
		}
	}
}

// Closed implements node.Handler.
func (l *line) Closed(node.Link, error) { l.close() }

func (l *line) decline(reason wire.DeclineReason) {
	if l.state != closed {
		node.Send(l.link, &wire.Declined{Reason: reason})
		l.close()
	}
}

func (l *line) close() {
	x := l.exchange
	if l.state == closed {
		return
	}
	l.become(closed)
	delete(x.lines, l.number)
	l.link.Close()
	if l.caller != nil {
		l.caller.circuits--
	}
	if l.other != nil {
		if l.caller != nil {
			x.circuits--
		}
		l.other.close()
	}
}
