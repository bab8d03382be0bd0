package relay

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/roster"
)

// A Prompt is why a machine would dial to look for news. All such dials share one budget,
// and its number is how much of that a dial must leave. So no prompt can starve a later one.
type Prompt int

// The prompts.
const (
	// hearsay is a datagram that anyone could have sent, or a guess that is repeated while traffic waits.
	hearsay Prompt = 5
	// Need is something that the machine itself waits for.
	Need Prompt = 2
	// routine is its own timer, and leads to a machine that it has drawn itself.
	routine Prompt = 0
)

// Afford takes one dial from the budget, if that has room.
func (r *Relay) Afford(why Prompt) bool {
	return r.budget.TokensAt(r.clock()) >= float64(why)+1 && r.budget.AllowN(r.clock(), 1)
}

// look is try for a machine, within its budget.
func (r *Relay) look(why Prompt, to candidate) {
	if r.Afford(why) {
		r.try(to)
	}
}

// lookAround looks at a random machine to which there is no link yet: of one depot, unless that is 0.
func (r *Relay) lookAround(why Prompt, depot roster.Depot, but ...uint32) {
	if slot, found := r.draw(depot, but...); found && (depot == r.depot || !r.feed.Yielding()) {
		r.look(why, candidate{address: r.feed.State().Roster.Entry(slot).Address.String()})
	}
}

// TryOthers evens out heads and denials with up to n machines at random, as far as the budget allows.
func (r *Relay) TryOthers(n int, but ...uint32) {
	for range n {
		r.lookAround(Need, 0, but...)
	}
}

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

// Try has a signer even out heads and denials with the machine at an address.
func (l *Links) Try(address netip.AddrPort) { l.try(candidate{address: address.String()}) }

// draw returns a random machine that has not been dialled: of one depot, unless that is 0.
func (l *Links) draw(depot roster.Depot, but ...uint32) (slot uint32, found bool) {
	table := l.feed.Furthest().Roster
	// A few draws nearly always do. The walk is for one depot, or a roster that is mostly vacant.
	const draws = 8
	for try := uint32(0); table.Slots() > 0 && try < draws+table.Slots(); try++ {
		if slot = (slot + 1) % table.Slots(); try < draws {
			slot = l.env.Rand().Uint32N(table.Slots())
		}
		entry := table.Entry(slot)
		if entry.Occupied() && (depot == 0 || entry.Depot == depot) && !l.owner.is(slot) && !slices.Contains(but, slot) && l.find(entry.Address.String()) == nil {
			return slot, true
		}
	}
	return 0, false
}
