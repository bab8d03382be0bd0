package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
)

// This file keeps the links that doors and signers have to the relays that the log names.
// A depot behind NAT can be called only while it has one. A caller may reach just one relay, so a root has a spare to each.

func (r *Relay) rankedRelays() []trust.Relay { return circuit.Ranked(r.feed.Sight(), r.depot) }

// keepRelays keeps a link to the first n relays that answer, at any one of the addresses of each. It follows no more than one.
// It reports whether any relay can ring this node.
func (l *Links) keepRelays(relays []trust.Relay, n int, as use) bool {
	maxRest := crowdedHedge
	switch hasRelay := l.count(func(t *tie) bool { return t.relays && t.live() }) > 0; {
	case as != quiet && !hasRelay:
		maxRest = orphanRest // nobody may be able to call the depot meanwhile
	case as == quiet && hasRelay:
		maxRest = longRest
	}
	linked, pending := 0, 0
	for _, relay := range relays {
		slot := relay.Machine.Slot
		if l.owner.is(slot) {
			linked++
			continue
		}
		// A worse relay is kept until a better one has answered.
		if linked >= n || linked+pending >= n && l.count(func(t *tie) bool { return t.relays && t.slot == slot }) == 0 {
			continue
		}
		var list []candidate
		for _, address := range relay.Places() {
			list = append(list, candidate{address: address, beat: restingBeat, relays: true, slot: slot})
		}
		if as == followed && linked > 0 {
			as = spare
		}
		if live, dialling := l.keep(list, 1, as, maxRest); len(live) > 0 {
			linked++
		} else if dialling {
			pending++
		}
	}
	return linked > 0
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
	first := slices.IndexFunc(l.ties, func(t *tie) bool { return t.relays && t.answered })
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
		if t.relays {
			t.test()
		}
	}
}

// test pings a link, and knocks at its address meanwhile. If the knock gets through well before any
// answer, the line is not merely full, and so the link gets no time to speak again.
// A mobile machine's links end together, so word on another shows that this relay is only slow, which a new dial would make worse.
func (t *tie) test() {
	l, began := t.links, t.links.env.Uptime()
	t.ping()
	owed := func() bool { return t.pingedAt > t.heard() && slices.Contains(l.ties, t) }
	if !owed() {
		return
	}
	t.testedAt = began
	l.env.Knock(t.address, func(listening bool) {
		l.env.After(moment+2*(l.env.Uptime()-began)+l.slack, func() {
			wayStands := t.roams && l.count(func(other *tie) bool { return other.roams && other.answered && other.heard() > t.pingedAt }) > 0
			if listening && owed() && t.heard() < began && !wayStands {
				t.Closed(t.link, nil)
			}
		})
	})
}
