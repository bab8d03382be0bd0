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
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

const (
	// A search for far machines pings searchPings in each round. If nine in ten are behind NAT, it finds two.
	searchPings = 20
	// A stale machine that gets no answer pings stalePings at a time, since it may be cut off from most.
	stalePings = 6
	// A leaf whose heads are fresh pings in one round of calmRounds.
	calmRounds = 4
	// maxTrials bounds the links that datagrams can prompt.
	maxTrials = 3
)

// pings find out when the standing links have all failed a machine. It pings a random other,
// and gives the search a lead if that is ahead. Anyone can forge a datagram, but not choose whom the machine pings.
type pings struct {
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
	stranger                   netip.AddrPort
	claimed                    uint64
	strangerDue, neighboursDue time.Duration
	// mayHail is the last answer to a machine that was cut off.
	mayHail bool
	// round counts the ticks.
	round int
}

type partner struct {
	candidate
	// drawn marks one that stands for the whole fleet, and mate one of this depot. A door is to be followed if it answers.
	drawn, mate, door bool
}

func (r *Relay) startPings() {
	g := &r.pings
	*g = pings{Relay: r, answers: rate.NewLimiter(rate.Every(answerGap), answerBurst)}
	r.env.AcceptProbes(g.onProbe)
	r.env.After(node.Jitter(r.env, 0, pingEvery), g.tick)
}

// clock is the uptime as a limiter wants it.
func (r *Relay) clock() time.Time { return time.Time{}.Add(r.env.Uptime()) }

// tick begins a round of pings. A machine that seems to be late sends many, and so needs a permit unless it has the rank of a door.
func (g *pings) tick() {
	if g.stopped {
		return
	}
	g.env.After(node.Jitter(g.env, pingEvery, 2*pingEvery), g.tick)
	g.round++
	switch {
	case g.mobility.quiet():
		g.partners = nil
	case !g.calm() && g.chart.rank >= wire.MaxDoors:
		g.askPermit(wire.ToPing, g.look)
	case !g.calm() || g.round%calmRounds == 0:
		g.look(!g.feed.Yielding())
	default:
		g.partners = nil
		g.watchForCutOff()
	}
}

// look is one round, which keeps to the depot unless it may go outside. It also gives the search its routine leads.
func (g *pings) look(outside bool) {
	if g.stopped {
		return
	}
	if !g.heardBack && g.claimed > g.feed.State().Height() && g.feed.AwaitWave(g.claimed) == 0 { // a flood of forged claims may be drowning the answers
		g.search.guess(routine, 0)
		g.search.guess(routine, 0)
	}
	if outside {
		g.pingPartners()
	} else {
		g.pingMate()
	}
	g.watchForCutOff()
	g.pingNeighbours()
	if now := g.env.Uptime(); g.head && !g.shutIn() && g.feed.Dragging() && now >= g.reliefDue { // its sources may all be slow
		g.reliefDue = now + longRest
		g.search.guessReplicas(routine, true)
	}
	if g.round > 1 && (g.feed.Stale() || g.feed.Starved() || g.placing.stuck()) {
		g.tryStranger()
		g.search.guessWhileStale(outside)
	}
}

// calm reports whether a leaf has the signers' recent word that its head is the newest, which says more than any answer could.
// It still pings now and then, for the sake of partners that are cut off, and to find a fork.
func (g *pings) calm() bool {
	return !g.head && g.source() != nil && g.feed.Age() <= beaconEvery+hedge && !g.feed.Dated() && g.claimed <= g.feed.State().Height()
}

// wantsReplica reports whether a stale machine is to dial a replica because none answers its pings.
// The first ranks do so each time, and any other machine does once in a while.
func (g *pings) wantsReplica() bool {
	now := g.env.Uptime()
	return g.feed.Stale() && now-g.replicaHeardAt > feed.StaleAfter && (now >= g.lastResortDue || g.among(smallDepot))
}

// tryStranger is for a machine that is stale, or has traffic waiting.
func (g *pings) tryStranger() {
	if now := g.env.Uptime(); g.stranger.IsValid() && now >= g.strangerDue && (g.search.urged(entry) || g.feed.Stale()) {
		g.strangerDue = now + 2*dialGap
		g.search.add(candidate{address: g.stranger.String(), beat: machineBeat}, hearsay, 0, nil)
		g.stranger = netip.AddrPort{}
	}
}

func (t *tie) followsOnTrial() bool { return t.use == trial && t.beat != 0 && !t.lingers() }

