package relay

import (
	"net/netip"
	"slices"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// call tells the machines that should have a link to this one, and have none, that it is there.
// The overlay is built from below, so one that knows no address can join it in no other way
// while the replicas are dead or lying. A head also calls the next depot, in case that is all empty.
func (r *Relay) call() {
	// Most machines have nobody below, and are spared reading the roster to find that out.
	if r.config.Direct || !r.head && (r.chart.height == 0 || r.chart.rank >= firstRanks) && len(r.feed.Dependants()) == 0 || !r.reached(r.callsDue) {
		return
	}
	if r.feed.Blocklist().BlocksSlot(r.config.Slot) {
		return
	}
	mates := r.chart.members()
	if r.feed.Blocklist().Len() > 0 {
		mates = slices.DeleteFunc(slices.Clone(mates), r.chart.denied)
	}
	rank, _ := slices.BinarySearch(mates, r.config.Slot)
	first, end := feed.Brood(rank)
	if r.head { // it stands in for all below it
		first = 0
	}
	wards := mates[min(max(first, rank+1), len(mates)):min(end, len(mates))]
	missing := r.unlinked(wards)
	if r.head {
		if next := r.chart.abroad().nextRoots; len(next) > 0 {
			missing = append(missing, r.addresses(next[rank%len(next):][:1])...)
		}
	}
	for _, address := range missing {
		r.pings.send(address, wire.SyncSummary{Height: 1}, true) // it claims no more than to have a roster
	}
	if r.callsDue = r.now + node.Jitter(r.env, callEvery, callEvery*4/3); r.head || len(wards) > 0 {
		r.reached(r.callsDue)
	}
}

// unlinked returns the addresses of those slots that have no standing link to this machine. A link
// does not show which machine of a host made it, so all of a host's are listed if one is missing.
func (r *Relay) unlinked(slots []uint32) []netip.AddrPort {
	host := func(address netip.AddrPort) netip.Addr { return address.Addr().Unmap().WithZone("") }
	links, all := map[netip.Addr]int{}, r.addresses(slots)
	if len(all) == 0 {
		return nil
	}
	for _, link := range r.feed.SettledDependants() {
		links[host(link.Remote())]++
	}
	for _, address := range all {
		links[host(address)]--
	}
	return slices.DeleteFunc(all, func(address netip.AddrPort) bool { return links[host(address)] >= 0 })
}

// addresses leaves out the machine's own, and slots that have been vacated.
func (r *Relay) addresses(slots []uint32) (list []netip.AddrPort) {
	for _, slot := range slots {
		if entry := r.feed.State().Roster.Location(slot); entry.Occupied() && slot != r.config.Slot {
			list = append(list, entry.Address)
		}
	}
	return list
}

// called takes a call from a lower machine of the depot.
func (r *Relay) called(slot uint32, address string) {
	if t := r.find(address); t != nil && t.untouched() {
		t.close() // it was off when it was dialled
	} else if t != nil {
		t.ping() // it may have lost power, and the link with it
		r.repairIn(0)
		return
	}
	if f, failed := r.failures[address]; failed && f.luck > 0 && r.env.Uptime()-f.at >= hedge {
		if delete(r.failures, address); r.count((*tie).live) >= 2 { // it is in no hurry, and a whole depot may be starting
			r.failures[address] = failure{at: r.env.Uptime() + node.Jitter(r.env, 0, 4*r.chart.life()), count: 1}
		}
	}
	if r.chart.height > 0 || !slices.ContainsFunc(r.placing.named, func(c candidate) bool { return c.address == address }) {
		r.chart.calledBy(slot)
	}
	r.repairIn(0)
}
