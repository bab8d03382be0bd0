// Package relay chooses where a machine's feed comes from.
//
// Heads normally flow down a tree: two roots in each depot follow the replicas,
// and the rest follow each other. Every machine works out its place from the
// roster, so nobody configures it. The tree is only for speed. Gossip is what
// guarantees delivery: every few seconds a machine compares marks with a random
// other, and visits any that stays ahead.
package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Config describes the machine.
type Config struct {
	Slot  uint32
	Depot string
	// Direct makes the machine follow the replicas, whatever its place.
	Direct bool
	// Coordinators are tried besides those of the head, which may be too old
	// to know where the replicas are now.
	Coordinators []trust.Coordinator
	// Neighbours are machines that it knew of when it last had a roster.
	Neighbours []netip.AddrPort
	// Handler, if set, gets the messages on source links that are not the feed's.
	Handler func(link node.Link, message wire.Message)
}

// A Relay keeps one machine's feed supplied.
type Relay struct {
	env    node.Env
	feed   *feed.Feed
	config Config
	depot  roster.Depot

	place feed.Place
	// placedAt is the height of the roster that gave the place.
	placedAt uint64
	// main is the machine's source. The second root also follows the first,
	// by side, so that each covers for the other's replica.
	main, side *source
	gossip     *gossip
	rollCall   rollCall
	survey     *survey // nil unless it has just started or woken
	rankCheck  node.Timer
	hurrying   bool
	hurryUntil time.Duration
}

// Start finds a source and starts gossiping. It takes the node's probes.
func Start(env node.Env, f *feed.Feed, config Config) *Relay {
	r := &Relay{env: env, feed: f, config: config, depot: trust.DepotOf(config.Depot)}
	r.main, r.side = &source{relay: r, plan: r.planMain}, &source{relay: r, plan: r.planSide}
	r.gossip = startGossip(r)
	r.main.search()
	r.side.search()
	r.startRollCall()
	f.Watch(r.advanced)
	return r
}

// Stop closes the source links and ends the gossip.
func (r *Relay) Stop() {
	r.main.stop()
	r.side.stop()
	r.gossip.stop()
	r.rollCall.stop()
}

// hurryFor is how long replicas that are down are tried again after a call of Hurry.
const hurryFor = 2 * time.Second

// Hurry is for a machine that has traffic for one that its roster lacks. It visits a stranger that
// claims more. With no roster at all, its depot may be as empty, so it also tries a replica and its neighbours.
func (r *Relay) Hurry() {
	if r.hurryUntil = r.env.Uptime() + hurryFor; !r.hurrying {
		r.keepHurrying()
	}
	r.gossip.askNeighbours()
	r.gossip.hurry()
}

func (r *Relay) keepHurrying() {
	if r.hurrying = r.feed.State().Height() == 0 && r.env.Uptime() < r.hurryUntil && !r.main.stopped; r.hurrying {
		r.visitReplica(0, func() { r.env.After(node.Jitter(r.env, minPause, 2*minPause), r.keepHurrying) })
	}
}

func (r *Relay) visitReplica(beat uint8, done func()) {
	replicas := r.replicas(0, beat, false)
	r.visitBeside(replicas[r.env.Rand().IntN(len(replicas))], done)
}

// Status describes a machine's place in the tree.
type Status struct {
	// Source is the address that it follows, or empty.
	Source      string
	FromReplica bool
	Followers   int
}

// Status returns the machine's place in the tree.
func (r *Relay) Status() Status {
	status := Status{Followers: r.feed.Followers()}
	if current := r.main.current; current != nil {
		status.Source, status.FromReplica = current.address, current.replica
	}
	return status
}

// Source returns the link that the machine follows, or nil.
func (r *Relay) Source() node.Link {
	if r.main.current == nil {
		return nil
	}
	return r.main.current.link
}

// advanced moves on from a source that the roster no longer puts there.
func (r *Relay) advanced() {
	if r.rollCall.empty {
		r.beginCalling()
	}
	table := r.feed.State().Roster
	if current := r.main.current; current != nil && current.fromRoster && table.Entry(current.slot).Depot != r.depot {
		current.fromRoster = false
		r.main.search()
	}
	if r.main.current != nil && r.main.current.replica && !r.config.Direct && r.placedAt == 0 {
		r.main.search()
	}
	if r.placedAt > 0 && r.place.Rank < 2*feed.Roots && !r.config.Direct && r.rankCheck == nil {
		r.rankCheck = r.env.After(rankCheckAfter, r.checkRank)
	}
}

// rankCheckAfter keeps the check out of the way of the wave that prompts it.
const rankCheckAfter = 250 * time.Millisecond

// checkRank keeps a depot on two replicas, and in one tree, when a root goes or a newcomer gets a lower slot.
func (r *Relay) checkRank() {
	before := r.place.Rank
	r.rankCheck = nil
	if r.locate(); r.place.Rank != before && min(r.place.Rank, before) < feed.Roots {
		r.main.search()
		r.side.search()
	}
}

// locate refreshes the machine's place. Finding it reads the whole roster, so
// it is kept while the head stays.
func (r *Relay) locate() {
	state := r.feed.State()
	if state.Height() != r.placedAt {
		r.place, r.placedAt = feed.PlaceOf(state.Roster, r.config.Slot, r.depot, r.env.Rand()), state.Height()
	}
}

// planMain lists the sources to try, best first.
func (r *Relay) planMain() []candidate {
	if r.config.Direct {
		return r.replicas(int(r.config.Slot), directBeat, false)
	}
	r.locate()
	if r.place.Root() {
		if r.side.current == nil && r.placedAt > 0 {
			r.env.Post(r.side.search)
		}
		// A roster that does not reach our slot may not show the depot either.
		lost := r.feed.State().Roster.Slots() <= r.config.Slot && r.place.Rank == 0
		if lost {
			return r.planLost()
		}
		return r.replicas(int(r.depot)+r.place.Rank, rootBeat, false)
	}
	var plan []candidate
	for _, slot := range r.place.Parents {
		plan = append(plan, r.machine(slot))
	}
	for _, fallback := range r.replicas(int(r.config.Slot), directBeat, false) {
		fallback.makeshift = true
		plan = append(plan, fallback)
	}
	return plan
}

func (r *Relay) planSide() []candidate {
	if r.config.Direct || !r.place.Root() || len(r.place.Parents) == 0 {
		return nil
	}
	return []candidate{r.machine(r.place.Parents[0])}
}

func (r *Relay) machine(slot uint32) candidate {
	return candidate{address: r.feed.State().Roster.Entry(slot).Address.String(), beat: machineBeat, fromRoster: true, slot: slot}
}

// replicas lists the coordinators from a starting point. The two roots start at
// neighbours and walk apart, so they still differ after one replica fails.
func (r *Relay) replicas(start int, beat uint8, askSources bool) []candidate {
	known := r.feed.State().Authority().Coordinators
	step := 1
	if r.place.Rank == 0 {
		step = len(known) - 1
	}
	var ordered []trust.Coordinator
	for i := range known {
		ordered = append(ordered, known[(start+i*step)%len(known)])
	}
	for _, extra := range r.config.Coordinators {
		if !slices.Contains(ordered, extra) {
			ordered = append(ordered, extra)
		}
	}
	plan := make([]candidate, len(ordered))
	for i, k := range ordered {
		plan[i] = candidate{address: k.Address, key: k.Key, beat: beat, replica: true, askSources: askSources}
	}
	return plan
}
