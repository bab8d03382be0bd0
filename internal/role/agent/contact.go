package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

const (
	// contactPatience is how long a contact waits for the side that is behind,
	// unless this side is in the middle of fetching a roster.
	contactPatience = 4 * time.Second
	// contactLinger is how long its link then stays open for a catch-up to
	// begin. One that has begun may go on until contactLimit.
	// It is also how long a contact waits for the other's page of the newest checkpoint.
	contactLinger = time.Second
	contactLimit  = time.Minute

	// slowDial is the dial, of two round trips, from which a link is worth keeping
	// for the first exchange. If a key changes during that, no new dial is needed.
	slowDial = 700 * time.Millisecond

	maxContacts  = 4096
	judgedAtOnce = 32
	maxHellos    = 8 // on one link
)

var (
	errCrowded   = errors.New("too many contacts are under way")
	errPageDue   = fmt.Errorf("%w: it is asking for the newest page", ErrNotReady)
	errSurveying = fmt.Errorf("%w: it is asking what it has missed", ErrNotReady)
)

// A contact is one link on which two machines find out why their call has failed, and mend that if they can. The call then makes them peers.
//
//	dialler: Consult, Hello -->     answerer: gate
//	         gate               <-- Hello
//
// That is one round trip after TLS. Either may send TurnedAway instead. A gate
// that fails at an older head than the other's is run again at each new head.
// One that fails by a denial is run again for as long as the contact's patience lasts.
// Once both have passed, the link stays until each has the revocations that the other knew of.
type contact struct {
	agent *Agent
	link  node.Link
	want  *want // nil for the answerer
	// relayed says that this machine has dialled it through a relay.
	relayed bool
	// consults says that the dialler has sent Consult. Otherwise the link itself makes peers: see oldcontact.go.
	consults bool

	open, closed, greeted, admitted bool
	theirs                          *wire.Hello
	hellos                          int
	// brief says that the dialler needs the link no longer than it takes to compare denials.
	brief bool
	// swapped says that the two have compared proofs since the last tick.
	swapped, handedOver bool
	// switchedAt is the height at which this machine's credential last changed during the contact.
	switchedAt uint64
	// objection is this side's latest reason to refuse, and told says that it
	// was sent. turnedAway is the other side's, and heeded says that it was acted on.
	objection    error
	told, heeded bool
	turnedAway   *wire.TurnedAway
	// listed is the coordinator's credential for their slot, with the lock off.
	listed *trust.Credential
	lookup *client.Call

	// began is when it was made, and heardAt when the two first had anything to judge. It is not closed as finished before keepUntil.
	began, heardAt, keepUntil time.Duration
	dialTime                  time.Duration
	timer                     node.Timer
	// dialTrip is the round trip that the dial shows. A dial that was far slower than the greetings after it has only waited out a loss.
	dialTrip time.Duration
	// dialledAt is no earlier than the moment from which its link counts silence.
	dialledAt time.Duration
}

func (c *contact) dial(address string) {
	a := c.agent
	a.contacts.dialled++
	c.link = a.env.Dial(address, trust.PublicKey{}, c)
	c.dialledAt = a.env.Uptime()
}

// startOver follows a change of this machine's own credential.
func (c *contact) startOver() {
	if c.want != nil {
		c.theirs, c.turnedAway = nil, nil
	}
	c.greeted, c.admitted, c.told, c.switchedAt = false, false, false, c.agent.self.since
	c.keepForExchange()
	c.agent.env.Post(func() { c.agent.feed.Bring(c.link) }) // once the head is enforced
}

// keepForExchange allows a slow link three round trips: a greeting, a handshake and a reply.
func (c *contact) keepForExchange() {
	if c.dialTime >= slowDial {
		c.keepUntil = c.agent.env.Uptime() + c.dialTime*3/2
	}
}

