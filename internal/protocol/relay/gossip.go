package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A search for far machines pings searchPings in each round. If nine in ten are behind NAT, it finds two.
	searchPings = 20
	// A stale machine that gets no answer pings stalePings at a time, since it may be cut off from most.
	stalePings = 6
	// staleAskers is about how many of a stale fleet's other machines try a replica each time.
	staleAskers = 16
	// doubters is how many ranks of a depot always look past its word of a download.
	doubters = 2
)

// gossip finds out when the standing links have all failed a machine. It pings a random other,
// and tries it if that is ahead. Anyone can forge a datagram, but not choose whom the machine pings.
type gossip struct {
	*Relay
	answers *rate.Limiter
	// partners were pinged at the last tick, and sought in the last round of a search.
	partners []partner
	sought   []uint32
	// heardBack says that a machine which was drawn from the whole fleet has answered since then.
	heardBack bool
	// replicaHeardAt is when a replica last did, and the turns say which replica and which former peer are pinged next.
	replicaHeardAt, lastResortDue time.Duration
	replicaTurn, metTurn          int
	// reliefDue is when the other replicas may next be dialled beside a download that drags on.
	reliefDue time.Duration
	// laggard is a former peer that has answered with less than this machine has. It is dialled if it calls.
	laggard netip.AddrPort
	// stranger last claimed a higher head unasked. It may have joined or moved since, like every other that has more.
	stranger              netip.AddrPort
	claimed               uint64
	trialDue, strangerDue time.Duration
}

type partner struct {
	candidate
	// drawn marks one that stands for the whole fleet, and mate one of this depot.
	drawn, mate bool
}

func (r *Relay) startGossip() {
	g := &r.gossip
	*g = gossip{Relay: r, answers: rate.NewLimiter(rate.Every(answerGap), answerBurst)}
	g.trialDue = r.env.Uptime() + node.Jitter(r.env, staleTrial, 2*staleTrial)
	r.env.AcceptProbes(g.onProbe)
	r.env.After(node.Jitter(r.env, 0, pingEvery), g.tick)
}

// clock is the uptime as a limiter wants it.
func (r *Relay) clock() time.Time { return time.Time{}.Add(r.env.Uptime()) }

func (g *gossip) tick() {
	if g.stopped {
		return
	}
	g.env.After(node.Jitter(g.env, pingEvery, 2*pingEvery), g.tick)
	if !g.heardBack && g.claimed > g.feed.State().Height() { // a flood of forged claims may be drowning the answers
		g.lookAround(routine, 0)
		g.lookAround(routine, 0)
	}
	if g.feed.Age() > 2*pingEvery {
		g.feed.WatchDepot()
	}
	g.pingPartners()
	g.watchForCutOff()
	g.lost.pingNeighbours()
	if g.head && g.feed.Dragging() && g.env.Uptime() >= g.reliefDue {
		g.lookForRelief()
	}
	if now := g.env.Uptime(); now >= g.trialDue && (g.feed.Stale() || g.feed.Starved() || g.lost.stuck()) {
		g.trialDue = now + staleTrial
		g.lookElsewhere()
	}
}

// pingPartners starts a round. A random machine may be off or behind NAT, as most of the fleet may. So one
// that seems to be behind also asks those that it has reason to think it can reach.
func (g *gossip) pingPartners() {
	lonely, overdue, pings := !g.heardBack, g.feed.Overdue(), 1
	if g.feed.Stale() && lonely {
		pings = stalePings
	}
	g.partners, g.heardBack, g.claimed = g.partners[:0], false, 0
	for range pings {
		if slot, found := g.draw(0); found {
			g.pingMachine(slot, true)
		}
	}
	if g.feed.State().Height() == 0 {
		return
	}
	if lonely && g.feed.Dated() || overdue && !g.feed.Downloading() {
		g.pingReplica()
	}
	// A live tunnel makes no new contact, and either of its ends may be all that the other can reach.
	if met := g.feed.Met(); !g.feed.Downloading() && len(met) > 0 {
		g.metTurn++
		g.pingMachine(met[g.metTurn%len(met)], false)
	} else if overdue && g.feed.Downloading() { // by its parent's word, which others of the depot may not bear out
		if slot, found := g.draw(g.depot); found {
			g.pingMachine(slot, false)
		}
	}
}

