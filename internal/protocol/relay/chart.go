package relay

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
)

const (
	// A head draws farDraws machines from other depots, among which it looks for its spares.
	farDraws = 256
	// It broadcasts to broadcastsEach machines in each of a few depots. If 70% are off, they all are one time in seventy.
	broadcastsEach = 12
	// maxCallers bounds the parents that a machine knows only because they called it.
	maxCallers = 2
)

// broadcastSteps are those depots, counted along the ring that depots make in the order of their numbers.
var broadcastSteps = []int{1, 3, 7}

// A chart is what a machine has worked out from the roster. Reading that is
// dear, so each part is made when it is first needed and kept for a while.
type chart struct {
	env   node.Env
	feed  *feed.Feed
	slot  uint32
	depot roster.Depot

	// height is that of the roster that gave the rank and the parents. They are found again at placeDue, unless that is 0.
	height   uint64
	placedAt membership
	placeDue time.Duration
	rank     int
	parents  []candidate
	callers  []uint32

	// mates are the depot's machines. They and the others are forgotten once a machine has come or gone, but not before keepUntil.
	mates     []uint32
	others    *abroad
	chartedAt membership
	keepUntil time.Duration
}

// A membership changes whenever a machine comes or goes.
type membership struct{ admissions, machines uint64 }

// abroad is what a head knows of other depots.
type abroad struct {
	// depots counts them, and own the machines of the head's depot.
	depots, own int
	// slots are drawn evenly from the depots, so that a large one's uplink gets no more links than any other.
	slots []uint32
	// broadcasts hear the head's denials by datagram, and nextRoots lead the next depot.
	broadcasts, nextRoots []uint32

	at        membership
	keepUntil time.Duration
}

func (c *chart) membership() membership {
	summary := &c.feed.State().Summary
	return membership{summary.Admissions, uint64(summary.Machines)}
}

func (c *chart) life() time.Duration {
	return time.Duration(c.feed.State().Roster.Slots()+1) * chartLifePerSlot
}

// denied reports whether a machine is no use as a parent. It will hear nothing from the block that ends it on,
// so a depot that waited for that block to replace its roots would have to get it without them.
// Those that are denied keep to their own places meanwhile.
func (c *chart) denied(slot uint32) bool {
	return c.feed.Blocklist().BlocksSlot(slot) && !c.feed.Blocklist().BlocksSlot(c.slot)
}

// noteDenial has the place found again if a denial has taken a parent, and reports that.
func (c *chart) noteDenial() bool {
	if !slices.ContainsFunc(c.parents[:min(len(c.parents), 2)], func(p candidate) bool { return c.denied(p.slot) }) {
		return false
	}
	c.placeIn(broadcastAfter) // out of the denial's way
	return true
}

func (c *chart) place() {
	state := c.feed.State()
	place := feed.PlaceOf(state.Roster, c.slot, c.depot, c.denied)
	c.height, c.placedAt, c.placeDue, c.rank, c.parents = state.Height(), c.membership(), 0, place.Rank, nil
	for _, slot := range slices.Concat(place.Parents, c.callers) {
		entry := state.Roster.Entry(slot)
		parent := candidate{address: entry.Address.String(), beat: machineBeat, near: true, slot: slot, below: c.slot}
		if entry.Depot == c.depot && !c.denied(slot) && !slices.ContainsFunc(c.parents, func(p candidate) bool { return p.address == parent.address }) {
			c.parents = append(c.parents, parent)
		}
	}
}

// moved has the place found again within a time, unless the roster is the one that gave it.
func (c *chart) moved(within time.Duration) {
	if c.height != c.feed.State().Height() {
		c.placeIn(within)
	}
}

func (c *chart) placeIn(within time.Duration) {
	due := c.env.Uptime() + node.Jitter(c.env, within/4, within+1) + 1
	c.placeDue = min(cmp.Or(c.placeDue, due), due)
}

// outdate follows each head, and reports whether the machine may have another place. The first ranks
// always look, which keeps a depot on two replicas. The rest wait until a parent has gone, or they are called.
func (c *chart) outdate() bool {
	table := c.feed.State().Roster
	gone := func(p candidate) bool {
		at := table.Location(p.slot)
		return at.Depot != c.depot || at.Address.String() != p.address
	}
	if c.height == 0 { // it has only the addresses that a replica named, which may pass to any machine
		c.moved(c.life())
		return true
	}
	if (c.rank >= 2*feed.Roots || c.placedAt == c.membership()) && !slices.ContainsFunc(c.parents[:min(len(c.parents), 2)], gone) {
		return false
	}
	c.moved(c.life() / 64) // out of the wave's way
	return true
}

// calledBy makes a candidate of a lower machine that has missed this one.
// A whole depot may be called at once, so each takes its time.
func (c *chart) calledBy(slot uint32) {
	if slices.Contains(c.callers, slot) {
		c.moved(c.life())
		return
	}
	c.callers = append(c.callers[max(0, len(c.callers)+1-maxCallers):], slot)
	c.placeIn(c.life())
}

func (c *chart) members() []uint32 {
	if now := c.env.Uptime(); c.mates == nil || c.chartedAt != c.membership() && now >= c.keepUntil {
		c.mates = slices.Collect(c.feed.State().Roster.Members(c.depot))
		c.chartedAt, c.keepUntil = c.membership(), now+node.Jitter(c.env, c.life(), 2*c.life())
	}
	return c.mates
}

// membersNow is for a shout, since nothing else may reach a machine that a kept list lacks.
func (c *chart) membersNow() []uint32 {
	c.keepUntil = 0
	return c.members()
}

func (c *chart) abroad() *abroad {
	if now := c.env.Uptime(); c.others == nil || c.others.at != c.membership() && now >= c.others.keepUntil {
		c.others = c.lookAbroad(c.members())
		c.others.at, c.others.keepUntil = c.membership(), now+abroadLives*node.Jitter(c.env, c.life(), 2*c.life())
	}
	return c.others
}

// lookAbroad leaves out any address that a machine of this depot has too. Depots share private ranges,
// and such an address would lead to that machine.
func (c *chart) lookAbroad(mates []uint32) *abroad {
	table, random := c.feed.State().Roster, c.env.Rand()
	depots, home := map[roster.Depot][]uint32{}, map[netip.AddrPort]bool{}
	for _, slot := range mates {
		home[table.Entry(slot).Address] = true
	}
	for slot, depot := range table.Depots() {
		if depot != c.depot {
			depots[depot] = append(depots[depot], slot)
		}
	}
	ring := slices.SortedFunc(maps.Keys(depots), func(a, b roster.Depot) int { return cmp.Compare(a-c.depot, b-c.depot) })
	found := &abroad{depots: len(ring), own: len(mates)}
	if len(ring) == 0 {
		return found
	}
	add := func(list *[]uint32, from []uint32) {
		if slot := from[random.IntN(len(from))]; !home[table.Entry(slot).Address] && !slices.Contains(*list, slot) {
			*list = append(*list, slot)
		}
	}
	for range farDraws {
		add(&found.slots, depots[ring[random.IntN(len(ring))]])
	}
	for range broadcastsEach {
		for _, step := range broadcastSteps {
			add(&found.broadcasts, depots[ring[(step-1)%len(ring)]])
		}
	}
	next := depots[ring[0]]
	found.nextRoots = slices.Clone(next[:min(len(next), feed.Roots)])
	return found
}
