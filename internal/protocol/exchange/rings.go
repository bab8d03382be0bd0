package exchange

import (
	"slices"
	"time"

	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A ring that a door has taken is repeated at all doors once in repeatEvery for each depot, after the first repeatBurst.
// Its callee is nearly always slow or switched off, and more rings would only fill the depot's line.
const repeatEvery, repeatBurst = time.Second, 16

// A relay makes wideRate repeats a second at several doors, after the first wideBurst, and any more at one.
// When all doors seem silent, it is the relay's own line or processor that is full.
const wideRate, wideBurst = 20, 64

// A sentRing is one ring on its way to a callee. It enters the depot at one door, and at all of them only if that brings no answer.
type sentRing struct {
	exchange *Exchange
	ring     wire.Ringer
	// It was last sent at an uptime, and first on these links.
	at    time.Duration
	links []node.Link
	// tried has every link that has got it.
	tried []node.Link
	// charged says that its repeat has counted against the depot's allowance.
	charged bool
}

// ring tells a callee of a call. It returns nil if there is no way to.
func (x *Exchange) ring(ring wire.Ringer) *sentRing {
	r, callee := &sentRing{exchange: x, ring: ring, at: x.env.Uptime()}, ring.Route().Callee
	switch {
	case x.cfg.Own() == nil || x.cfg.Feed.Blocklist().BlocksSlot(callee):
		return nil
	case !x.cfg.Feed.Sight().Entry(callee).Occupied():
		return r // it may be newer than the head, so the repeat tries again
	}
	doors, signed := x.firstDoors(callee)
	if len(doors) == 0 {
		doors, signed = x.oneOf(x.relaysTo(callee)), false
	}
	if r.links = r.send(doors, signed); len(r.links) == 0 && !x.atHome(callee) {
		return nil
	}
	return r
}

// taken reports whether a door that got the ring has spoken since. Each door acknowledges its rings.
func (r *sentRing) taken() bool {
	return slices.ContainsFunc(r.links, func(link node.Link) bool { return r.exchange.heardSince(link, r.at) })
}

// repeat sends the ring to the other doors, unless the depot has taken it and has had its share of repeats.
// A relay that is behind has no time for that, and may have the answer among its unopened requests.
func (r *sentRing) repeat() {
	x, callee, taken := r.exchange, r.ring.Route().Callee, r.taken()
	if r.charged = taken && x.intake.waiting() == 0 && x.repeats.TokensAt(x.clock()) > wideBurst/2 && x.chargeRepeat(callee); taken && !r.charged {
		return
	}
	doors := x.speaking(x.doorsTo(callee), x.answerTime(callee, 1))
	if others := those(doors, func(d door) bool { return !slices.Contains(r.links, d.link) }); len(others) > 0 || !taken {
		doors = others
	}
	if doors = append(doors, x.relaysTo(callee)...); len(doors) > 1 && !x.repeats.AllowN(x.clock(), 1) {
		doors = x.oneOf(doors)
	}
	r.at = x.env.Uptime()
	r.send(doors, true)
}

// tryNewDoors sends the ring on the links that a depot has made since it fell silent, as it does after a change of line.
// It reports whether the depot is still silent.
func (r *sentRing) tryNewDoors() bool {
	x := r.exchange
	if slices.ContainsFunc(r.tried, func(link node.Link) bool { return x.heardSince(link, r.at) }) || x.cfg.Own() == nil || x.atHome(r.ring.Route().Callee) {
		return false
	}
	untried := func(d door) bool { return !slices.Contains(r.tried, d.link) }
	if doors := those(x.speaking(x.doorsTo(r.ring.Route().Callee), longestAnswer), untried); len(doors) > 0 {
		r.at = x.env.Uptime()
		r.send(x.oneOf(doors), true)
	}
	return true
}

// answered follows the callee's first word by UDP. A repeat that is answered at once was needed, and costs the depot's allowance nothing.
func (r *sentRing) answered() {
	x, callee := r.exchange, r.ring.Route().Callee
	took := x.env.Uptime() - r.at
	if x.noteAnswer(callee, took); r.charged && took <= x.answerTime(callee, 1) {
		x.refundRepeat(callee)
	}
}

// send returns the links that got the ring. A signature lets a door take the ring straight to the callee, whatever has become of the tree.
func (r *sentRing) send(doors []door, signed bool) (links []node.Link) {
	x, message := r.exchange, wire.Message(r.ring)
	if len(doors) == 0 && !x.atHome(r.ring.Route().Callee) {
		return nil
	}
	if signed {
		s := &wire.SignedRing{Ringer: r.ring}
		s.Signature = x.cfg.Identity.Sign(s.Statement(x.cfg.Feed.Sight().Network))
		message = s
	}
	if x.atHome(r.ring.Route().Callee) {
		x.cfg.Rung(message)
	}
	links = x.sendTo(doors, message)
	r.tried = append(r.tried, links...)
	return links
}

func (x *Exchange) sendTo(doors []door, ring wire.Message) (links []node.Link) {
	frame := wire.Encode(ring)
	for _, d := range doors {
		x.expectWord(d.link)
		d.link.Send(frame)
		links = append(links, d.link)
	}
	return links
}

func (x *Exchange) atHome(callee uint32) bool {
	own := x.cfg.Own()
	return own != nil && x.depotOf(own.Slot) == x.depotOf(callee)
}

// ringFor returns the ring that brings a caller's Call.
func (b *bridge) ringFor(ticket uint64, hints greeting.Hints) *wire.DatagramRing {
	x, caller, callee := b.exchange, b.ends[0].way, b.request.Callee
	if caller.carrier != nil {
		hints |= greeting.CallerOnLink
	}
	if x.onLinks(callee) {
		hints |= greeting.DepotOnLinks
	}
	own := x.cfg.Own()
	return &wire.DatagramRing{Ring: wire.Ring{Relay: own.Slot, Callee: callee, Ticket: ticket}, Name: own.Name, From: x.outsideAddress(b.ends[0]),
		Call: greeting.Hinted(greeting.Unpadded(b.request.Datagram), hints)}
}
