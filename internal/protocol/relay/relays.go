package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
)

// This file keeps the spares that roots and signers have to the relays that the log names.
// A depot behind NAT can be called only while it has one. A caller may reach just one relay, so there is a spare to each.

// keepRelays keeps a spare to each relay, at any one of its addresses. It reports whether any relay can ring this node.
func (l *Links) keepRelays(relays []trust.Relay) (linked bool) {
	maxRest := crowdedHedge
	if l.count(func(t *tie) bool { return t.relays && t.live() }) == 0 {
		maxRest = orphanRest // nobody can call the depot meanwhile
	}
	for _, relay := range relays {
		if l.owner.is(relay.Machine.Slot) {
			linked = true
			continue
		}
		var list []candidate
		for _, address := range relay.Addresses {
			list = append(list, candidate{address: address.String(), relays: true, slot: relay.Machine.Slot})
		}
		live, _ := l.keep(list, 1, spare, maxRest)
		linked = linked || len(live) > 0
	}
	return linked
}

// standByRelays makes the depot callable, if that is this machine's job. A high rank is a root mostly for a moment, so it waits.
func (r *Relay) standByRelays() {
	if len(r.feed.Sight().Settings().Relays) == 0 {
		return
	}
	root := r.head && (r.config.Direct || r.chart.rank < smallDepot || r.reached(r.headSince+detourTime))
	deputy := r.count(func(t *tie) bool { return t.wanted && t.deputed }) > 0
	onDuty := root || deputy
	linked := onDuty && r.keepRelays(circuit.Ranked(r.feed.Sight(), r.depot))
	r.rings.review(onDuty, linked)
	switch source := r.source(); {
	case !onDuty:
	case r.shutIn():
		r.watchRelay(pingTime) // no beat from outside would show that the depot's NAT has lost its links
	case r.replicaSaid != Reachable && (deputy || r.count((*tie).leadsUp) == 0) && source != nil && source.replica():
		// A relay that has lost power cannot tell the depot so. High ranks may be many on one line, and have a slower beat.
		r.watchRelay(max(relayQuiet, time.Duration(source.beat)*time.Second))
	}
}

// shutIn reports whether the machine follows nothing outside its depot.
func (r *Relay) shutIn() bool {
	return r.count(func(t *tie) bool { return t.supplies() && (t.replica() || t.far) }) == 0
}

// watchRelay asks one relay for a sign of life whenever that has been quiet for some time.
func (l *Links) watchRelay(quiet time.Duration) {
	first := slices.IndexFunc(l.ties, func(t *tie) bool { return t.relays && t.answered })
	if first >= 0 && l.reached(l.ties[first].heard()+quiet) {
		l.ties[first].ping()
	}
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
func (t *tie) test() {
	l, began := t.links, t.links.env.Uptime()
	t.ping()
	owed := func() bool { return t.pingedAt > t.heard() && slices.Contains(l.ties, t) }
	if !owed() {
		return
	}
	l.env.Knock(t.address, func(listening bool) {
		l.env.After(moment+2*(l.env.Uptime()-began)+l.slack, func() {
			if listening && owed() && t.heard() < began {
				t.Closed(t.link, nil)
			}
		})
	})
}
