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
	// A depot's first ranks act on a lead first. Each eightfold rank above them waits deferStep
	// longer, or a large depot that is late would fill its own link with visits, and be later still.
	firstRanks, deferStep = 16, time.Second
	// noticesSettle is how long after a new notice others are expected to differ,
	// because it is still spreading.
	noticesSettle = 3 * time.Second
	// answerEvery limits the answers that probes can draw from a machine.
	answerEvery = 100 * time.Millisecond
	// maxLeads bounds the visits that probes can have under way. There is room for one more
	// to the machine's own partner, whom a forger cannot choose.
	maxLeads = 3
	// staleVisitEvery is the least time between a stale machine's visits.
	staleVisitEvery = 10 * time.Second
	// staleAskers is about how many of a stale fleet's other machines visit a replica in that time.
	staleAskers = 16
	// emptyVisitAfter is how long a machine waits for its first roster before
	// it counts as stale.
	emptyVisitAfter = 8 * time.Second
)

// gossip finds out when the tree has failed a machine.
type gossip struct {
	*Relay
	timer                node.Timer
	answeredAt, visitDue time.Duration
	leads                []*lead
	// asked is the partner that was probed last.
	asked netip.AddrPort
	// fruitless is the last difference of marks that a visit did not mend.
	fruitless      [2]wire.Mark
	fruitlessUntil time.Duration
	// crowded says that a lead was dropped for want of room. Anyone can forge
	// probes, so the machine then looks elsewhere as a stale one does.
	crowded bool
	// stranger last claimed a higher head from an address that the roster does not give it.
	// It may have joined or moved since, like every other machine that has more.
	stranger netip.AddrPort
	// hurryDue and neighboursDue are the earliest times for hurry's next visit, and to probe the neighbours again.
	hurryDue, neighboursDue time.Duration
	stopped                 bool
}

// A lead is a machine that claimed to have more. Its timer is nil once it is being visited.
type lead struct {
	wire.Probe
	address netip.AddrPort
	timer   node.Timer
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
		g.asked = partner
		g.probe(partner, false)
	} else if !g.feed.Jumping() {
		g.askNeighbours()
	}
	g.reviewWards()
	stale := g.feed.Stale() || g.feed.State().Height() == 0 && !g.main.promising()
	if g.crowded && g.feed.Stale() && !g.feed.Jumping() {
		// Its leads have brought nothing, and half of P2's minute has gone.
		VisitOthers(g.env, g.feed, g.config.Slot, maxLeads)
	}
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

// lookElsewhere is for a stale machine. Of those that have a roster, the few that follow a replica
// try another one. So do a few more, which is all of a fleet so small that every partner may be stuck.
func (g *gossip) lookElsewhere(stale bool) {
	if stale && g.stranger.IsValid() {
		g.visitBeside(candidate{address: g.stranger.String(), beat: machineBeat}, nil)
	}
	g.stranger, g.crowded = netip.AddrPort{}, false
	partner, found := g.partner()
	if found && partner.String() == g.Status().Source { // it has had its chance
		partner, found = sample(g.feed.State().Roster, g.env.Rand(), g.config.Slot)
	}
	if found {
		g.visitBeside(candidate{address: partner.String()}, nil)
	}
	current := g.main.current
	if !found && current == nil && g.main.redirects == 0 {
		return // no replica has answered yet, and it is still asking them all
	}
	drawn := found && stale && g.env.Rand().IntN(max(1, int(g.feed.State().Summary.Machines))) < staleAskers
	if !found || drawn || g.place.Root() && !g.config.Direct || current != nil && current.replica {
		g.visitReplica(rootBeat, nil)
	}
}

// askNeighbours is for a machine that has lost its roster. Their answers call it.
func (g *gossip) askNeighbours() {
	if now := g.env.Uptime(); g.feed.State().Height() == 0 && now >= g.neighboursDue {
		g.neighboursDue = now + callEvery
		for _, neighbour := range g.config.Neighbours {
			g.probe(neighbour, false)
		}
	}
}

// hurry visits the stranger at once for a machine that has traffic for one that its roster lacks.
func (g *gossip) hurry() {
	if now := g.env.Uptime(); now < g.hurryUntil && g.stranger.IsValid() && now >= g.hurryDue {
		g.hurryDue = now + probeEvery
		g.visitBeside(candidate{address: g.stranger.String()}, nil)
		g.stranger = netip.AddrPort{}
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
		if g.hurry(); probe.Answer && state.Height() == 0 {
			g.answerCall(from)
		}
	}
	if !sender.Occupied() || probe.Slot == g.config.Slot {
		return
	}
	if probe.Answer && sender.Depot == g.depot {
		g.calledBy(probe.Slot)
	}
	own, now := g.feed.Released(), g.env.Uptime()
	if probe.Height < own.Height && !probe.Answer && now-g.answeredAt >= answerEvery {
		g.answeredAt = now
		g.probe(sender.Address, true)
	}
	if g.worthVisit(probe.Mark) {
		g.addLead(&lead{Probe: probe, address: sender.Address})
	}
}

func (g *gossip) addLead(added *lead) {
	g.leads = slices.DeleteFunc(g.leads, func(l *lead) bool {
		overtaken := l.timer != nil && l.Height < added.Height && !g.worthVisit(l.Mark)
		if overtaken {
			l.timer.Stop()
		}
		return overtaken
	})
	room := maxLeads
	if added.address == g.asked {
		room++
	}
	switch {
	case slices.ContainsFunc(g.leads, func(l *lead) bool { return l.Slot == added.Slot }):
	case len(g.leads) >= room:
		g.crowded = true
	default:
		g.leads = append(g.leads, added)
		// One depot may get a wave early. All that hear from it must not visit, or they fill its uplink.
		wait := max(node.Jitter(g.env, grace, 2*grace)*time.Duration(len(g.leads)), g.feed.AwaitWave(added.Height))
		for rank := g.place.Rank; rank >= firstRanks; rank /= 8 {
			wait += deferStep
		}
		added.timer = g.env.After(wait, func() { g.followLead(added) })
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
func (g *gossip) followLead(followed *lead) {
	forget := func() { g.leads = slices.DeleteFunc(g.leads, func(l *lead) bool { return l == followed }) }
	if followed.timer = nil; g.stopped || !g.worthVisit(followed.Mark) {
		forget()
		return
	}
	own := g.feed.Mark()
	g.visitBeside(candidate{address: followed.address.String(), beat: machineBeat}, func() {
		forget()
		if own == g.feed.Mark() {
			g.fruitless, g.fruitlessUntil = [2]wire.Mark{own, followed.Mark}, g.env.Uptime()+staleVisitEvery
		}
	})
}
