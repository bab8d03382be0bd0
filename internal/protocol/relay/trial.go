package relay

import (
	"net/netip"

	"meshlock/internal/core/roster"
)

// try dials a link that nobody wants yet.
func (l *Links) try(to candidate) {
	if l.stopped {
		return
	}
	t := l.dial(to)
	if t.trialEnd = t.since + trialTime; to.question == nil {
		l.feed.Far(t.link)
		l.feed.Follow(t.link, to.beat)
	}
	l.repairIn(0)
}

// Try evens out heads and denials with the machine at an address.
func (l *Links) Try(address netip.AddrPort) { l.try(candidate{address: address.String()}) }

// TryOthers does so with up to n machines at random, to which the node has no link yet.
func (l *Links) TryOthers(n int) {
	for range n {
		if slot, found := l.draw(0); found {
			l.Try(l.feed.Furthest().Roster.Entry(slot).Address)
		}
	}
}

// draw returns a random machine that has not been dialled: of one depot, unless that is 0.
func (l *Links) draw(depot roster.Depot) (slot uint32, found bool) {
	table := l.feed.Furthest().Roster
	// A few draws nearly always do. The walk is for one depot, or a roster that is mostly vacant.
	const draws = 8
	for try := uint32(0); table.Slots() > 0 && try < draws+table.Slots(); try++ {
		if slot = (slot + 1) % table.Slots(); try < draws {
			slot = l.env.Rand().Uint32N(table.Slots())
		}
		entry := table.Entry(slot)
		if entry.Occupied() && (depot == 0 || entry.Depot == depot) && !l.owner.is(slot) && l.find(entry.Address.String()) == nil {
			return slot, true
		}
	}
	return 0, false
}
