package feed

import (
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/wire"
)

const (
	// Roots is how many machines of a depot follow the replicas. They follow
	// different ones, so a frozen replica holds up no depot.
	Roots = 2
	// fanout gives a depot of 8,000 machines three levels.
	fanout = 64
)

// A Place is a machine's position in its depot's relay tree.
//
// The tree needs no agreement. A depot's machines are ranked by slot, and each
// follows one of lower rank, so there is no cycle even among machines whose
// rosters differ.
type Place struct {
	// Rank counts the depot's machines in lower slots.
	Rank int
	// Parents are slots to follow, best first.
	Parents []uint32
}

// Root reports whether the machine follows the replicas.
func (p Place) Root() bool { return p.Rank < Roots }

// PlaceOf finds a slot's place in a depot, among the machines that are not to be passed over.
func PlaceOf(table roster.Roster, slot uint32, depot roster.Depot, passOver func(slot uint32) bool) Place {
	var lower []uint32
	for member := range table.Members(depot) {
		if member >= slot {
			break
		}
		if !passOver(member) {
			lower = append(lower, member)
		}
	}
	return placeAbove(lower, slot)
}

// Brood returns the ranks that have a rank for their parent or their spare.
func Brood(rank int) (first, end int) {
	first = Roots + rank&^1*fanout
	return first, first + 2*fanout
}

// ParentAndSpare returns the ranks that a machine follows while they run. It must not be a root's rank.
func ParentAndSpare(rank int) (parent, spare int) {
	parent = (rank - Roots) / fanout
	return parent, parent ^ 1
}

func placeAbove(lower []uint32, slot uint32) Place {
	place := Place{Rank: len(lower)}
	if place.Root() {
		place.Parents = lower
		return place
	}
	// The parent's twin is the spare. Then come others on its level, and the first ranks, which
	// gather a depot that has lost its roots. The slot draws them, so that they stay the same.
	random := rand.New(rand.NewPCG(uint64(slot), 0))
	parent, spare := ParentAndSpare(place.Rank)
	level := max(Roots, parent)
	for _, rank := range []int{parent, spare, random.IntN(level), random.IntN(level), Roots, Roots + 1, random.IntN(place.Rank)} {
		if rank < place.Rank && !slices.Contains(place.Parents, lower[rank]) {
			place.Parents = append(place.Parents, lower[rank])
		}
	}
	return place
}

// depotsLife is how long the list of each depot's machines is reused. A whole
// fleet may ask for sources at once, and each answer would read the roster.
const depotsLife = 2 * time.Second

// A guide finds parents for machines that have no roster yet.
type guide struct {
	*station
	// depots lists the machines of each depot while sources are being asked for.
	depots map[roster.Depot][]uint32
	// knocks counts the machines that are being dialled back.
	knocks int
}

func (g *guide) onSourcesProbe(datagram []byte) {
	var m wire.SourcesProbe
	if codec.Decode(datagram, &m) != nil || m.Answer || m.Network != wire.SourcesTag(g.State().Network) {
		return
	}
	asker := g.State().Roster.Entry(m.Slot)
	if !asker.Occupied() {
		return
	}
	m.Answer, m.Sources = true, g.sourcesFor(m.Slot, asker.Depot)
	for len(codec.Encode(&m)) > wire.MaxSourcesProbe {
		m.Addresses = m.Addresses[:len(m.Addresses)-1]
	}
	g.env.SendProbe(asker.Address, codec.Encode(&m))
}

// sourcesFor finds the parents of a machine that has no roster yet.
func (g *guide) sourcesFor(asker uint32, depot roster.Depot) wire.Sources {
	table := g.State().Roster
	if g.depots == nil {
		g.depots = map[roster.Depot][]uint32{}
		for slot, its := range table.Depots() {
			g.depots[its] = append(g.depots[its], slot)
		}
		g.env.After(depotsLife, func() { g.depots = nil })
	}
	members := g.depots[depot]
	rank, _ := slices.BinarySearch(members, asker)
	var answer wire.Sources
	if place := placeAbove(members[:rank], asker); !place.Root() {
		for _, slot := range place.Parents {
			if entry := table.Entry(slot); entry.Occupied() {
				answer.Addresses = append(answer.Addresses, entry.Address)
			}
		}
	}
	return answer
}

// SetTop says whether a machine has no live link up into its depot. It may still follow a lower one, on trial.
func (st *station) SetTop(top bool) { st.top = top }

// parent returns the machine of its own depot that this node follows and that has answered, or nil.
// Of several it is one that leads up, and not one on trial.
func (st *station) parent() (found *peer) {
	for _, p := range st.settled {
		if !st.top && p.Follow != 0 && p.Marked && st.inDepot(p) && (found == nil || found.far) {
			found = p
		}
	}
	return found
}

func (st *station) hasParent() bool { return st.parent() != nil }
