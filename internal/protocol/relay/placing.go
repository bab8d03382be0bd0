package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A replica is asked on a link once so many datagrams have gone unanswered since one was found listening.
const askTries = 4

// placing is the state of a machine whose roster does not show its depot. It asks the replicas for a place.
// A whole fleet may do that at once, so it asks by datagram, which spares them the handshakes.
type placing struct {
	*Relay
	// asked counts the datagrams. From linkAt of them on, unless that is 0, it asks on a link.
	asked, linkAt              int
	since, askDue, guidedUntil time.Duration
	// named are the parents that a replica gave when it answered, to be dialled from turn on.
	answered bool
	named    []candidate
	turn     time.Duration
	// over is set once the machine has had a new head.
	over bool
}

// ask reports whether a replica has answered.
func (l *placing) ask() bool {
	if l.answered {
		return l.reached(l.turn)
	}
	joining := l.config.Slot >= roster.MaxSlots
	if joining && l.config.Guide != nil || !l.reached(l.guidedUntil) {
		return false // a join that is under way brings a slot, and saves a second handshake
	}
	replicas := l.replicas(int(l.config.Slot), replicaBeat)
	next := replicas[l.asked%len(replicas)].address
	address, err := netip.ParseAddrPort(next)
	// No datagram can reach a replica by its name, or come back to a machine that has no slot yet.
	if err != nil || joining || l.linkAt > 0 && l.asked >= l.linkAt && l.reached(l.askDue) {
		for i := range replicas {
			replicas[i].question = &wire.AskSources{Slot: l.config.Slot, Depot: l.depot}
		}
		l.keep(replicas, 1, followed, orphanRest)
	} else if l.reached(l.askDue) {
		l.env.SendProbe(address, codec.Encode(&wire.SourcesProbe{Network: wire.SourcesTag(l.feed.State().Network), Slot: l.config.Slot}))
		if l.asked%askTries == 1 && l.linkAt == 0 {
			l.env.Knock(next, func(listening bool) {
				if listening && l.linkAt == 0 {
					l.linkAt = l.asked + askTries
				}
			})
		}
		gap := min(max(moment, (l.now-l.since)/30), orphanRest)
		l.asked, l.askDue = l.asked+1, l.now+node.Jitter(l.env, gap, gap*3/2)
		l.reached(l.askDue)
	}
	return false
}

func (l *placing) askGuide() {
	if link := l.config.Guide; link != nil && l.config.Slot < roster.MaxSlots {
		node.Send(link, &wire.AskSources{Slot: l.config.Slot, Depot: l.depot})
		l.guidedUntil = l.since + 2*hedge
	}
}

// Direct takes the answer of the Guide.
func (r *Relay) Direct(sources *wire.Sources) {
	if r.config.Guide != nil {
		r.placing.directed(sources, nil)
	}
}

// directed takes one answer, on a link or else by datagram. A forged one costs as much time as a lying replica's.
func (l *placing) directed(sources *wire.Sources, on *tie) {
	if l.answered {
		return
	}
	now := l.env.Uptime()
	l.answered, l.slowness = true, min(now-l.since, crowdedHedge/2)
	for _, address := range sources.Addresses {
		l.named = append(l.named, candidate{address: address.String(), beat: machineBeat, below: l.config.Slot})
	}
	if on != nil {
		on.question = nil // a root follows it
	} else if len(l.named) > 0 && l.slowness > moment {
		// All that waited are answered together. Roots, and machines with traffic, get their rosters first.
		stagger := min(l.slowness/2, maxStagger, firstSlotStagger+time.Duration(l.config.Slot)*staggerPerSlot)
		l.turn = now + node.Jitter(l.env, stagger*3/4, stagger)
	}
	l.repairIn(0)
}

func (l *placing) empty() bool { return l.feed.State().Height() == 0 && !l.feed.Jumping() }

// closesLoop reports whether a newcomer would wait for itself, or for a later one, by following this machine on a link. Where sites
// share addresses, a parent's may lead to either. The dialler cannot tell without a roster, so the end that has nothing to give decides.
func (l *placing) closesLoop(link node.Link) bool {
	slot, shown := access.Claimed(link)
	return shown && slot <= l.config.Slot && l.empty()
}

// stuck reports whether a first roster is overdue.
func (l *placing) stuck() bool {
	return l.empty() && l.count(func(t *tie) bool {
		_, _, busy := l.feed.Activity(t.link)
		return t.wanted && (busy || l.env.Uptime()-t.since < max(crowdedHedge, 3*l.slowness))
	}) == 0
}

// endHurry follows the first roster. A replica is first with most heads, so its trial would last, and each would cross the uplink.
func (l *placing) endHurry() {
	for _, t := range slices.Clone(l.ties) {
		if t.triesReplica() && l.source() != nil {
			t.close()
		}
	}
}