func (g *gossip) pingMachine(slot uint32, drawn bool) {
	if entry := g.feed.State().Roster.Entry(slot); entry.Occupied() {
		g.pingPartner(partner{candidate: candidate{address: entry.Address.String(), beat: machineBeat}, drawn: drawn, mate: entry.Depot == g.depot})
	}
}

// pingPartner passes over a replica that goes by a name, until that has been dialled once.
func (g *gossip) pingPartner(p partner) {
	address, err := netip.ParseAddrPort(p.address)
	if err != nil {
		address = g.resolved[p.address]
	}
	if address.IsValid() && !slices.ContainsFunc(g.partners, func(other partner) bool { return other.address == p.address }) {
		g.partners = append(g.partners, p)
		g.ping(address)
	}
}

// stranded reports whether the machine's heads are overdue, and it knows of no way in which they might come.
func (g *gossip) stranded() bool { return g.cutOff() && !g.heardBack }

// cutOff is stranded, though other machines may answer. They may be of its own depot, and as late.
// A replica's answer counts only until the head is stale: that replica may be cut off too, or take no links, or lie.
func (g *gossip) cutOff() bool {
	return g.feed.State().Height() > 0 && g.feed.Overdue() && !g.feed.Downloading() && (g.feed.Stale() || g.env.Uptime()-g.replicaHeardAt > 2*pingEvery)
}

// watchForCutOff looks now, and again at the moment when heads would be overdue. A depot's all are at once, so later ranks do so later.
func (g *gossip) watchForCutOff() {
	if g.config.CutOff == nil {
		return
	}
	g.testCutOff()
	if left := feed.StaleAfter/2 - g.feed.Age(); left >= 0 && left < 2*pingEvery {
		g.env.After(left+time.Duration(g.chart.rank+1)*hailPerRank, g.testCutOff)
	}
}

// testCutOff gives a replica time to answer first. While too few signers run, the whole fleet is overdue and nobody is cut off.
func (g *gossip) testCutOff() {
	if g.stopped || !g.cutOff() {
		g.config.CutOff(false)
		return
	}
	if !slices.ContainsFunc(g.partners, partner.replica) {
		g.pingReplica()
	}
	g.env.After(pingTime, func() { g.config.CutOff(!g.stopped && g.cutOff()) })
}

func (g *gossip) pingReplica() {
	replicas := g.replicas(int(g.config.Slot), replicaBeat)
	g.replicaTurn++
	g.pingPartner(partner{candidate: replicas[g.replicaTurn%len(replicas)]})
}

// among reports whether the machine goes outside its depot this time. Heads and the first n ranks do,
// and later ranks the more seldom the later they are, so that a depot of any size sends few.
func (g *gossip) among(n int) bool { return g.head || g.env.Rand().IntN(g.chart.rank+1) < n }

// mayLeave reports whether a late machine may dial out. While its depot is downloading, that only slows the line.
func (g *gossip) mayLeave() bool {
	return !g.feed.Downloading() || !g.feed.Yielding() && g.among(doubters)
}

// lookElsewhere is for a stale machine, where datagrams may be blocked. Heads try another replica. So do a few more of each depot
// if the replicas answer no ping, and a few of the fleet, which is all of one so small that every other machine may be stuck.
func (g *gossip) lookElsewhere() {
	g.tryStranger()
	leaves := g.mayLeave() && g.among(firstRanks)
	if leaves {
		g.lookAround(routine, 0)
	}
	if g.head || !leaves {
		g.lookAround(routine, g.depot) // which may be all that it can reach
	}
	machines := int(g.feed.State().Summary.Machines)
	// Without datagrams the first ranks try a replica each time. So does any that nobody answers, once in a while.
	now := g.env.Uptime()
	unheard := !g.head && machines > 0 && now-g.replicaHeardAt > feed.StaleAfter && !g.feed.Downloading() &&
		(g.among(smallDepot) || now >= g.lastResortDue && !g.heardBack)
	if unheard {
		g.lastResortDue = now + longRest
	}
	if unheard || leaves && (g.feed.Starved() || machines == 0 && g.lost.answered || machines > 0 && (g.head && g.chart.abroad().own >= smallDepot || g.env.Rand().IntN(machines) < staleAskers)) {
		g.look(routine, g.anyReplica(replicaBeat))
	}
}

