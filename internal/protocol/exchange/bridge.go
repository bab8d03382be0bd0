package exchange

import (
	"encoding/binary"
	"io"
	"maps"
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
	// bridgeLife is how long a joined bridge outlasts the last note of either end.
	bridgeLife = 3 * circuit.KeepAlive
	// maxUnproved bounds the datagrams for an end that has not yet shown that it gets what is sent to its address.
	maxUnproved = 16
	// A bridge rings up to four times. The callee may say of each that it is busy and then that it is behind, and still answer.
	maxPutOffs = 8
	// A copy of a Call is rung anew once the last bridge for it has rung for ringAnewAfter, since the callee may have come back.
	ringAnewAfter = 1500 * time.Millisecond
	// ringAgain is set in the ticket of a bridge's last ring, which the depot would otherwise drop as a copy.
	ringAgain = 1 << 63
)

// A bridge is a circuit between two ends that made their contact in datagrams. It rings
// until the callee answers, is then joined, and ends when its ends fall silent or the gate refuses one of them.
type bridge struct {
	exchange *Exchange
	ticket   uint64
	request  *greeting.Request
	caller   *caller
	// ends has the caller's and then the callee's, which is unset until the bridge is joined.
	ends [2]bridgeEnd
	ring *sentRing
	// said is the caller's last reply, which its copies get again.
	said *greeting.Reply
	// The timer ends the bridge, and ringer takes the next step while the callee is silent.
	began, until  time.Duration
	timer, ringer node.Timer
	// reached says that the callee has spoken, and putOffs is how often it has asked the caller to wait.
	reached bool
	putOffs int
}

type bridgeEnd struct {
	credential *trust.Credential
	gate       func() error
	meter      *lane.Meter
	way        way
	tag        lane.Tag
	// proved says that the end has sent its tag back. The tag was sent only to origin, so that address is not forged.
	proved   bool
	unproved int
}

// A callKey is the same for the copies of one Call that came the same way, although agents of 0.10.0 seal each afresh.
type callKey struct {
	caller, callee uint32
	id             greeting.ID
	hints          greeting.Hints
	way            way
}

func (b *bridge) key() callKey {
	r := b.request
	return callKey{r.Credential.Slot, r.Callee, greeting.IDOf(r.Datagram), greeting.HintsOf(r.Datagram), b.ends[0].way}
}

// takeCall returns the ticket of a request's bridge, or zero if the request has not counted against the caller's allowance.
// A caller that is not served is told to use a link, on which the relay can give its reason.
func (x *Exchange) takeCall(end bridgeEnd, r *greeting.Request) uint64 {
	now := x.env.Uptime()
	b := &bridge{exchange: x, request: r, ends: [2]bridgeEnd{end}, began: now, until: now + joinWithin}
	if end.gate() != nil || !x.allow(r.Credential.Slot) {
		b.reply(&greeting.Reply{})
		return 0
	}
	if first := x.bridgeByCall[b.key()]; first != nil && (first.joined() || now-first.began < ringAnewAfter) {
		first.request = r // for its reply key
		first.replyAgain()
		return first.ticket
	} else if first != nil {
		first.ringer.Stop()
	}
	b.begin()
	return b.ticket
}

// begin rings the callee.
func (b *bridge) begin() {
	x, r, end := b.exchange, b.request, b.ends[0]
	x.bridgeByCall[b.key()] = b
	b.caller = x.callerIn(r.Credential.Slot)
	b.caller.circuits++
	for !greeting.ShowsTicket(greeting.TagOfTicket(b.ticket)) || x.unanswered[greeting.TagOfTicket(b.ticket)] != nil || x.bridges[b.ticket] != nil {
		b.ticket = x.draw() &^ ringAgain
	}
	x.bridges[b.ticket], b.timer = b, x.env.After(joinWithin, b.expire)
	x.unanswered[greeting.TagOfTicket(b.ticket)] = b
	b.enter(end)
	x.noteWay(r.Credential.Slot, end.way)
	b.unlessAnswered(x.answerTime(r.Callee, 1), b.overdue)
	if b.ring = x.ring(b.ringFor(b.ticket, 0)); b.ring == nil {
		b.reply(&greeting.Reply{})
		b.close()
	}
}

