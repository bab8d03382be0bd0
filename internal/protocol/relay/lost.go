package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A replica is asked on a link once so many datagrams have gone unanswered since one was found listening.
	askTries = 4
	// maxTrials bounds the links that datagrams can prompt. Forged calls can take all, so neighbours need none.
	maxTrials = 3
)

// lost is the state of a machine whose roster does not show its depot. It asks the replicas for a place.
// A whole fleet may do that at once, so it asks by datagram, which spares them the handshakes.
type lost struct {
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

	callers                               []netip.AddrPort
	hurryUntil, replicaDue, neighboursDue time.Duration
}

// ask reports whether a replica has answered.
func (l *lost) ask() bool {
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
		gap := min(max(askEvery, (l.now-l.since)/30), orphanRest)
		l.asked, l.askDue = l.asked+1, l.now+node.Jitter(l.env, gap, gap*3/2)
		l.reached(l.askDue)
	}
	return false
}

func (l *lost) askGuide() {
	if link := l.config.Guide; link != nil && l.config.Slot < roster.MaxSlots {
		node.Send(link, &wire.AskSources{Slot: l.config.Slot, Depot: l.depot})
		l.guidedUntil = l.since + 2*hedge
	}
}

// Direct takes the answer of the Guide.
func (r *Relay) Direct(sources *wire.Sources) {
	if r.config.Guide != nil {
		r.lost.directed(sources, nil)
	}
}

// directed takes one answer, on a link or else by datagram. A forged one costs as much time as a lying replica's.
func (l *lost) directed(sources *wire.Sources, on *tie) {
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
	} else if len(l.named) > 0 && l.slowness > askEvery {
		// All that waited are answered together. Roots, and machines with traffic, get their rosters first.
		stagger := min(l.slowness/2, maxStagger, firstSlotStagger+time.Duration(l.config.Slot)*staggerPerSlot)
		l.turn = now + node.Jitter(l.env, stagger*3/4, stagger)
	}
	l.repairIn(0)
}

func (l *lost) empty() bool { return l.feed.State().Height() == 0 && !l.feed.Jumping() }

// stuck reports whether a first roster is overdue.
func (l *lost) stuck() bool {
	return l.empty() && l.count(func(t *tie) bool {
		_, _, busy := l.feed.Activity(t.link)
		return t.wanted && (busy || l.env.Uptime()-t.since < max(staleTrial, 3*l.slowness))
	}) == 0
}

// called tries a caller for a first roster, if the replicas do not give the machine its place first.
func (l *lost) called(from netip.AddrPort) {
	why := hearsay
	if slices.Contains(l.config.Neighbours, from) {
		why = routine // they are all that it can draw
	}
	pending := len(l.callers) + l.count(func(t *tie) bool { return t.use == trial && !t.replica() })
	if slices.Contains(l.callers, from) || l.find(from.String()) != nil || pending >= maxTrials && why == hearsay {
		return
	}
	l.callers = append(l.callers, from)
	wait, hurried := node.Jitter(l.env, grace/2, grace), l.env.Uptime() < l.hurryUntil
	if hurried {
		wait = 0
	}
	l.env.After(wait, func() {
		l.callers = slices.DeleteFunc(l.callers, func(other netip.AddrPort) bool { return other == from })
		hasParent := l.env.Uptime() < l.turn || l.count(func(t *tie) bool { return t.wanted && !t.replica() }) > 0
		if l.empty() && (hurried || !hasParent || l.stuck()) {
			l.look(why, candidate{address: from.String(), beat: machineBeat})
		}
	})
}

func (l *lost) pingNeighbours() {
	if now := l.env.Uptime(); l.empty() && now >= l.neighboursDue {
		l.neighboursDue = now + callEvery
		for _, neighbour := range l.config.Neighbours {
			l.gossip.ping(neighbour)
		}
	}
}

// Hurry is for a machine that has traffic for one that its roster lacks. It tries a stranger that
// claims more. With no roster at all, its depot may be as empty, so it also tries a replica and its neighbours.
func (r *Relay) Hurry() {
	r.lost.hurryUntil = r.env.Uptime() + hurryFor
	r.lost.pingNeighbours()
	r.gossip.tryStranger()
	r.repairIn(0)
}

func (t *tie) triesReplica() bool { return t.use == trial && t.replica() && t.question == nil }

func (l *lost) tryingReplica() bool { return l.count((*tie).triesReplica) > 0 }

// endHurry follows the first roster. A replica is first with most heads, so its trial would last, and each would cross the uplink.
func (l *lost) endHurry() {
	for _, t := range slices.Clone(l.ties) {
		if t.triesReplica() && l.source() != nil {
			t.close()
		}
	}
}

// hurry keeps a trial of a replica going.
func (l *lost) hurry() {
	if l.now < l.hurryUntil && l.feed.State().Height() == 0 && !l.tryingReplica() && l.reached(l.replicaDue) {
		// Asking whether one listens costs it no handshake, and so needs no budget.
		replica := l.anyReplica(0)
		l.replicaDue = l.now + node.Jitter(l.env, minRest, 2*minRest)
		l.reached(l.replicaDue)
		l.env.Knock(replica.address, func(listening bool) {
			if listening && !l.tryingReplica() && l.feed.State().Height() == 0 {
				l.look(hearsay, replica)
			}
		})
	}
}

// TryElsewhere is for a machine that waits for a block of its own. It tries the other replicas, and two machines.
func (r *Relay) TryElsewhere() {
	if !r.gossip.mayLeave() {
		return
	}
	for _, replica := range r.replicas(0, 0) {
		if r.find(replica.address) == nil {
			r.look(Need, replica)
		}
	}
	r.TryOthers(2)
}
