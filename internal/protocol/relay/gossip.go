package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// probeEvery is the least time between a machine's own probes.
	probeEvery = 2500 * time.Millisecond
	// grace is how long the tree gets to deliver what a probe told of.
	grace = 600 * time.Millisecond
	// noticesSettle is how long after a new notice others are expected to differ,
	// because it is still spreading.
	noticesSettle = 3 * time.Second
	// answerEvery limits the answers that probes can draw from a machine.
	answerEvery = 100 * time.Millisecond
	// maxLeads bounds the visits that probes can have under way.
	maxLeads = 3
	// staleVisitEvery is the least time between a stale machine's visits.
	staleVisitEvery = 10 * time.Second
	// emptyVisitAfter is how long a machine waits for its first roster before
	// it counts as stale.
	emptyVisitAfter = 8 * time.Second
)

// gossip finds out when the tree has failed a machine.
type gossip struct {
	*Relay
	timer                node.Timer
	answeredAt, visitDue time.Duration
	// leads are the slots that claimed to have more, and are yet to be checked.
	leads []uint32
	// fruitless is the last difference of marks that a visit did not mend.
	fruitless      [2]wire.Mark
	fruitlessUntil time.Duration
	// crowded says that a lead was dropped for want of room. Anyone can forge
	// probes, so the machine then looks elsewhere as a stale one does.
	crowded bool
	// stranger last claimed a higher head from an address that the roster does not give it.
	// It may have joined or moved since, like every other machine that has more.
	stranger netip.AddrPort
	stopped  bool
}

func startGossip(r *Relay) *gossip {
	g := &gossip{Relay: r, visitDue: r.env.Uptime() + node.Jitter(r.env, emptyVisitAfter, 2*emptyVisitAfter), answeredAt: -answerEvery}
	r.env.AcceptProbes(g.onProbe)
	g.timer = r.env.After(node.Jitter(r.env, 0, 2*probeEvery), g.tick)
	return g
}

func (g *gossip) stop() {
	g.stopped = true
	g.timer.Stop()
}

func (g *gossip) tick() {
	g.timer = g.env.After(node.Jitter(g.env, probeEvery, 2*probeEvery), g.tick)
	if partner, ok := g.partner(); ok {
		g.probe(partner, false)
	}
	stale := g.feed.Stale() || g.feed.State().Height() == 0 && !g.main.promising()
	if now := g.env.Uptime(); now >= g.visitDue && (stale || g.crowded) {
		g.visitDue = now + node.Jitter(g.env, staleVisitEvery, 2*staleVisitEvery)
		g.lookElsewhere(stale)
	}
}

// partner samples the whole roster, and one time in four the machine's own
// depot, which may be all that it can reach.
func (g *gossip) partner() (netip.AddrPort, bool) {
	table, random := g.feed.State().Roster, g.env.Rand()
	if parents := g.place.Parents; len(parents) > 0 && random.IntN(4) == 0 {
		if entry := table.Entry(parents[random.IntN(len(parents))]); entry.Occupied() {
			return entry.Address, true
		}
	}
	return sample(table, random, g.config.Slot)
}

// lookElsewhere is for a stale machine. Of those that have a roster, only the
// few that follow a replica try another one.
func (g *gossip) lookElsewhere(stale bool) {
	if stale && g.stranger.IsValid() {
		g.visitBeside(candidate{address: g.stranger.String(), beat: machineBeat}, nil)
	}
	g.stranger, g.crowded = netip.AddrPort{}, false
	partner, found := g.partner()
	if found {
		visit(g.env, g.feed, candidate{address: partner.String()}, nil)
	}
	current := g.main.current
	if !found && current == nil && g.main.redirects == 0 {
		return // no replica has answered yet, and it is still asking them all
	}
	if !found || g.place.Root() && !g.config.Direct || current != nil && current.replica {
		g.visitReplica(rootBeat, nil)
	}
}

func (g *gossip) probe(to netip.AddrPort, answer bool) {
	network := g.feed.State().Network
	g.env.SendProbe(to, codec.Encode(&wire.Probe{Network: [4]byte(network[:]), Slot: g.config.Slot, Mark: g.feed.Released(), Answer: answer}))
}

func (g *gossip) onProbe(from netip.AddrPort, datagram []byte) {
	var probe wire.Probe
	var sources wire.SourcesProbe
	state := g.feed.State()
	if tag := wire.SourcesTag(state.Network); bytes.HasPrefix(datagram, tag[:]) && codec.Decode(datagram, &sources) == nil {
		g.main.onSourcesProbe(&sources)
		return
	}
	if g.stopped || codec.Decode(datagram, &probe) != nil || probe.Network != [4]byte(state.Network[:]) {
		return
	}
	sender := state.Roster.Entry(probe.Slot)
	if sender.Address != from && probe.Height > state.Height() {
		g.stranger = from
	}
	if !sender.Occupied() || probe.Slot == g.config.Slot {
		return
	}
	own, now := g.feed.Released(), g.env.Uptime()
	if probe.Height < own.Height && !probe.Answer && now-g.answeredAt >= answerEvery {
		g.answeredAt = now
		g.probe(sender.Address, true)
	}
	if !g.worthVisit(probe.Mark) || slices.Contains(g.leads, probe.Slot) {
		return
	}
	if len(g.leads) >= maxLeads {
		g.crowded = true
	} else {
		g.leads = append(g.leads, probe.Slot)
		// One depot may get a wave early. All that hear from it must not visit, or they fill its uplink.
		wait := max(node.Jitter(g.env, grace, 2*grace)*time.Duration(len(g.leads)), g.feed.AwaitWave(probe.Height))
		g.env.After(wait, func() { g.followLead(probe, sender.Address) })
	}
}

func (g *gossip) worthVisit(theirs wire.Mark) bool {
	own := g.feed.Mark()
	if theirs.Height != own.Height {
		return theirs.Height > own.Height
	}
	if theirs.Head == own.Head && theirs.Forked == own.Forked && g.feed.NoticesAge() < noticesSettle {
		return false
	}
	return theirs != own && (g.fruitless != [2]wire.Mark{own, theirs} || g.env.Uptime() > g.fruitlessUntil)
}

// followLead visits a machine if the tree has still not brought what it claimed.
func (g *gossip) followLead(probe wire.Probe, address netip.AddrPort) {
	forget := func() {
		g.leads = slices.DeleteFunc(g.leads, func(slot uint32) bool { return slot == probe.Slot })
	}
	if g.stopped || !g.worthVisit(probe.Mark) {
		forget()
		return
	}
	own := g.feed.Mark()
	g.visitBeside(candidate{address: address.String(), beat: machineBeat}, func() {
		forget()
		if own == g.feed.Mark() {
			g.fruitless, g.fruitlessUntil = [2]wire.Mark{own, probe.Mark}, g.env.Uptime()+staleVisitEvery
		}
	})
}
