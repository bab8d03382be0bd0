package feed

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
)

// One in orphanShare of a parent's children at another machine shows that the parent is off.
const orphanShare = 8

// Wards are the machines that one machine looks out for. The tree is built from
// below, so a machine that knows no address can join it only if it is called.
type Wards struct {
	// children are those that should follow it. Foster are those that turn to it next if their parent is off.
	children, foster []uint32
	// nextRoot has the machine's rank in the next depot, if both are roots.
	nextRoot []uint32
}

// WardsOf finds a slot's wards. It reads the whole roster.
func WardsOf(table roster.Roster, slot uint32, depot roster.Depot) (wards Wards) {
	var members, nextRoots []uint32
	next := depot
	for other, its := range table.Depots() {
		if its == depot {
			members = append(members, other)
			continue
		}
		// Depots make a ring, in the order of their numbers.
		if next == depot || its-depot < next-depot {
			next, nextRoots = its, nextRoots[:0]
		}
		if its == next && len(nextRoots) < Roots {
			nextRoots = append(nextRoots, other)
		}
	}
	rank, found := slices.BinarySearch(members, slot)
	if !found {
		return wards
	}
	// The other root counts as a child of the first.
	brood := func(parent int) []uint32 {
		first, end := Roots+parent*fanout, Roots+(parent+1)*fanout
		if parent == 0 {
			first = 1
		}
		return slices.Clone(members[min(max(first, rank+1), len(members)):min(max(end, rank+1), len(members))])
	}
	wards.children, wards.foster = brood(rank), brood(rank^1)
	if rank == Roots {
		wards.foster = slices.Concat(wards.foster, brood(0), brood(1))
	}
	if rank < Roots && len(nextRoots) > 0 {
		wards.nextRoot = []uint32{nextRoots[min(rank, len(nextRoots)-1)]}
	}
	return wards
}

// Any reports whether there is a ward.
func (w Wards) Any() bool { return len(w.children)+len(w.foster)+len(w.nextRoot) > 0 }

// Missing returns the addresses of the wards that do not follow this node. Foster children
// count only if their parent is known to be off, or enough of them have come here: a few may be visitors.
func (st *station) Missing(wards Wards, parentOff bool) []netip.AddrPort {
	followers := map[netip.Addr]int{}
	for _, p := range st.peers {
		if p.follower != 0 {
			followers[hostOf(p.link.Remote())]++
		}
	}
	missing, _ := st.callRoll(wards.children, followers)
	if foster, here := st.callRoll(wards.foster, followers); here*orphanShare >= len(wards.foster) || parentOff {
		missing = append(missing, foster...)
	}
	abroad, _ := st.callRoll(wards.nextRoot, nil)
	return append(missing, abroad...)
}

// callRoll takes slots off the count of followers at their hosts. A link does not show
// which machine of a host made it, so all of a host's are missing if one is.
func (st *station) callRoll(slots []uint32, followers map[netip.Addr]int) (missing []netip.AddrPort, here int) {
	short := map[netip.Addr]bool{}
	for _, slot := range slots {
		entry := st.State().Roster.Entry(slot)
		if !entry.Occupied() {
			continue
		}
		missing = append(missing, entry.Address)
		if host := hostOf(entry.Address); followers[host] > 0 {
			followers[host]--
			here++
		} else {
			short[host] = true
		}
	}
	return slices.DeleteFunc(missing, func(address netip.AddrPort) bool { return !short[hostOf(address)] }), here
}

func hostOf(address netip.AddrPort) netip.Addr { return address.Addr().Unmap().WithZone("") }