// lookForRelief is for a head whose download drags on. It dials the other replicas, since the sources that it has may all be slow.
func (g *gossip) lookForRelief() {
	g.reliefDue = g.env.Uptime() + longRest
	for _, replica := range g.replicas(int(g.depot), 0) {
		if g.find(replica.address) == nil {
			g.look(routine, replica)
		}
	}
}

// tryStranger is for a machine that is stale, or has traffic waiting.
func (g *gossip) tryStranger() {
	if now := g.env.Uptime(); g.stranger.IsValid() && now >= g.strangerDue && (now < g.lost.hurryUntil || g.feed.Stale() && g.mayLeave()) {
		g.strangerDue = now + hurryFor
		g.look(hearsay, candidate{address: g.stranger.String(), beat: machineBeat})
		g.stranger = netip.AddrPort{}
	}
}

// search looks for far machines that can be dialled. Where datagrams are blocked, it has the one that it dials unasked.
func (g *gossip) search(known *abroad) {
	g.sought = g.sought[:0]
	for range min(searchPings, len(known.slots)) {
		known.slots = append(known.slots[1:], known.slots[0])
		g.sought = append(g.sought, known.slots[0])
		g.ping(g.feed.State().Roster.Entry(known.slots[0]).Address)
	}
	if waited := g.now - g.searchBegan; waited > longRest {
		g.chart.others = nil // it may have drawn none that can
	}
	if len(known.slots) > 0 && g.now-g.searchBegan >= detourTime {
		g.dialFar(known.slots[g.env.Rand().IntN(len(known.slots))])
	}
}

// wantsFar reports whether another that has answered is to be dialled. A firewall also lets through the
// answer of one that has lately pinged this machine, so each dial that has not connected makes room for two.
func (g *gossip) wantsFar() bool {
	room := farSpares
	for _, t := range g.ties {
		switch {
		case !t.far:
		case t.untouched() && g.env.Uptime()-t.since >= searchRound:
			room++
		case t.live() || !t.answered:
			room--
		}
	}
	return room > 0 && len(g.far(true)) < farSpares
}

// ping claims nothing, so every machine that has a roster answers it.
func (g *gossip) ping(to netip.AddrPort) { g.send(to, wire.SyncSummary{}, false) }

func (g *gossip) send(to netip.AddrPort, mark wire.SyncSummary, answer bool) {
	if network := g.feed.State().Network; to.IsValid() {
		g.env.SendProbe(to, codec.Encode(&wire.Probe{Network: [4]byte(network[:]), Slot: g.config.Slot, SyncSummary: mark, Answer: answer}))
	}
}

func (g *gossip) onProbe(from netip.AddrPort, datagram []byte) {
	var probe wire.Probe
	var sources wire.SourcesProbe
	var hint wire.HintProbe
	network := g.feed.State().Network
	switch tag, broadcast, hints := wire.SourcesTag(network), wire.BroadcastTag(network), wire.HintTag(network); {
	case g.stopped:
	case bytes.HasPrefix(datagram, broadcast[:]):
		g.broadcasts.hear(datagram)
	case bytes.HasPrefix(datagram, hints[:]) && codec.Decode(datagram, &hint) == nil:
		if g.config.Hint != nil {
			g.config.Hint(from, &hint)
		}
	case bytes.HasPrefix(datagram, tag[:]) && codec.Decode(datagram, &sources) == nil:
		if sources.Answer && sources.Slot == g.config.Slot && g.lost.asked > 0 {
			g.lost.directed(&sources.Sources, nil)
		}
	case bytes.HasPrefix(datagram, network[:4]) && codec.Decode(datagram, &probe) == nil && probe.Slot != g.config.Slot:
		g.take(from, &probe)
	}
}

