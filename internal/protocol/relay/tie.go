package relay

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A use is what a link is kept for.
type use uint8

const (
	trial use = iota
	// quiet is for a door's link to the outside. It is no part of the feed: see served.go.
	quiet
	spare
	followed
)

// A health is what the silence of a link that has answered shows. Any message makes the link prompt again.
type health uint8

const (
	prompt health = iota
	// late is for a link whose sign of life is overdue.
	late
	// suspect is for a silent link to a relay whose successor is wanted. The first of the two to speak is kept.
	suspect
	// gone is suspect for a link at whose address nothing listens.
	gone
)

// A tie is a link that this node dialled.
type tie struct {
	candidate
	links *Links
	link  node.Link
	use   use
	// from is the link's own IP address, once the host has been seen to have it. A link inside another has none.
	from netip.Addr
	// answered is set once the other end has sent its mark, and proved once the roster has shown who that is.
	opened, answered, proved bool
	// knocked is set once it has been asked to dial back, and dialledBack if that has worked.
	knocked, dialledBack bool
	// wanted is set if the current pass of the repair loop has chosen it.
	wanted bool
	// since is when it was dialled. If it is silent for hedge before it answers, the next candidate is too.
	since, hedge, pingedAt time.Duration
	// askedAt is when it was last asked for a sign of life that has no deadline, and testedAt when all links to relays were.
	askedAt, testedAt time.Duration
	// A tie that is not wanted is next judged at trialEnd, by whether it has delivered more heads.
	trialEnd, usefulAt time.Duration
	delivered          int
	// A node that speaks after it was late was only slow, and is given longer until slowUntil.
	health    health
	slowUntil time.Duration
	// rings limits those that it brings, and refused the denials that a door cannot take.
	rings, refused *rate.Limiter
	// doors is a parent's last word of the depot's. DoorsBelow and reported are what it was last told.
	doors      *wire.Doors
	doorsBelow doorReport
	reported   wire.RingReport
	// onward is a relay's last word of the rings that reach it.
	onward *wire.Onward
	// deputed is set by a parent of 0.9.1, and neverQuiet for any other machine of 0.9.1.
	deputed, neverQuiet bool
	// roams marks a link to a relay that carries the machine's pulses.
	roams bool
}

// put tells the other end what the link is for.
func (t *tie) put(u use, twin bool) {
	l := t.links
	if t.use == u || t.question != nil {
		return
	}
	if u == quiet {
		node.Send(t.link, &wire.Door{})
		t.use = u
		return
	}
	if t.far || t.relays || t.replica() {
		l.feed.Far(t.link)
	}
	if u == spare {
		l.feed.Spare(t.link, twin)
	} else {
		l.feed.Follow(t.link, t.beat)
		t.ping() // a spare may have been quiet for longer than a parent can
	}
	t.use = u
}

// deadline is when the link will count as dead, unless something arrives.
func (t *tie) deadline() time.Duration { return t.expected() + t.grace() }

func (t *tie) grace() time.Duration {
	if t.heard() < t.slowUntil {
		return crowdedHedge
	}
	return 0
}

// expected is when a node that keeps up would have sent a sign of life.
func (t *tie) expected() time.Duration {
	switch {
	case !t.answered:
		return t.heard() + longRest
	case t.pingedAt > t.heard():
		return t.pingedAt + pingTime + t.links.slack
	case t.use == followed && !t.roams:
		return t.heard() + min(time.Duration(t.beat)*2*time.Second, beaconEvery) + time.Second/2 + t.links.slack
	}
	return t.heard() + t.quietLimit() + pingTime + t.links.slack
}

func (t *tie) quietLimit() time.Duration {
	if t.use == quiet || t.roams {
		return doorQuiet
	}
	return spareQuiet
}

func (t *tie) heard() time.Duration { return t.links.env.Uptime() - t.link.Silence() }

func (t *tie) live() bool {
	return t.answered && t.health < suspect && t.links.env.Uptime() < t.deadline()
}

