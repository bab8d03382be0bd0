package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/codec"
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
)

// gossip finds out when the standing links have all failed a machine. It pings a random other,
// and tries it if that is ahead. Anyone can forge a datagram, but not choose whom the machine pings.
type gossip struct {
	*Relay
	answers *rate.Limiter
	// partners were pinged at the last tick, and sought in the last round of a search.
	partners  []netip.AddrPort
	heardBack bool
	sought    []uint32
	// stranger last claimed a higher head unasked. It may have joined or moved since, like every other that has more.
	stranger              netip.AddrPort
	claimed               uint64
	trialDue, strangerDue time.Duration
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
	pings := 1
	if g.feed.Stale() && !g.heardBack {
		pings = stalePings
	}
	g.partners, g.heardBack, g.claimed = g.partners[:0], false, 0
	for range pings {
		if slot, found := g.draw(0); found {
			g.partners = append(g.partners, g.feed.State().Roster.Entry(slot).Address)
			g.ping(g.partners[len(g.partners)-1])
		}
	}
	g.lost.pingNeighbours()
	if now := g.env.Uptime(); now >= g.trialDue && (g.feed.Stale() || g.feed.Starved() || g.lost.stuck()) {
		g.trialDue = now + staleTrial
		g.lookElsewhere()
	}
}

// lookElsewhere is for a stale machine. Heads try another replica. So do a few
// more, which is all of a fleet so small that every other machine may be stuck.
func (g *gossip) lookElsewhere() {
	g.tryStranger()
	if g.lookAround(routine, 0); g.head {
		g.lookAround(routine, g.depot) // which may be all that it can reach
	}
	machines := int(g.feed.State().Summary.Machines)
	if g.feed.Starved() || machines == 0 && g.lost.answered || machines > 0 && (g.head && g.chart.abroad().own >= smallDepot || g.env.Rand().IntN(machines) < staleAskers) {
		g.look(routine, g.anyReplica(replicaBeat))
	}
}

// tryStranger is for a machine that is stale, or has traffic waiting.
func (g *gossip) tryStranger() {
	if now := g.env.Uptime(); g.stranger.IsValid() && now >= g.strangerDue && (now < g.lost.hurryUntil || g.feed.Stale()) {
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
func (g *gossip) ping(to netip.AddrPort) { g.send(to, wire.Mark{}, false) }

func (g *gossip) send(to netip.AddrPort, mark wire.Mark, answer bool) {
	if network := g.feed.State().Network; to.IsValid() {
		g.env.SendProbe(to, codec.Encode(&wire.Probe{Network: [4]byte(network[:]), Slot: g.config.Slot, Mark: mark, Answer: answer}))
	}
}

func (g *gossip) onProbe(from netip.AddrPort, datagram []byte) {
	var probe wire.Probe
	var sources wire.SourcesProbe
	var hint wire.HintProbe
	network := g.feed.State().Network
	switch tag, shout, hints := wire.SourcesTag(network), wire.ShoutTag(network), wire.HintTag(network); {
	case g.stopped:
	case bytes.HasPrefix(datagram, shout[:]):
		g.shouts.hear(datagram)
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
		g.send(from, own, true)
	}
	partner := slices.IndexFunc(g.partners, func(asked netip.AddrPort) bool { return asked == from || asked == sender.Address })
	switch i := slices.Index(g.sought, probe.Slot); {
	case probe.Answer && i >= 0:
		if g.sought = slices.Delete(g.sought, i, i+1); g.head && g.wantsFar() {
			g.dialFar(probe.Slot)
			g.repairIn(0)
		}
	case probe.Answer && partner >= 0 && probe.Head != [8]byte{}:
		g.compare(g.partners[partner], probe.Mark)
		g.partners, g.heardBack = slices.Delete(g.partners, partner, partner+1), true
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
func (g *gossip) compare(partner netip.AddrPort, theirs wire.Mark) {
	hasMore := func() bool {
		own := g.feed.Mark()
		return theirs.Height > own.Height || theirs.Height == own.Height && theirs.Head != own.Head || theirs.Forked && !own.Forked
	}
	if own := g.feed.Released(); theirs.Height < own.Height {
		g.send(partner, own, true)
	}
	if !hasMore() {
		return
	}
	wait, word := max(node.Jitter(g.env, grace, 2*grace), g.feed.AwaitWave(theirs.Height)), wordFirst
	for rank := g.chart.rank; rank >= firstRanks; rank /= 8 {
		wait, word = wait+rankStep, wordLimit
	}
	g.env.After(wait, func() {
		if hasMore() && !g.feed.Supplied(word) && g.count(func(t *tie) bool { return t.use == trial && t.beat != 0 }) < maxTrials {
			g.look(routine, candidate{address: partner.String(), beat: machineBeat})
			g.doubt()
		}
	})
}
