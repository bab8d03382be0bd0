package feed

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"meshlock/internal/roster"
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

// PlaceOf finds a slot's place in a depot.
func PlaceOf(table roster.Roster, slot uint32, depot roster.Depot, random *rand.Rand) Place {
	var lower []uint32
	for member := range table.Members(depot) {
		if member >= slot {
			break
		}
		lower = append(lower, member)
	}
	place := Place{Rank: len(lower)}
	if place.Root() {
		place.Parents = lower
		return place
	}
	// Beyond the proper parent come others on its level, then the first ranks,
	// which gather a depot that has lost its roots.
	parent := (place.Rank - Roots) / fanout
	level := max(Roots, parent)
	for _, rank := range []int{parent, parent ^ 1, random.IntN(level), random.IntN(level), Roots, Roots + 1, random.IntN(place.Rank)} {
		if rank < place.Rank && !slices.Contains(place.Parents, lower[rank]) {
			place.Parents = append(place.Parents, lower[rank])
		}
	}
	return place
}

func (p Place) addresses(table roster.Roster) []netip.AddrPort {
	if p.Root() {
		return nil
	}
	var addresses []netip.AddrPort
	for _, slot := range p.Parents {
		addresses = append(addresses, table.Entry(slot).Address)
	}
	return addresses
}