// watch asks a quiet spare for a sign of life, and closes a link that has stayed dead.
func (t *tie) watch() {
	l := t.links
	if (t.use == spare || t.use == quiet || t.roams) && l.reached(t.heard()+t.quietLimit()) {
		t.ping()
	}
	if _, introduced := access.Member(t.link); t.use == quiet && !t.answered && introduced && l.reached(t.overdue()+l.slack) {
		t.neverQuiet, t.hedge = true, 2*t.hedge // it has skipped the message
		t.put(spare, false)
	}
	limit := answerTime
	if t.health != gone {
		t.diagnose()
	}
	if t.held() {
		if limit = 2 * longRest; t.use == followed {
			t.put(spare, false)
		}
	}
	if t.held() && l.count(func(next *tie) bool { return next.relays && next.slot == t.slot && next.live() }) > 0 {
		t.close()
	} else if deadline := t.deadline(); l.reached(deadline) && l.reached(deadline+limit) && !l.feed.Flowing(t.link) {
		t.fail()
	}
}

func (t *tie) diagnose() {
	l, was := t.links, t.health
	if t.health = prompt; t.answered && l.reached(t.expected()) {
		t.health = late
	}
	turned := t.health == late && was == prompt
	if turned && (t.replica() || t.relays) {
		l.testRelays()
	}
	if t.toRelay() && t.seemsLost() {
		t.health = suspect
	} else if t.toRelay() && turned {
		t.knock()
	}
}

// ping asks for a sign of life, unless there has just been one, or one is owed.
func (t *tie) ping() {
	if t.link.Silence() >= pingTime {
		t.challenge()
	}
}

// challenge is ping for a link that has failed to bring news. Its last sign of life proves nothing, since it may have died just after.
func (t *tie) challenge() {
	now := t.links.env.Uptime()
	if t.answered && t.pingedAt <= t.heard() && now-t.pingedAt >= pingTime && (t.owes() || t.sendPing()) {
		t.pingedAt = now
	}
}

// ask is challenge without a deadline, so silence has the link replaced no sooner.
func (t *tie) ask() {
	if now := t.links.env.Uptime(); t.answered && !t.owes() && now-t.askedAt >= pingTime && t.sendPing() {
		t.askedAt = now
	}
}

func (t *tie) owes() bool { return max(t.pingedAt, t.askedAt) > t.heard() }

func (t *tie) sendPing() bool {
	switch {
	case t.roams:
		t.links.pulse(t)
	case t.use == quiet:
		node.Send(t.link, &wire.Door{})
	default:
		return t.links.feed.Ping(t.link)
	}
	return true
}

// inFeed reports whether the link has been attached to the feed, which cannot be undone.
func (t *tie) inFeed() bool { return t.use > quiet || t.use == trial && t.trialEnd != 0 }

// overdue returns when the next candidate is to be dialled, if this one has not answered.
func (t *tie) overdue() time.Duration {
	if t.below > 0 && t.untouched() && (!t.near || t.since > t.links.started+answerTime) { // after a power cut, the parent may be starting too
		return t.since + moment
	}
	return t.heard() + t.hedge
}

func (t *tie) supplies() bool { return t.use == followed && t.live() }

func (t *tie) leadsUp() bool { return t.near && t.live() }

func (t *tie) slow() bool { return !t.answered && !t.untouched() }

// untouched reports whether nothing has even taken the connection.
func (t *tie) untouched() bool { return t.heard() <= t.since+time.Millisecond && !t.opened }

// stillAway reports whether a parent has taken neither this dial nor the last. It holds up no other candidate, or a busy
// machine, which waits for longer than a dial lasts, would go round its absent parents for ever and never leave the depot.
func (t *tie) stillAway() bool {
	return t.below > 0 && t.untouched() && t.links.failures[t.address].count > offFailures
}

// judge closes a link that is not wanted, unless it is bringing what the source does not. Links
// that are only quicker would gather at a depot that is often ahead, until they filled its uplink.
func (t *tie) judge() {
	l := t.links
	_, delivered, busy := l.feed.Activity(t.link)
	switch {
	case t.wanted:
		if t.live() && (t.near || t.replica() && l.now-t.since > answerTime) { // a better parent may have just jumped, and lack the blocks that this one has
			t.trialEnd = l.now + trialTime
		}
		t.delivered, t.usefulAt = delivered, l.now
		l.reached(t.deadline())
		return
	case t.held(), !l.reached(t.trialEnd):
		return
	case t.trialEnd != 0 && t.slow() && !l.reached(min(t.heard()+trialTime, t.since+longRest)):
		return // its handshake is getting on
	case t.patient && !t.answered && !l.reached(min(t.heard()+longestRoundTrip, t.since+longRest)):
		return
	case delivered > t.delivered && !l.feed.KeepsUp(l.Source(), t.link):
		t.delivered, t.usefulAt = delivered, l.now
	case !busy || l.now-t.usefulAt > longRest && !l.feed.Flowing(t.link):
		t.close()
		return
	}
	t.trialEnd = l.now + trialTime
	l.reached(t.trialEnd)
}