// tryCaller lists a caller for a first roster, in case the replicas do not give the machine its place first.
func (g *pings) tryCaller(from netip.AddrPort) {
	why, wait, hurried := hearsay, node.Jitter(g.env, moment, 2*moment), g.search.urged(entry)
	if slices.Contains(g.config.Neighbours, from) {
		why = routine // they are all that it can draw
	}
	if hurried {
		wait = 0
	}
	g.search.add(candidate{address: from.String(), beat: machineBeat}, why, wait, func() bool {
		if !g.placing.empty() || g.find(from.String()) != nil || why == hearsay && g.count((*tie).followsOnTrial) >= maxTrials {
			return false
		}
		hasParent := g.env.Uptime() < g.placing.turn || g.count(func(t *tie) bool { return t.wanted && !t.replica() }) > 0
		return hurried || !hasParent || g.placing.stuck()
	})
}

// pingNeighbours is for a machine that has lost its roster.
func (g *pings) pingNeighbours() {
	if now := g.env.Uptime(); g.placing.empty() && now >= g.neighboursDue {
		g.neighboursDue = now + callEvery
		for _, neighbour := range g.config.Neighbours {
			g.ping(neighbour)
		}
	}
}

// pingPartners starts a round. A random machine may be off or behind NAT, as most of the fleet may. So one
// that seems to be behind also asks those that it has reason to think it can reach.
func (g *pings) pingPartners() {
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
	if lonely && g.feed.Dated() || overdue {
		g.pingReplica()
	}
	// A live tunnel makes no new contact, and either of its ends may be all that the other can reach.
	if met := g.feed.Met(); len(met) > 0 {
		g.metTurn++
		g.pingMachine(met[g.metTurn%len(met)], false)
	}
}

// pingMate starts a round without a permit. The refusal is a parent's word, which others of the depot may not bear out.
func (g *pings) pingMate() {
	g.partners, g.claimed = g.partners[:0], 0
	if slot, found := g.draw(g.depot); found {
		g.pingMachine(slot, false)
	}
}

func (g *pings) pingMachine(slot uint32, drawn bool) {
	if entry := g.feed.State().Roster.Entry(slot); entry.Occupied() {
		g.pingPartner(partner{candidate: candidate{address: entry.Address.String(), beat: machineBeat}, drawn: drawn, mate: entry.Depot == g.depot})
	}
}