// Opened implements node.Handler.
func (c *contact) Opened(link node.Link) {
	now := c.agent.env.Uptime()
	c.open, c.dialTime = true, now-c.began
	c.heardAt = now
	c.agent.rotation.rest.dialled(now, c.dialTime)
	if c.want.endIfHeard(); c.want.met && c.agent.peers.At(c.want.slot) != nil {
		c.close(nil) // another link was quicker or none is needed, and a second greeting would reset its session
		return
	}
	if err := c.want.astray(link); err != nil {
		c.close(err)
		return
	}
	if c.consults = !c.makesPeers(); c.consults {
		node.Send(link, new(wire.Consult))
	}
	if c.ready() == nil {
		c.greet() // before the mark, which alone would be answered as a visitor's
	}
	if c.dialTime < slowDial {
		c.agent.feed.Attach(link, feed.Patient|feed.Quick)
	} else {
		c.agent.feed.Attach(link, feed.Patient)
	}
	if obstacle, _ := c.want.call.Obstacle(); c.greeted && obstacle == meet.Declined {
		c.proveOwn(c.agent.self.since-1, 0) // it has not said how far behind it is
	}
	c.advance()
}

// Received implements node.Handler.
func (c *contact) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Hello:
		if c.hellos++; c.hellos > maxHellos {
			c.close(errors.New("the other side keeps changing its credential"))
			return
		}
		if now := c.agent.env.Uptime(); c.hellos == 1 {
			c.dialTrip, c.heardAt = min(c.dialTime/2, 2*(now-c.heardAt)), now
		}
		// The dialler answers only a changed credential, which shows that the link is still up.
		c.greeted = c.greeted && c.want != nil && (c.theirs == nil || c.theirs.Credential == m.Credential)
		c.theirs, c.admitted, c.told, c.turnedAway = m, false, false, nil
		c.advance()
	case *wire.Consult:
		c.consults = c.consults || c.want == nil
	case *wire.TurnedAway:
		c.turnedAway = m
		c.agent.refusals.keep(Refusal{From: link.Remote(), Height: m.Height, Cause: &TurnedAwayError{m.Refusal, m.NotReady, m.Reason, m.Height}})
		c.advance()
	case *wire.Have:
		if c.agent.feed.Handle(link, m); c.objection != nil {
			c.advance()
		}
	default:
		c.agent.feed.Handle(link, message)
	}
	c.hangUpIfDone()
}

// Closed implements node.Handler.
func (c *contact) Closed(link node.Link, cause error) {
	a := c.agent
	if c.closed {
		return
	}
	if gate.ByDenial(c.objection) {
		c.refuse() // for the record, if the other's patience has ended first
	}
	c.open, c.closed = false, true
	c.timer.Stop()
	c.lookup.Cancel()
	a.feed.Detach(link)
	a.contacts.noteClosed()
	if c.want != nil {
		c.want.lost(c, cause)
	}
}

func (c *contact) close(cause error) {
	c.link.Close()
	c.Closed(c.link, cause)
}

// tick ends a contact that has nothing left to wait for.
func (c *contact) tick() {
	if c.swapped = false; c.open && c.theirs != nil && !c.admitted {
		if c.advance(); c.closed {
			return
		}
	}
	now := c.agent.env.Uptime()
	decided := c.admitted || c.want != nil && (c.want.over || c.told || c.heeded)
	// A slow line is no reason to start again: that would only be slower.
	slow := c.theirs == nil && c.turnedAway == nil && (!c.open || c.greeted && c.link.Silence() < contactPatience+c.dialTime)
	if !decided && !slow && now-c.heardAt >= contactPatience && !c.agent.feed.Jumping() {
		if decided = true; c.objection != nil {
			c.refuse()
		} else if err := c.agent.denied(); err != nil && c.want != nil && c.want.soleContact(c) {
			c.want.end(err) // their patience began later
		}
	}
	if !decided && gate.ByDenial(c.objection) {
		c.agent.relay.AskLinks()
	}
	_, _, busy := c.agent.feed.Activity(c.link)
	if busy = busy || c.awaitsProof() || c.admitted && !c.agent.feed.Even(c.link); decided && !busy && now >= c.keepUntil || now-c.began >= contactLimit && !c.agent.feed.Flowing(c.link) {
		c.close(errors.New("no answer"))
		return
	}
	next := contactLinger
	if left := c.heardAt + contactPatience - now; !decided && left > 0 {
		next = min(next, left) // a whole tick later, the want may have ended with no refusal made
	}
	c.timer = c.agent.env.After(next, c.tick)
}