func (t *tie) close() {
	t.links.feed.Detach(t.link)
	t.link.Close()
	t.links.ties = slices.DeleteFunc(t.links.ties, func(other *tie) bool { return other == t })
}

// fail also rests the address: the longer, the more often it has failed without working for a while in between.
func (t *tie) fail() {
	l := t.links
	t.close()
	now, count := l.env.Uptime(), l.failures[t.address].count
	if t.answered && now-t.since > 2*answerTime {
		count = 0
	}
	if t.untouched() && now-t.since >= hedge { // it is off, and will call when it is back
		count += offFailures
	}
	l.failures[t.address] = failure{at: now, count: count + 1, luck: (1 + l.env.Rand().Float64()) / 2}
}

// Opened implements node.Handler.
func (t *tie) Opened(link node.Link) {
	if t.opened = true; t.replica() {
		t.links.resolved[t.address] = link.Remote()
	}
	t.noteSource()
}

func (t *tie) noteSource() {
	if has := t.links.hostHas; has != nil && t.opened && !t.from.IsValid() {
		if ip := t.link.Local().Addr().Unmap().WithZone(""); has(ip) {
			t.from = ip
		}
	}
}

// stranded reports whether the host has lost the link's own address.
func (t *tie) stranded() bool { return t.from.IsValid() && !t.links.hostHas(t.from) }

// Received implements node.Handler.
func (t *tie) Received(link node.Link, message wire.Message) {
	l, wasLive, wasOutdated := t.links, t.live(), t.links.feed.Outdated(link)
	// An address is a guess: it may have passed to another machine, or mean one at each site.
	// A machine without a roster finds out only later who has answered, so it looks again then.
	_, marks := message.(*wire.Have)
	if t.use == quiet {
		_, marks = message.(*wire.Door)
	}
	_, known := access.Member(link)
	if marks && !t.answered || known && t.answered && !t.proved {
		t.proved = known
		if !t.leadsTo(t.candidate) {
			t.Closed(link, nil)
			return
		}
	}
	if marks && !t.answered {
		if t.answered = true; t.trialEnd != 0 {
			// Evening out takes about as many round trips as getting this far has.
			now := l.env.Uptime()
			t.trialEnd = max(t.trialEnd, now+(now-t.since))
		}
	}
	if t.health != prompt {
		t.health, t.slowUntil, wasLive = prompt, l.env.Uptime()+longRest, false
	}
	if l.bringing = t; t.use != quiet {
		l.feed.Handle(link, message)
	}
	l.bringing = nil
	if !wasLive && t.answered || wasOutdated != l.feed.Outdated(link) {
		l.repairIn(0)
	}
	l.owner.received(t, message)
}

// leadsTo takes a parent's namesake too: a lower machine of the same depot that has the same address, at another of its sites.
func (t *tie) leadsTo(c candidate) bool {
	slot, known := access.Member(t.link)
	if !known || t.links.owner.is(slot) || c.below > 0 && slot > c.below {
		return !known
	}
	meant, met := t.links.feed.Sight().Location(c.slot), t.links.feed.Sight().Location(slot)
	return slot == c.slot || !c.near && !c.far && !c.relays || c.near && met == meant
}

// becomes gives a link the part of a parent at its address, unless another machine has answered there.
// Each pass asks again, since the link may have been dialled before the machine had a roster.
func (t *tie) becomes(c candidate) bool {
	if c.below == 0 {
		t.relays = t.relays || c.relays
		return true
	}
	if t.answered && !t.leadsTo(c) {
		return false
	}
	t.candidate = c
	return true
}

// Closed implements node.Handler.
func (t *tie) Closed(_ node.Link, cause error) {
	if t.answered && t.replica() && t.use == followed {
		t.links.testRelays()
	}
	if t.fail(); errors.Is(cause, node.ErrBusy) {
		f := t.links.failures[t.address]
		f.count, f.busy = max(f.count, busyFailures), true
		t.links.failures[t.address] = f
	}
	t.links.repairIn(0)
}

// A block or a beacon comes down the tree at least once in beaconEvery.
const beaconEvery = feed.StaleAfter / 3