// pingPartner passes over a replica that goes by a name, until that has been dialled once.
func (g *pings) pingPartner(p partner) {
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
func (g *pings) stranded() bool { return g.mayHail && g.cutOff() && !g.heardBack }

// cutOff is stranded, though other machines may answer. They may be of its own depot, and as late.
// A replica's answer counts only until the head is stale: that replica may be cut off too, or take no links, or lie.
func (g *pings) cutOff() bool {
	return g.feed.State().Height() > 0 && g.feed.Overdue() && (g.feed.Stale() || g.env.Uptime()-g.replicaHeardAt > 2*pingEvery)
}

// watchForCutOff looks now, and again at the moment when heads would be overdue. A depot's all are at once, so later ranks do so later.
func (g *pings) watchForCutOff() {
	if g.config.CutOff == nil {
		return
	}
	g.testCutOff()
	if left := feed.StaleAfter/2 - g.feed.Age(); left >= 0 && left < 2*pingEvery {
		g.env.After(left+time.Duration(g.chart.rank+1)*hailPerRank, g.testCutOff)
	}
}

// testCutOff gives a replica time to answer first. While too few signers run, the whole fleet is overdue and nobody is cut off.
func (g *pings) testCutOff() {
	if g.stopped || !g.cutOff() {
		g.config.CutOff(false)
		return
	}
	g.askPermit(wire.ToHail, func(granted bool) {
		if g.mayHail = granted; granted && !g.stopped && !slices.ContainsFunc(g.partners, partner.replica) {
			g.pingReplica()
		}
		g.env.After(pingTime, func() { g.config.CutOff(granted && !g.stopped && g.cutOff()) })
	})
}

func (g *pings) pingReplica() {
	replicas := g.replicas(int(g.config.Slot), replicaBeat)
	g.replicaTurn++
	g.pingPartner(partner{candidate: replicas[g.replicaTurn%len(replicas)]})
}

// seekFar looks for far machines that can be dialled. Where datagrams are blocked, it has the one that it dials unasked.
func (g *pings) seekFar(known *abroad) {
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
func (g *pings) wantsFar() bool {
	want := farSpares
	if !g.head {
		want = 1 // a door's
	}
	room := want
	for _, t := range g.ties {
		switch {
		case !t.far:
		case t.untouched() && g.env.Uptime()-t.since >= searchRound:
			room++
		case t.live() || !t.answered:
			room--
		}
	}
	return room > 0 && len(g.far(true)) < want && (g.head || g.doors.list != nil)
}

// ping claims nothing, so every machine that has a roster answers it.
func (g *pings) ping(to netip.AddrPort) { g.send(to, wire.SyncSummary{}, false) }

func (g *pings) send(to netip.AddrPort, mark wire.SyncSummary, answer bool) {
	if network := g.feed.State().Network; to.IsValid() {
		g.env.SendProbe(to, codec.Encode(&wire.Probe{Network: [4]byte(network[:]), Slot: g.config.Slot, SyncSummary: mark, Answer: answer}))
	}
}

func (g *pings) onProbe(from netip.AddrPort, datagram []byte) {
	var probe wire.Probe
	var sources wire.SourcesProbe
	var hint wire.HintProbe
	var mate wire.MateProbe
	network := g.feed.State().Network
	mates := wire.MateTag(network)
	switch tag, broadcast, hints, ring := wire.SourcesTag(network), wire.BroadcastTag(network), wire.HintTag(network), wire.RingTag(network); {
	case g.stopped:
	case bytes.HasPrefix(datagram, ring[:]):
		g.rings.hear(datagram[len(ring):])
	case bytes.HasPrefix(datagram, broadcast[:]):
		g.broadcasts.hear(datagram)
	case bytes.HasPrefix(datagram, mates[:]) && codec.Decode(datagram, &mate) == nil:
		g.mobility.probed(from, &mate)
	case bytes.HasPrefix(datagram, hints[:]) && codec.Decode(datagram, &hint) == nil:
		if g.config.Hint != nil {
			g.config.Hint(from, &hint)
		}
	case bytes.HasPrefix(datagram, tag[:]) && codec.Decode(datagram, &sources) == nil:
		if sources.Answer && sources.Slot == g.config.Slot && g.placing.asked > 0 {
			g.placing.directed(&sources.Sources, nil)
		}
	case bytes.HasPrefix(datagram, network[:4]) && codec.Decode(datagram, &probe) == nil && probe.Slot != g.config.Slot:
		g.take(from, &probe)
	}
}

func (g *pings) take(from netip.AddrPort, probe *wire.Probe) {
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
		if g.sought = slices.Delete(g.sought, i, i+1); probe.Height > 0 && g.wantsFar() { // an empty one would take its roster out of turn
			g.dialFar(probe.Slot)
			g.repairIn(0)
		}
	case probe.Answer && asked >= 0 && probe.Head != [8]byte{}:
		p := g.partners[asked]
		if p.door {
			g.search.add(p.candidate, Waiting, 0, func() bool { return g.needsDoor(p.address) })
		} else if g.compare(p, probe.SyncSummary); p.replica() {
			g.replicaHeardAt = g.env.Uptime()
		} else if !p.drawn && !p.mate && (probe.Height < own.Height || probe.Denials != own.Denials) {
			g.laggard = from
		}
		g.partners, g.heardBack = slices.Delete(g.partners, asked, asked+1), g.heardBack || p.drawn
	case probe.Answer && probe.Height == 1 && probe.Head == [8]byte{} && from == g.laggard:
		g.search.add(candidate{address: from.String()}, hearsay, 0, nil)
		g.laggard = netip.AddrPort{}
	case own.Height == 0 && probe.Height > 0:
		g.tryCaller(from)
	case probe.Answer && sender.Depot == g.depot && probe.Slot < g.config.Slot && probe.Head == [8]byte{} && probe.Height > 0:
		g.called(probe.Slot, sender.Address.String())
	case probe.Height > g.feed.State().Height():
		g.stranger, g.claimed = from, probe.Height
		g.tryStranger()
	}
}

// compare tries a partner if the tree does not bring what it has. One that is far behind is told
// so, since its roster may list nobody who is running.
func (g *pings) compare(p partner, theirs wire.SyncSummary) {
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
	wait := max(node.Jitter(g.env, 2*moment, 4*moment), g.feed.AwaitWave(theirs.Height))
	if g.feed.Waves().WaitsForTurns() && g.chart.rank < firstRanks && g.Patience() == 0 { // these find out quickly whether the whole depot is late
		g.feed.Waves().TakeTurn()
		wait = wave.TreeFirst
	}
	p.permitted = p.mate
	g.search.add(p.candidate, routine, wait+g.rankWait()+g.Patience(), func() bool {
		if !hasMore() || g.count((*tie).followsOnTrial) >= maxTrials {
			return false
		}
		g.doubt()
		return true
	})
}