func (c *contact) advance() {
	a := c.agent
	if !c.open {
		return
	}
	if c.want != nil && !c.greeted && c.ready() == nil {
		c.greet()
	}
	if c.theirs != nil && !c.admitted {
		c.judge()
	}
	if c.theirs != nil && !c.admitted || c.turnedAway != nil || a.ready() != nil {
		if a.noteWaiting(); c.needsHeads() {
			a.feed.Hurry(c.link)
		}
		a.feed.Seek()
	}
	if m := c.turnedAway; m != nil && m.Fingerprint == a.self.fingerprint && c.open {
		c.heed(m)
	}
}

// needsHeads reports whether the contact waits for something that no proof will bring, or that blocks bring for less.
func (c *contact) needsHeads() bool {
	a := c.agent
	if c.theirs == nil || c.turnedAway != nil || a.ready() != nil || gate.ByDenial(c.objection) {
		return true
	}
	if errors.Is(c.objection, errPageDue) || a.feed.Asking(c.link) {
		return false
	}
	return !c.swapped || a.env.Uptime()-c.heardAt >= 2*contactLinger+c.dialTime
}

// heed accepts their refusal, unless catching up with them may change the
// credential that they refused, or their catching up may void a denial.
func (c *contact) heed(m *wire.TurnedAway) {
	a, cause := c.agent, &TurnedAwayError{m.Refusal, m.NotReady, m.Reason, m.Height}
	if c.want != nil {
		c.want.problem = cause
	}
	if c.heeded || a.head.At(a.ownSlot()).Height() < m.Height || !a.self.inRoster {
		return
	}
	if gate.ByDenial(cause) && a.head.Height() > m.Height && a.denied() == nil {
		return
	}
	c.heeded = true
	if p := c.peer(); p != nil {
		a.peers.Remove(p.Credential.Slot, cause)
	}
	c.endWant(cause, m.NotReady)
}

// answered reports whether anything has come from the other end, if only a part of its handshake.
// The clock is read before the silence, so that a stall between the two cannot pass for an answer.
func (c *contact) answered() bool {
	now := c.agent.env.Uptime()
	return c.open || now-c.link.Silence() > c.dialledAt
}

// peer returns the live peer at the other end, or nil.
func (c *contact) peer() (p *gate.Live) {
	if c.want != nil {
		p = c.agent.peers.At(c.want.slot)
	} else if c.theirs != nil {
		p = c.agent.peers.At(c.theirs.Credential.Slot)
	}
	if p == nil || p.Credential.Identity != c.link.Peer() {
		return nil
	}
	return p
}

func (c *contact) greet() {
	a := c.agent
	c.greeted = true
	hello := &wire.Hello{Credential: *a.self.credential, Height: a.head.At(a.ownSlot()).Height(), Address: a.moving.addressOn(c.link)}
	if c.want != nil || c.letsIn() {
		hello.TunnelPort = a.cfg.Tunnel.Port()
	}
	node.Send(c.link, hello)
}

// awaitsVerdict reports whether the dialler has greeted, and has had no answer.
func (c *contact) awaitsVerdict() bool { return c.greeted && c.theirs == nil && c.turnedAway == nil }