func (g *gossip) take(from netip.AddrPort, probe *wire.Probe) {
	sender, own := g.feed.State().Roster.Entry(probe.Slot), g.feed.Released()
	// An answer goes to the datagram's source, which may be a NAT. It is no longer than the ping, but for the height.
	if !probe.Answer && (probe.Height < own.Height || probe.Height == 0) && g.answers.AllowN(g.clock(), 1) {
		if g.send(from, own, true); sender.Depot != g.depot && g.stranded() && g.answers.AllowN(g.clock(), 1) {
			g.send(from, wire.SyncSummary{Height: 1}, true) // a call, since it may not be able to dial back
		}
	}
	if probe.Answer && probe.Head != [8]byte{} {
		g.hails.answered(probe.Slot, probe.SyncSummary)
	}
	asked := slices.IndexFunc(g.partners, func(p partner) bool {
		return p.address == from.String() || p.address == sender.Address.String() || p.replica() && probe.Slot == roster.MaxSlots
	})
	switch i := slices.Index(g.sought, probe.Slot); {
	case probe.Answer && i >= 0:
		if g.sought = slices.Delete(g.sought, i, i+1); g.head && probe.Height > 0 && g.wantsFar() { // an empty one would take its roster out of turn
			g.dialFar(probe.Slot)
			g.repairIn(0)
		}
	case probe.Answer && asked >= 0 && probe.Head != [8]byte{}:
		p := g.partners[asked]
		if g.compare(p, probe.SyncSummary); p.replica() {
			g.replicaHeardAt = g.env.Uptime()
		} else if !p.drawn && !p.mate && (probe.Height < own.Height || probe.Denials != own.Denials) {
			g.laggard = from
		}
		g.partners, g.heardBack = slices.Delete(g.partners, asked, asked+1), g.heardBack || p.drawn
	case probe.Answer && probe.Height == 1 && probe.Head == [8]byte{} && from == g.laggard:
		g.look(hearsay, candidate{address: from.String()})
		g.laggard = netip.AddrPort{}
	case own.Height == 0 && probe.Height > 0:
		g.lost.called(from)
	case probe.Answer && sender.Depot == g.depot && probe.Slot < g.config.Slot && probe.Head == [8]byte{} && probe.Height > 0:
		g.called(probe.Slot, sender.Address.String())
	case probe.Height > g.feed.State().Height():
		g.stranger, g.claimed = from, probe.Height
		g.tryStranger()
	}
}

// compare tries a partner if the tree does not bring what it has. One that is far behind is told
// so, since its roster may list nobody who is running.
func (g *gossip) compare(p partner, theirs wire.SyncSummary) {
	before := g.feed.SyncSummary()
	hasMore := func() bool {
		own := g.feed.SyncSummary()
		// While the log moves, other denials are only on their way, or will soon be sealed.
		denies := theirs.Denials != [8]byte{} && theirs.Denials != own.Denials && own == before && g.feed.Overdue()
		return theirs.Height > own.Height || theirs.Height == own.Height && (theirs.Head != own.Head || denies) || theirs.Forked && !own.Forked
	}
	if own := g.feed.Released(); theirs.Height < own.Height && !p.replica() {
		g.send(netip.MustParseAddrPort(p.address), own, true)
	}
	if !hasMore() {
		return
	}
	g.feed.WatchDepot()
	wait := max(node.Jitter(g.env, grace, 2*grace), g.feed.AwaitWave(theirs.Height))
	g.env.After(wait+g.feed.RankWait(), func() {
		if hasMore() && (p.mate || g.mayLeave()) && g.count(func(t *tie) bool { return t.use == trial && t.beat != 0 }) < maxTrials {
			g.look(routine, p.candidate)
			g.doubt()
		}
	})
}