// enter has an end's slot and its link lead to the bridge.
func (b *bridge) enter(end bridgeEnd) {
	bySlot, slot := b.exchange.bridgesBySlot, end.credential.Slot
	if bySlot[slot] == nil {
		bySlot[slot] = map[*bridge]bool{}
	}
	bySlot[slot][b] = true
	if c := end.way.carrier; c != nil {
		c.bridges[b], c.used = true, true
	}
}

// unlessAnswered takes a step after a time, unless the callee has spoken or the bridge is closed by then.
func (b *bridge) unlessAnswered(wait time.Duration, step func()) {
	b.ringer = b.exchange.env.After(wait, step)
}

// overdue follows a ring that has had no answer. The caller learns that its datagrams get through, and so waits.
func (b *bridge) overdue() {
	x, callee := b.exchange, b.request.Callee
	if x.hasUDP(callee) {
		b.reply(greeting.Expecting())
	} else {
		b.reply(greeting.Ringing())
	}
	wait := x.allowance(callee)
	if x.onLinks(callee) {
		wait += x.answerTime(callee, dialTrips-1)
	}
	b.unlessAnswered(wait, b.insist)
}

// insist repeats the ring. An agent of 0.9.1 that has no UDP answers only on a circuit, so the caller is
// then sent to one if the callee's depot has links to the relay, and yet has sent it no datagram.
func (b *bridge) insist() {
	x, callee := b.exchange, b.request.Callee
	b.ring.repeat()
	wait := x.answerTime(callee, 1)
	b.unlessAnswered(wait, func() {
		if !x.hasUDP(callee) && !x.cfg.Feed.Sight().Settings().OldAgentsEnded {
			b.reply(&greeting.Reply{})
		}
		if b.ends[0].way.carrier == nil { // a caller on a link has already lost time in finding out that it has no UDP
			wait = longestAnswer - wait
		}
		b.unlessAnswered(wait, b.ringOnLinks)
	})
}

// awaitDoors spares the caller the wait for its next copy, whose pauses have grown long by the time that a depot is back.
func (b *bridge) awaitDoors() {
	if b.ring.tryNewDoors() {
		b.unlessAnswered(longestAnswer, b.awaitDoors)
	}
}

// ringOnLinks tells a callee whose depot has sent no datagram to answer on a link. It may have answered, and have yet to find out that it has no UDP.
func (b *bridge) ringOnLinks() {
	x := b.exchange
	var again *sentRing
	if x.cfg.Own() != nil && !x.hasUDP(b.request.Callee) {
		again = x.ring(b.ringFor(b.ticket|ringAgain, greeting.DepotOnLinks))
	}
	if again == nil {
		b.awaitDoors()
		return
	}
	b.unlessAnswered(x.answerTime(b.request.Callee, dialTrips), func() {
		again.repeat()
		b.awaitDoors()
	})
}

func (b *bridge) joined() bool { return b.ends[1].gate != nil }

func (b *bridge) reply(r *greeting.Reply) {
	b.said = r
	b.replyAgain()
}

func (b *bridge) replyAgain() {
	if b.said != nil {
		b.exchange.reply(b.ends[0].way, b.request, b.said)
	}
}

// answered passes on the callee's Answer or Decline. An Answer joins the bridge, and may follow word that the callee is busy or behind.
func (b *bridge) answered(callee bridgeEnd, response []byte) {
	x := b.exchange
	if callee.gate() != nil {
		b.reply(greeting.Refusal(callee.credential))
		b.close()
		return
	}
	if x.noteWay(b.request.Callee, callee.way); !b.reached && callee.way.carrier == nil {
		b.ring.answered()
	}
	b.ringer.Stop()
	if b.reached = true; lane.TypeOf(response) != lane.Answer {
		b.reply(&greeting.Reply{Datagram: response})
		b.putOffs++
		if reason := greeting.ReasonIn(response); reason != greeting.Busy && reason != greeting.Behind || b.putOffs > maxPutOffs {
			b.close()
		}
		return
	}
	b.ends[1], b.until = callee, x.env.Uptime()+bridgeLife
	b.ends[0].meter, b.ends[1].meter = b.caller.meter, x.callerIn(b.request.Callee).meter
	delete(x.unanswered, greeting.TagOfTicket(b.ticket))
	b.enter(callee)
	for i := range b.ends {
		end := &b.ends[i]
		end.tag, end.proved = x.drawTag(), end.way.carrier != nil
		x.bridgeByTag[end.tag] = b
		if end.way.carrier == nil {
			x.cfg.Forwarder.SetRoute(end.tag, lane.Route{From: end.way.origin.From})
		}
	}
	reply := &greeting.Reply{Name: x.cfg.Own().Name, Tag: b.ends[0].tag, Datagram: response}
	if callee.way.carrier == nil {
		reply.Callee = x.outsideAddress(callee)
	}
	b.reply(reply)
}

