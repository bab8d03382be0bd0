package exchange

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// bridgeLife is how long a joined bridge outlasts the last note of either end.
	bridgeLife = 3 * circuit.KeepAlive
	// maxUnproved bounds the datagrams for an end that has not yet shown that it gets what is sent to its address.
	maxUnproved = 16
)

// A bridge is a circuit between two ends that made their contact in datagrams. It has no links. It rings
// until the callee answers, is then joined, and ends when its ends fall silent or the gate refuses one of them.
type bridge struct {
	exchange *Exchange
	ticket   uint64
	request  *greeting.Request
	caller   *caller
	// ends has the caller's and then the callee's, which is unset until the bridge is joined.
	ends [2]bridgeEnd
	// rungAt is when the callee was last rung.
	rungAt, until time.Duration
	timer         node.Timer
}

type bridgeEnd struct {
	credential *trust.Credential
	gate       func() error
	meter      *lane.Meter
	origin     lane.Origin
	tag        lane.Tag
	// proved says that the end has sent its tag back. The tag was sent only to origin, so that address is not forged.
	proved   bool
	unproved int
}

// requests remembers the requests of the last bridgeLife at least, so that a replay spends nobody's allowance.
type requests struct {
	recent, older map[greeting.ID]bool
	since         time.Duration
}

func (r *requests) has(id greeting.ID) bool { return r.recent[id] || r.older[id] }

func (r *requests) add(id greeting.ID, now time.Duration) {
	if r.recent == nil || now-r.since >= bridgeLife {
		r.older, r.recent, r.since = r.recent, map[greeting.ID]bool{}, now
	}
	r.recent[id] = true
}

// requested takes a datagram that may be a caller's Request or a callee's.
func (x *Exchange) requested(origin lane.Origin, datagram []byte) {
	if len(x.ports) == 0 || x.cfg.Own() == nil || x.requests.has(greeting.IDOf(datagram)) {
		return
	}
	if x.strays.TokensAt(x.clock()) >= 1 && !x.serve(origin, datagram) {
		x.strays.AllowN(x.clock(), 1)
	}
}

// serve opens a Request, which takes a key exchange. It reports whether that has counted against some member's allowance.
func (x *Exchange) serve(origin lane.Origin, datagram []byte) bool {
	r := x.opener.Open(datagram)
	if r == nil || lane.TypeOf(r.Datagram) == 0 {
		return false
	}
	end := bridgeEnd{credential: &r.Credential, gate: x.cfg.Gate(&r.Credential), origin: origin}
	if b := x.bridges[r.Ticket]; b != nil && !b.joined() && b.request.Callee == r.Credential.Slot {
		b.answered(end, r.Datagram)
	} else if r.Ticket != 0 || !x.beginBridge(end, r) {
		return false
	}
	x.requests.add(greeting.IDOf(datagram), x.env.Uptime())
	return true
}

// beginBridge rings the callee, and reports whether the call counted against the caller's allowance.
// A caller that is not served is told to use a link, on which the relay can wait for a newer head or give its reason.
func (x *Exchange) beginBridge(end bridgeEnd, r *greeting.Request) bool {
	b := &bridge{exchange: x, request: r, ends: [2]bridgeEnd{end}, until: x.env.Uptime() + joinWithin}
	if end.gate() != nil || !x.allow(r.Credential.Slot) {
		b.reply(&greeting.Reply{})
		return false
	}
	b.caller = x.callerIn(r.Credential.Slot)
	b.caller.circuits++
	for b.ticket == 0 || x.bridges[b.ticket] != nil {
		b.ticket = x.draw()
	}
	x.bridges[b.ticket], b.timer = b, x.env.After(joinWithin, b.expire)
	x.noteUDP(r.Credential.Slot)
	own := x.cfg.Own()
	ring := &wire.DatagramRing{Ring: wire.Ring{Relay: own.Slot, Callee: r.Callee, Ticket: b.ticket}, Name: own.Name, From: end.origin.From, Call: r.Datagram}
	if x.ring(ring) {
		b.rungAt = x.env.Uptime()
		b.unlessAnswered(x.answerTime(r.Callee, 1), func() { b.overdue(ring) })
	} else {
		b.reply(&greeting.Reply{})
		b.close()
	}
	return true
}

