package overlay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
)

// This file keeps the spares that roots and signers have to the relays that the log names. A depot behind NAT can be called
// only while it has one, and P6 allows a call five seconds. So the first ranks below the roots are their deputies: they
// hear a root's beat every second, and link to the relays themselves as soon as it stops.

// callableRanks counts the roots and their deputies. If a quarter of the machines lose power, all of these do in one depot of 65,000.
const callableRanks = 8

// keepRelays keeps a spare to each of the first n relays that answer, at any one of its addresses.
func (l *Links) keepRelays(relays []trust.Relay, n int) {
	maxRest := crowdedHedge
	if l.count(func(t *tie) bool { return t.relays && t.live() }) == 0 {
		maxRest = orphanRest // nobody can call the depot meanwhile
	}
	for _, relay := range relays {
		if n == 0 {
			return
		}
		if l.owner.is(relay.Machine.Slot) {
			continue
		}
		var list []candidate
		for _, address := range relay.Addresses {
			list = append(list, candidate{address: address.String(), relays: true, slot: relay.Machine.Slot})
		}
		if live, dialling := l.keep(list, 1, spare, maxRest); len(live) > 0 || dialling {
			n--
		}
	}
}

// watchLine is for a root without a replica, whose beat would have shown a change of the depot's line. One relay is asked for
// signs of life in its place. Doing that all day would cost about 30 MB.
func (l *Links) watchLine() {
	first := slices.IndexFunc(l.ties, func(t *tie) bool { return t.relays && t.answered })
	if first >= 0 && l.reached(l.ties[first].heard()+pingTime) {
		l.ties[first].ping()
	}
}

// pingRelays follows a relay's silence, or the loss of a replica. The depot may have changed its line, which ends every link that leaves it.
func (l *Links) pingRelays() {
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

// standByRelays makes the depot callable, if that is this machine's job. A high rank is a root mostly for a moment, so it waits.
// A machine whose answers to summonses do not get through its parents links to the relays too.
func (r *Member) standByRelays() {
	unheard, again := r.feed.NeedsRelays(r.config.Slot)
	if len(r.feed.Sight().Settings().Relays) == 0 {
		return
	}
	r.reached(again)
	root := r.head && (r.config.Direct || r.chart.rank < smallDepot || r.reached(r.headSince+detourTime))
	if root || unheard || r.deputy() && r.reached(r.parentHeard()+silenceAllowed(replicaBeat)+r.slack) {
		r.keepRelays(circuit.Ranked(r.feed.Sight(), r.depot), circuit.PerDepot)
	}
}

func (r *Member) deputy() bool {
	return r.chart.height > 0 && r.chart.rank < callableRanks && len(r.feed.Sight().Settings().Relays) > 0
}

// parentHeard returns when the machine last heard from above in its depot, or else when it started.
func (r *Member) parentHeard() time.Duration {
	last := r.started
	for _, t := range r.ties {
		if t.near && t.answered {
			last = max(last, t.heard())
		}
	}
	return last
}

// setBeats has a deputy ask its parents for the quicker beat.
func (r *Member) setBeats() {
	beat := uint8(machineBeat)
	if r.deputy() {
		beat = replicaBeat
	}
	for _, t := range r.ties {
		if t.near && t.beat != beat {
			t.setBeat(beat)
		}
	}
}