// outsideAddress returns where the other end may reach an end directly. The relay's own requests may have come by loopback.
func (x *Exchange) outsideAddress(end bridgeEnd) netip.AddrPort {
	from, slot := end.way.origin.From, end.credential.Slot
	if !from.Addr().IsLoopback() || slot != x.cfg.Own().Slot {
		return from
	}
	if own, named := circuit.Named(x.cfg.Feed.Sight(), slot); named {
		return netip.AddrPortFrom(own.Addresses[0].Addr(), from.Port())
	}
	return from
}

// endsFor returns the end that has a tag, and the other.
func (b *bridge) endsFor(tag lane.Tag) (own, other *bridgeEnd) {
	if tag == b.ends[0].tag {
		return &b.ends[0], &b.ends[1]
	}
	return &b.ends[1], &b.ends[0]
}

// pass takes the ends' notes. It takes their traffic too, unless both have UDP and have proved their addresses. The forwarder then has that.
func (b *bridge) pass(tag lane.Tag, datagrams [][]byte) {
	x := b.exchange
	from, to := b.endsFor(tag)
	if !from.proved && to.proved && to.way.carrier == nil {
		x.cfg.Forwarder.SetRoute(from.tag, lane.Route{From: from.way.origin.From, To: to.way.origin, Tag: to.tag, Meter: from.meter})
		x.cfg.Forwarder.SetRoute(to.tag, lane.Route{From: to.way.origin.From, To: from.way.origin, Tag: from.tag, Meter: to.meter})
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
	x.sendBy(to.way, datagrams)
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
	b.ringer.Stop()
	b.caller.circuits--
	if x.bridgeByCall[b.key()] == b {
		delete(x.bridgeByCall, b.key())
	}
	delete(x.bridges, b.ticket)
	ends := b.ends[:]
	if !b.joined() {
		ends = ends[:1]
		delete(x.unanswered, greeting.TagOfTicket(b.ticket))
	}
	for _, end := range ends {
		slot := end.credential.Slot
		if delete(x.bridgesBySlot[slot], b); len(x.bridgesBySlot[slot]) == 0 {
			delete(x.bridgesBySlot, slot)
		}
		delete(x.bridgeByTag, end.tag)
		if end.way.carrier != nil {
			delete(end.way.carrier.bridges, b)
		} else if end.tag != 0 {
			x.cfg.Forwarder.DropRoute(end.tag)
		}
	}
}

// Rejudge ends the bridges of the machines that the gate now refuses. If only is not nil, the view's change affects no other slots than those.
func (x *Exchange) Rejudge(only []uint32) {
	if only == nil {
		only = slices.Collect(maps.Keys(x.bridgesBySlot))
	}
	for _, slot := range only { // in any order, since closing a bridge sends nothing
		for b := range x.bridgesBySlot[slot] {
			if slices.ContainsFunc(b.ends[:], func(end bridgeEnd) bool { return end.gate != nil && end.credential.Slot == slot && end.gate() != nil }) {
				b.close()
			}
		}
	}
}

func (x *Exchange) draw() uint64 {
	var number [8]byte
	_, _ = io.ReadFull(x.env.Entropy(), number[:]) // it never fails
	return binary.BigEndian.Uint64(number[:])
}

// drawTag returns a tag that is free.
func (x *Exchange) drawTag() (tag lane.Tag) {
	for tag == 0 || x.bridgeByTag[tag] != nil {
		tag = lane.Tag(x.draw()) & lane.MaxTag
	}
	return tag
}