// unlessAnswered takes a step after a time, unless the bridge is joined or closed by then.
func (b *bridge) unlessAnswered(wait time.Duration, step func()) {
	b.exchange.env.After(wait, func() {
		if b.exchange.bridges[b.ticket] == b && !b.joined() {
			step()
		}
	})
}

// overdue follows a ring that the tree has not got answered. The caller learns that its datagrams get through, and so waits.
func (b *bridge) overdue(ring wire.Ringer) {
	b.reply(greeting.Ringing())
	b.unlessAnswered(b.exchange.allowance(b.request.Callee), func() { b.insist(ring) })
}

// insist rings at every door. The caller is then sent to a link only if the callee's depot has links to the relay, and yet has sent it no datagram.
func (b *bridge) insist(ring wire.Ringer) {
	x, callee := b.exchange, b.request.Callee
	x.ringAtDoors(ring)
	b.rungAt = x.env.Uptime()
	b.unlessAnswered(x.answerTime(callee, 1), func() {
		if !x.hasUDP(callee) {
			b.reply(&greeting.Reply{})
		}
	})
}

func (b *bridge) joined() bool { return b.ends[1].gate != nil }

func (b *bridge) reply(r *greeting.Reply) {
	x := b.exchange
	x.cfg.Forwarder.Send(b.ends[0].origin, [][]byte{x.party.SealReply(r, greeting.IDOf(b.request.Datagram), &b.request.ReplyKey)})
}

// answered passes on the callee's Answer or Decline. An Answer joins the bridge.
func (b *bridge) answered(callee bridgeEnd, response []byte) {
	x := b.exchange
	if callee.gate() != nil {
		response = nil
	} else {
		x.noteUDP(b.request.Callee)
		x.noteAnswer(b.request.Callee, x.env.Uptime()-b.rungAt)
	}
	if lane.TypeOf(response) != lane.Answer {
		b.reply(&greeting.Reply{Datagram: response})
		b.close()
		return
	}
	b.ends[1], b.until = callee, x.env.Uptime()+bridgeLife
	b.ends[0].meter, b.ends[1].meter = b.caller.meter, x.callerIn(b.request.Callee).meter
	for i := range b.ends {
		end := &b.ends[i]
		end.tag = x.drawTag()
		x.bridgeByTag[end.tag] = b
		x.cfg.Forwarder.SetRoute(end.tag, lane.Route{From: end.origin.From})
	}
	b.reply(&greeting.Reply{Name: x.cfg.Own().Name, Tag: b.ends[0].tag, Callee: callee.origin.From, Datagram: response})
}

// pass takes the ends' notes, and their traffic until both have proved their addresses. The forwarder then has that.
func (b *bridge) pass(tag lane.Tag, datagrams [][]byte) {
	x, from, to := b.exchange, &b.ends[0], &b.ends[1]
	if tag == to.tag {
		from, to = to, from
	}
	if !from.proved && to.proved {
		x.cfg.Forwarder.SetRoute(from.tag, lane.Route{From: from.origin.From, To: to.origin, Tag: to.tag, Meter: from.meter})
		x.cfg.Forwarder.SetRoute(to.tag, lane.Route{From: to.origin.From, To: from.origin, Tag: from.tag, Meter: to.meter})
	}
	from.proved, b.until = true, x.env.Uptime()+bridgeLife
	if !from.meter.Allow(x.env.Now, datagrams) {
		return
	}
	if !to.proved {
		datagrams = datagrams[:min(len(datagrams), maxUnproved-to.unproved)]
		to.unproved += len(datagrams)
	}
	to.tag.Mark(datagrams...)
	x.cfg.Forwarder.Send(to.origin, datagrams)
}

func (b *bridge) expire() {
	if left := b.until - b.exchange.env.Uptime(); left > 0 {
		b.timer = b.exchange.env.After(left, b.expire)
	} else {
		b.close()
	}
}

func (b *bridge) close() {
	x := b.exchange
	b.timer.Stop()
	b.caller.circuits--
	delete(x.bridges, b.ticket)
	for _, end := range b.ends {
		if end.tag != 0 {
			delete(x.bridgeByTag, end.tag)
			x.cfg.Forwarder.DropRoute(end.tag)
		}
	}
}

// refused reports whether the gate now refuses either end.
func (b *bridge) refused() bool {
	return slices.ContainsFunc(b.ends[:], func(end bridgeEnd) bool { return end.gate != nil && end.gate() != nil })
}