// judge runs the gate on their Hello, and tells them or the call if it passes.
func (c *contact) judge() {
	a, credential := c.agent, &c.theirs.Credential
	if c.want != nil && credential.Slot != c.want.slot {
		c.close(errOtherAnswers)
		return
	}
	var given gate.Pass
	var peer Peer
	given, c.objection = c.check(credential)
	if c.objection == nil && c.told && c.want != nil { // the answerer has taken this machine at its word, and removed it
		c.theirs, c.told, c.heardAt = nil, false, a.env.Uptime()
		c.greet()
		return
	}
	if c.objection == nil && c.letsIn() {
		peer, c.objection = c.admit(given)
	} else if c.objection == nil {
		c.objection = a.peers.Try(a.gateView(), credential, given)
	}
	if c.objection != nil {
		if c.want != nil {
			if c.want.problem = c.objection; gate.ByDenial(c.objection) && a.head.Showing(credential) != nil {
				c.want.shown = credential
			}
		}
		if c.swapProofs(); c.hopeless() {
			c.refuse()
		} else if c.want != nil {
			c.want.advance()
		}
		return
	}
	c.admitted = true
	a.feed.Admitted(c.link)
	if c.want == nil {
		c.keepUntil = a.env.Uptime() + contactPatience + contactLinger // the dialler hangs up when it is done, or says why not
		c.proveOwn(c.theirs.Height, c.theirs.Height)
		c.greet()
	}
	a.rotation.rest.used(a.env.Uptime())
	a.places.note(&a.view, credential.Slot, c.theirs.Address)
	switch {
	case peer.Credential == nil:
		if a.clear(credential); c.want != nil {
			c.want.goOn(credential)
		}
	case c.want != nil || a.denied() == nil: // a dialler that holds the same denial has not let this machine in
		a.reached(peer)
	}
	if c.want != nil && c.theirs.Height < c.switchedAt {
		// They answered an earlier greeting, and need this link to follow the switch.
		c.keepUntil = max(c.keepUntil, a.env.Uptime()+c.dialTime)
		a.env.Post(func() { a.feed.Bring(c.link) })
	}
	c.keepForExchange()
	c.brief = c.want != nil && c.theirs.Height == a.head.At(a.ownSlot()).Height() && c.dialTime < slowDial
	c.hangUpIfDone()
}

// hangUpIfDone spares a quick contact between equals its tick.
func (c *contact) hangUpIfDone() {
	if c.brief && c.admitted && c.open && c.agent.feed.Even(c.link) {
		c.close(nil)
	}
}

// swapProofs has whichever side knows the newer entry of their slot show it to the other.
func (c *contact) swapProofs() {
	a, slot := c.agent, c.theirs.Credential.Slot
	ours, theirs := a.head.At(slot).Height(), c.theirs.Height
	if c.swapped || gate.ByDenial(c.objection) || slices.Contains([]error{ErrNotOwner, errSurveying, errPageDue}, c.objection) || a.feed.Replays(c.link, ours, theirs) && a.env.Uptime()-c.began < contactLinger {
		return
	}
	// Blocks get only a head start, since their download may outlast the contact's patience.
	choked := a.env.Uptime()-c.heardAt < contactLinger && a.feed.Choked(c.link, min(ours, theirs), max(ours, theirs))
	if c.swapped = true; (ours < theirs || errors.Is(c.objection, trust.ErrUnproved)) && (!choked || !a.feed.Downloading()) {
		a.feed.AskProof(c.link, slot)
	} else if ours > theirs && !choked && !c.handedOver && a.head.Current(&c.theirs.Credential) != nil && !c.spareProof() {
		c.handedOver = true
		access.HandOver(c.link, min(theirs, a.feed.Height(c.link)), theirs) // it may not have taken all that it was sent
	}
}

// proveOwn brings a machine between two heights the page that has this one's credential, if that is newer. On a full line
// the other end must ask, since only it knows whether its depot is downloading the blocks.
func (c *contact) proveOwn(atMost, atLeast uint64) {
	if a := c.agent; atMost < a.self.since && !a.feed.Choked(c.link, atMost, a.self.since) {
		node.Send(c.link, feed.FrontFor(a.head, []uint32{a.ownSlot()}, atMost, atLeast))
	}
}

// spareProof reports whether a page would only tell a machine that it has gone, over a line that is full. Its own depot will bring it the head.
func (c *contact) spareProof() bool {
	return c.agent.head.Gone(c.theirs.Credential.Target()) && c.agent.feed.Queued(c.link)
}
