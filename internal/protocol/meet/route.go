package meet

import (
	"io"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// maxResent is how many more Calls a machine may send again than it gets answers, and each counts for resentLife at most.
// Datagrams have no congestion control, and on a full line the copies would only queue behind their originals.
const maxResent, resentLife = 2 * circuit.PerDepot, time.Second

// fullRelaysTurn is how long a relay that has a queue of requests is the only one to be asked. It drops a request that has waited so long.
const fullRelaysTurn = 3 * resendAfter

// maxAsked is how many of its latest requests a Call takes replies to.
const maxAsked = 16

// A route is where the copies of one Call have gone: to the callee's addresses, and to its relays in turn.
type route struct {
	copies    int
	addresses []netip.AddrPort
	// untried are the relays of this round that have not been asked by UDP, and untriedByLink on a link.
	untried, untriedByLink []trust.Relay
	tried                  int
	asked                  []*asked
	// hasUDP says that a datagram has come back.
	hasUDP bool
	// turnUntil is how long the last relay that was asked has the call to itself, if it has said that it is working on that.
	turnUntil time.Duration
	// link leads to the last relay that was asked on one, and has had its time at nextDialAt.
	link       *relayLink
	nextDialAt time.Duration
	// trip is the round trip to the callee, if something other than its Answer has shown that.
	trip time.Duration
}

// An asked is one request to one relay.
type asked struct {
	relay trust.Relay
	link  *relayLink
	id    greeting.ID
	key   [32]byte
	at    time.Duration
	// request is sent again as it is for longestLead, so that the relay knows a copy without opening it.
	request []byte
	// arrived says that the relay has got the request, and refused that it will not ring the callee.
	arrived, refused bool
}

func (a *asked) working() bool { return a.arrived && !a.refused }

func (m *Meetings) soleWay() bool { return len(m.cfg.Head().Settings().Relays) == 0 }

// mayResend spends one of the copies that a machine may send without getting answers.
func (m *Meetings) mayResend() bool {
	now := m.Uptime()
	if m.resentUntil-now > (maxResent-1)*resentLife {
		return false
	}
	m.resentUntil = max(m.resentUntil, now) + resentLife
	return true
}

// sendCall sends one copy, to the relays first. Linux's NAT may otherwise give the two destinations different ports.
// From the third on a copy goes through two, so that all of the depot's first relays have been asked by then.
func (c *Call) sendCall() {
	m, r, relays := c.m, &c.route, 1
	// Relays beyond those that a root links to can only pass a ring on, so they matter only while none works.
	if r.copies++; len(r.untried) == 0 || r.tried > circuit.PerRoot && slices.ContainsFunc(r.asked, (*asked).working) {
		r.untried, r.tried = m.cfg.Toward(c.callee.Slot), 0
	}
	onlyRelays := len(r.untried) > 0 && (c.callee.LinksOnly || c.record.holds(m.Uptime()))
	switch now := m.Uptime(); {
	case c.callee.LinksOnly, !onlyRelays && (c.present() || r.copies == 1 && c.looksDirect()), now < r.turnUntil:
		relays = 0
	case r.copies >= circuit.PerDepot && c.Lead() > 0 && r.turnUntil == 0:
		relays = 2
	}
	for range min(relays, len(r.untried)) {
		c.ask(r.untried[0], nil)
		r.untried, r.tried = r.untried[1:], r.tried+1
	}
	if c.needsLink() {
		c.askByLink()
	}
	if onlyRelays {
		return
	}
	for _, address := range c.callee.Addresses() {
		if !slices.Contains(r.addresses, address) {
			r.addresses = append(r.addresses, address)
		}
		m.cfg.Tunnel.SendDatagram(lane.Origin{From: address}, c.outgoing.Call)
	}
}

// looksDirect reports whether the callee is in this depot, or in one that has answered directly, or has a public address, so that a relay would probably work for nothing.
func (c *Call) looksDirect() bool {
	head := c.m.cfg.Head()
	entry := head.Entry(c.callee.Slot)
	ip := entry.Address.Addr()
	public := ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() && !trust.MeshPrefix.Contains(ip)
	return entry.Depot == head.Entry(c.m.own.Slot).Depot || (public || c.m.routed[entry.Depot]) && !c.m.LacksUDP()
}

// needsLink reports whether datagrams seem to reach no relay. A relay whose callee is silent says that it is ringing.
func (c *Call) needsLink() bool {
	r := &c.route
	return c.callee.LinksOnly || len(r.asked) > 0 && !r.hasUDP && (c.m.LacksUDP() || c.m.doubtsUDP(r.copies-1, c.began))
}

func (c *Call) askByLink() {
	m, r := c.m, &c.route
	if len(r.untriedByLink) == 0 {
		r.untriedByLink = m.cfg.Toward(c.callee.Slot)
	}
	if len(r.untriedByLink) == 0 {
		return
	}
	next := m.linkInTurn(r.untriedByLink[0], &r.nextDialAt, c.callee.LinksOnly || m.LacksUDP())
	for i := 1; next == nil && r.link == nil && i < len(r.untriedByLink); i++ { // another call may have dialled one
		next = m.links[r.untriedByLink[i].Machine.Slot]
	}
	if next != nil {
		if r.link == nil { // the copies so far may all have gone nowhere
			c.sentAt, c.wait = m.Uptime(), c.pause()
		}
		r.link, r.untriedByLink = next, slices.DeleteFunc(r.untriedByLink, func(relay trust.Relay) bool { return relay.Machine == next.relay.Machine })
	}
	if r.link == nil {
		return
	}
	c.ask(r.link.relay, r.link)
}

// linkFailed turns to the next relay at once.
func (c *Call) linkFailed(l *relayLink) {
	if c.state == calling && len(c.route.untriedByLink) > 0 && slices.ContainsFunc(c.route.asked, func(a *asked) bool { return a.link == l }) {
		c.route.nextDialAt = 0
		c.askByLink()
	}
}

// ask sends a request to a relay.
// However late the answer is, no more than the depot's first few relays get a new request in each longestLead.
func (c *Call) ask(relay trust.Relay, link *relayLink) {
	working := 0
	for _, a := range c.route.asked {
		switch age := c.m.Uptime() - a.at; {
		case age >= longestLead:
		case a.relay.Machine == relay.Machine && a.link == link:
			c.sendRequest(a)
			return
		case a.working():
			working++
		}
	}
	if working < circuit.PerDepot {
		c.askAnew(relay, link)
	}
}

func (c *Call) sendRequest(a *asked) {
	request := slices.Clone(a.request)
	if c.route.hasUDP {
		greeting.NoReceipt.Mark(request)
	}
	c.m.request(a.relay, request, a.link)
}

func (c *Call) askAnew(relay trust.Relay, link *relayLink) {
	next, call := &asked{relay: relay, link: link, at: c.m.Uptime()}, c.outgoing.Call
	_, _ = io.ReadFull(c.m.Entropy(), next.key[:]) // it never fails
	if c.callee.LinksOnly {
		call = greeting.Hinted(call, greeting.LinksOnly)
	} else if c.session != nil && c.confirm != nil {
		call = greeting.Hinted(call, greeting.Unconfirmed)
	}
	next.request = c.m.seal(relay, &greeting.Request{Callee: c.callee.Slot, ReplyKey: next.key, Datagram: call})
	if next.request == nil {
		return
	}
	if r := &c.route; len(r.asked) == maxAsked {
		delete(c.m.calls, r.asked[0].id)
		r.asked = r.asked[1:]
	}
	next.id = greeting.IDOf(next.request)
	c.route.asked, c.m.calls[next.id] = append(c.route.asked, next), c
	c.sendRequest(next)
}

// takeReceipt notes that a busy relay has got a request.
func (c *Call) takeReceipt(from way, id greeting.ID) {
	for _, a := range c.route.asked {
		if a.id == id {
			a.arrived, c.route.turnUntil = true, max(c.route.turnUntil, a.at+fullRelaysTurn)
		}
	}
	if from.link == nil {
		c.route.hasUDP = true
		c.m.noteUDP()
	}
}

func (c *Call) takeReply(from way, datagram []byte) {
	for _, a := range c.route.asked {
		if a.link != from.link || !slices.Contains(a.relay.Addresses, from.From) {
			continue
		}
		if reply := greeting.OpenReply(datagram, &a.key); reply != nil {
			if from.link == nil {
				c.route.hasUDP = true
				c.m.noteUDP()
			} else if !c.callee.LinksOnly {
				c.m.noteNoUDP(c.began)
			}
			a.arrived = true
			c.replied(a, c.m.pathThrough(a.relay, reply.Name, from, reply.Tag), reply)
			return
		}
	}
}

func (c *Call) replied(a *asked, path relayPath, reply *greeting.Reply) {
	switch s := c.session; {
	case c.state != calling:
		if s.relayed() && s.relay.tag == 0 && path.tag != 0 { // the Punch came first, and that path may yet fail
			if s.relay = path; c.state == confirming {
				s.publish()
				s.sendByRelay(c.confirm)
			}
		}
	case reply.IsExpecting(): // but only another relay makes up for a lost Answer
		c.route.turnUntil = max(c.route.turnUntil, a.at+c.pause()*3/2)
	case reply.IsRinging():
	case len(reply.Datagram) == 0, reply.Refused() != nil:
		a.refused = true
		if k := reply.Refused(); k != nil && k.Slot == c.callee.Slot && c.m.cfg.Refused != nil {
			c.m.cfg.Refused(k)
		}
	default:
		if c.sentAt = max(c.sentAt, a.at); a.link != nil { // the waits for other relays and for a dial are no part of the round trip
			c.sentAt = max(c.sentAt, a.link.openedAt)
		}
		if path.tag == 0 {
			c.declined(c.outgoing.ReadDecline(reply.Datagram), word{route: circuit.Address(a.relay.Machine.Slot, c.callee.Slot), by: a})
			return
		}
		c.answered(reply.Datagram, func(s *Session) {
			c.shunSlower(a)
			if s.relay = path; c.m.usable(reply.Callee) && !c.callee.LinksOnly {
				s.candidate = candidate{Origin: lane.Origin{From: reply.Callee}, trial: !s.held()}
			}
		})
	}
}

// shunSlower puts last the relays that were asked in the same way, and before the one that has answered.
func (c *Call) shunSlower(answerer *asked) {
	for _, a := range c.route.asked {
		if (a.link == nil) != (answerer.link == nil) {
			continue
		}
		if a.relay.Machine == answerer.relay.Machine {
			return
		}
		c.m.cfg.Shun(a.relay.Machine.Slot)
	}
}
