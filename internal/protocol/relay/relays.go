package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
)

// This file keeps the links that doors and signers have to the relays that the log names.
// A depot behind NAT can be called only while it has one.

func (r *Relay) rankedRelays() []trust.Relay { return circuit.Ranked(r.feed.Sight(), r.depot) }

// keepRelays keeps a link to the first n relays that answer, at any one of the addresses of each. It follows no more than one.
// A link to any but the first few is quiet, unless it is the only one. It reports whether any relay can ring this node.
func (l *Links) keepRelays(relays []trust.Relay, n, few int, as use) bool {
	hasRelay := l.count(func(t *tie) bool { return t.relays && t.live() }) > 0
	maxRest := restFromRelays(as, hasRelay)
	// While all its links are silent, one dial at a time shows whether they are lost or the relays slow.
	inDoubt := !hasRelay && l.count((*tie).held) > 0
	awaited := func(t *tie) bool { return t.relays && !t.answered && !l.reached(t.overdue()+l.slack) }
	linked, pending := 0, 0
	for rank, relay := range relays {
		slot := relay.Machine.Slot
		if l.owner.is(slot) {
			linked++
			continue
		}
		if linked >= n {
			break
		}
		// A worse relay is kept until a better one has answered.
		own := l.tieTo(slot)
		if own != nil && own.held() || own == nil && (linked+pending >= n || inDoubt && l.count(awaited) > 0) {
			continue
		}
		list := placesOf(relay, own)
		if rank >= few && linked+pending > 0 {
			as = quiet
		} else if as == followed && linked > 0 {
			as = spare
		}
		if live, dialling := l.keep(list, 1, as, maxRest); len(live) > 0 {
			linked++
		} else if dialling && l.failures[list[0].address].count == 0 { // or a site that blocks most relays would never get to the last
			pending++
		}
	}
	return linked > 0
}

func restFromRelays(as use, hasRelay bool) time.Duration {
	switch {
	case as != quiet && !hasRelay:
		return orphanRest // nobody may be able to call the depot meanwhile
	case as == quiet && hasRelay:
		return longRest
	}
	return crowdedHedge
}

// tieTo returns the oldest link to a relay that needs no successor, or nil.
func (l *Links) tieTo(relay uint32) *tie {
	if i := slices.IndexFunc(l.ties, func(t *tie) bool { return t.relays && t.slot == relay && t.health < suspect }); i >= 0 {
		return l.ties[i]
	}
	return nil
}

// placesOf lists a relay's addresses. It begins with that of a live link, since any will do.
func placesOf(relay trust.Relay, own *tie) (list []candidate) {
	for _, address := range relay.Places() {
		if own != nil && own.live() && own.address == address {
			list = nil
		}
		list = append(list, candidate{address: address, beat: restingBeat, relays: true, slot: relay.Machine.Slot})
	}
	return list
}

// watchRelays has one machine of a depot notice soon that its links to the relays have gone. That is its first door, or a head with no parent.
func (r *Relay) watchRelays(firstDoor bool) {
	switch source := r.source(); {
	case r.shutIn():
		r.watchRelay(pingTime) // no beat from outside would show that the depot's NAT has lost its links
	case r.replicaSaid == Reachable || !firstDoor && r.count((*tie).leadsUp) > 0 || source == nil:
	case source.far: // whose beat is too slow to show a change of line
		if t := r.watchRelay(relayQuiet); t != nil && t.pingedAt > t.heard() && t.testedAt <= t.pingedAt && r.reached(t.pingedAt+moment+r.slack) {
			r.testRelays()
		}
	case source.replica():
		// A relay that has lost power cannot tell the depot so. High ranks may be many on one line, and have a slower beat.
		r.watchRelay(max(relayQuiet, time.Duration(source.beat)*time.Second))
	}
}

// shutIn reports whether the machine follows nothing outside its depot.
func (r *Relay) shutIn() bool {
	return r.count(func(t *tie) bool { return t.supplies() && (t.replica() || t.far) }) == 0
}

// watchRelay asks one relay for a sign of life whenever that has been silent for some time. It returns that link, or nil.
func (l *Links) watchRelay(limit time.Duration) *tie {
	first := slices.IndexFunc(l.ties, func(t *tie) bool { return t.relays && t.live() })
	if first < 0 {
		return nil
	}
	if l.reached(l.ties[first].heard() + limit) {
		l.ties[first].ping()
	}
	return l.ties[first]
}

// testRelays follows the silence or the loss of a link to a replica or a relay. The depot may have changed
// its line, or its NAT may have restarted. That ends every link that leaves the depot, without a word.
func (l *Links) testRelays() {
	for _, t := range l.ties {
		if !t.relays || t.testedAt > t.heard() {
			continue
		}
		if t.challenge(); t.owes() || t.health == late {
			t.testedAt = l.env.Uptime()
			l.reached(t.testDue())
		}
	}
}

func (t *tie) testDue() time.Duration {
	return t.testedAt + moment + 2*t.link.RoundTrip() + t.links.slack + t.grace()
}

// toRelay reports whether a link has answered, and leads to a relay that is no parent.
func (t *tie) toRelay() bool { return t.relays && t.answered && t.below == 0 }

// held reports whether such a link is silent. It is kept for a while, wanted or not, since thousands would dial a slow relay again.
func (t *tie) held() bool { return t.toRelay() && !t.live() }

// seemsLost reports whether a link has failed its test, or has been silent for long. A node's links to the relays end
// together, so a word on another that is as old shows that this relay is only slow, or has gone.
func (t *tie) seemsLost() bool {
	l, asked := t.links, max(t.pingedAt, t.heard())
	wayStands := l.count(func(other *tie) bool {
		return other.relays && other.answered && other.since < asked && other.heard() > asked
	}) > 0
	return t.testedAt > t.heard() && !wayStands && l.reached(t.testDue()) || t.health == late && l.reached(t.deadline()+longRest)
}

// knock follows a relay's lateness. The kernel of one that is only slow takes the connection, and one that has moved or is off needs a successor.
func (t *tie) knock() {
	address, heard := t.address, t.heard()
	if _, err := netip.ParseAddrPort(address); err != nil { // a name may have moved with the relay
		address = t.link.Remote().String()
	}
	t.links.env.Knock(address, func(listening bool) {
		if !listening && t.health == late && t.heard() <= heard+time.Millisecond {
			t.health = gone
			t.links.repairIn(0)
		}
	})
}
