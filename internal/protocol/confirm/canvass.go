package confirm

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	// severalDepots is the most depots that must answer.
	severalDepots = 3
	// sampleSize is how many machines are asked if not all are.
	sampleSize = 100
	// dialIn is the time that a silent machine has to be reached, or to find a replica: enough for
	// a pause between dials, and for a handshake at a round trip of 2 s. If none is silent, those
	// that were not asked still get shortListen.
	dialIn, shortListen = 8 * time.Second, time.Second
	// Settling is how long a replica's links must have stood, to show that machines have had their time to dial in.
	Settling = dialIn
	// Patience is how long a machine whose answer is under way may send nothing.
	Patience = 4 * time.Second
	// Limit ends the listening so long after the last machine's turn, whatever is still under way. It outlasts the slowest handshake.
	Limit = 20 * time.Second
	// Longest ends it though some have had no turn. On a thin line those of one large depot would take hours.
	Longest = time.Minute
	// Machines may have joined since the head, and can only dial in. They have one part in youth of
	// its age, up to dialIn, so a new network and a quick restart lose little time.
	youth = 4
)

// A Canvass gathers the machines' word on whether a head is the latest, for signers
// that have just started and so cannot vouch for each other.
//
// Whom it asks is drawn before anyone answers, so being quick gives a machine no more say. One
// that the head's roster lacks cannot vouch, but can still disprove the head, by showing a seal.
type Canvass struct {
	// Everyone makes the sample the whole roster, and each of its machines must vouch. It is for a head that is known to be from a backup.
	Everyone bool
	// Settled says that machines had their time to find a replica before the asking began, and were asked there.
	Settled bool

	head   *trust.State
	depots []roster.Depot
	// slots has each depot's machines in random order. The order takes them from the depots in turn.
	slots map[roster.Depot][]uint32
	order []uint32
	// sample is the order, or its start unless wide is set.
	sample []uint32
	wide   bool
	// began is when the first machine was asked, since when the listening last began, and turned when a machine last had its turn.
	began, since, turned time.Duration
	enough               bool

	turns turns
	// tried counts each depot's dials since the listening began, and reached those that found an agent.
	tried, reached map[roster.Depot]int
	// lowest is the least height that a machine of each depot has claimed.
	lowest map[roster.Depot]uint64
	// announced is the highest that was reported through a replica.
	announced uint64
}

// Follow makes it ask about a head, and reports whether that is another than before. Answers are kept.
func (c *Canvass) Follow(head *trust.State, random *rand.Rand, uptime time.Duration) (changed bool) {
	if c.head == head {
		return false
	}
	if c.lowest == nil {
		c.Restart(uptime)
	}
	c.listen(uptime)
	c.head, c.slots, c.order = head, map[roster.Depot][]uint32{}, nil
	for slot, depot := range head.Roster.Depots() {
		c.slots[depot] = append(c.slots[depot], slot)
	}
	c.depots = shuffled(slices.Sorted(maps.Keys(c.slots)), random)
	var left [][]uint32
	for _, depot := range c.depots {
		left = append(left, shuffled(c.slots[depot], random))
	}
	for len(left) > 0 {
		for i, slots := range left {
			c.order, left[i] = append(c.order, slots[0]), slots[1:]
		}
		left = slices.DeleteFunc(left, func(slots []uint32) bool { return len(slots) == 0 })
	}
	c.drawSample()
	return true
}

// Restart forgets every answer. Word of earlier dials may still come.
func (c *Canvass) Restart(uptime time.Duration) {
	c.began, c.turns, c.lowest, c.announced, c.enough, c.Settled = uptime, turns{}, map[roster.Depot]uint64{}, 0, false, false
	c.drawSample()
	c.listen(uptime)
}

// Widen says whether every machine is to be asked. Any one may be all that is left of a later head.
func (c *Canvass) Widen(wide bool) {
	if wide != c.wide {
		c.wide = wide
		c.drawSample()
	}
}

func (c *Canvass) drawSample() {
	c.sample = c.order
	if !c.wide && !c.Everyone {
		c.sample = c.order[:min(len(c.order), sampleSize)]
	}
	c.turns.sample(c.sample)
}

// listen begins the listening. A machine that refused a dial before may have started since.
func (c *Canvass) listen(uptime time.Duration) {
	c.turns.forgetDials()
	c.since, c.turned, c.tried, c.reached = uptime, uptime, map[roster.Depot]int{}, map[roster.Depot]int{}
}

func shuffled[T any](list []T, random *rand.Rand) []T {
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// Rest lets go of the head, until the next Follow.
func (c *Canvass) Rest() { c.head, c.depots, c.slots, c.order, c.sample = nil, nil, nil, nil, nil }

// Asks counts the machines of the sample.
func (c *Canvass) Asks() int { return len(c.sample) }

// Head returns the head that it asks about.
func (c *Canvass) Head() *trust.State { return c.head }

// Machines returns the slots of a depot, in random order.
func (c *Canvass) Machines(depot roster.Depot) []uint32 { return c.slots[depot] }

// Add takes a fresh answer that is known to come from a machine of the roster. Its
// depot vouches once the head is as high. A machine that holds no head knows nothing.
func (c *Canvass) Add(slot uint32, depot roster.Depot, height uint64) {
	if m := c.turns.of(slot); m.height == 0 || height != 0 && height < m.height {
		m.height = height
	}
	c.turns.move(slot, answered)
	c.AddPartial(depot, height)
}

// AddPartial takes the answer of a machine that knows of a later head than it gave. It must still be dialled.
func (c *Canvass) AddPartial(depot roster.Depot, height uint64) {
	if height != 0 && (!c.Heard(depot) || height < c.lowest[depot]) {
		c.lowest[depot] = height
	}
}

// AddRelayed takes an answer that came through a replica. The proof of a higher head can only follow it.
func (c *Canvass) AddRelayed(slot uint32, depot roster.Depot, height uint64) {
	c.Add(slot, depot, height)
	c.announced = max(c.announced, height)
}

// Changes reports whether a relayed answer could make a difference, and so is worth verifying.
func (c *Canvass) Changes(slot uint32, depot roster.Depot, height uint64) bool {
	if head := c.head.Height(); height > head {
		return c.announced <= head
	}
	return !c.vouches(depot) || !c.MachineVouches(slot) && c.turns.of(slot).sampled
}

// Refused notes that the host at a machine's address runs no agent.
func (c *Canvass) Refused(slot uint32) {
	if c.turns.of(slot).turn == silent {
		c.turns.move(slot, refused)
	}
}

// Shed notes that a machine runs, and had too many callers to answer.
func (c *Canvass) Shed(slot uint32) {
	if c.turns.of(slot).turn != answered {
		c.turns.move(slot, shed)
	}
}

// Dialled notes that a machine is being dialled.
func (c *Canvass) Dialled(slot uint32, uptime time.Duration) {
	if c.turns.dial(slot, uptime) {
		c.turned = uptime
	}
}

// Tried notes that a dial into a depot has had its time to find an agent.
func (c *Canvass) Tried(depot roster.Depot) { c.tried[depot]++ }

// Reached notes that a dial into a depot has found one.
func (c *Canvass) Reached(depot roster.Depot) { c.reached[depot]++ }

// Load is the handshakes that a dial is likely to cost a depot's line. A machine that is off costs none.
func (c *Canvass) Load(depot roster.Depot) float64 {
	return min(1, float64(c.reached[depot]+1)/float64(c.tried[depot]+1))
}

// Unanswered returns the machines of the sample that have yet to answer. Those that have yet to be dialled come first.
func (c *Canvass) Unanswered() []uint32 { return append(c.Undialled(), c.Redials(len(c.sample))...) }

// Undialled returns those of them that have yet to be dialled.
func (c *Canvass) Undialled() []uint32 { return c.atTurn(undialled, len(c.sample)) }

// Redials returns up to so many of the others. Those that are likeliest to answer come first.
func (c *Canvass) Redials(most int) (slots []uint32) {
	for _, t := range []turn{shed, silent, refused} {
		slots = append(slots, c.atTurn(t, most-len(slots))...)
	}
	return slots
}

func (c *Canvass) atTurn(t turn, most int) []uint32 {
	slots := make([]uint32, 0, min(most, c.turns.count[t]))
	for _, slot := range c.sample {
		if len(slots) == cap(slots) {
			break
		}
		if c.turns.of(slot).turn == t {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Missing returns the machines of the sample that have not vouched for the head.
func (c *Canvass) Missing() []uint32 {
	return slices.DeleteFunc(slices.Clone(c.sample), c.MachineVouches)
}

// MachineVouches reports whether a machine has said that it holds a head, and no higher one than is asked about.
func (c *Canvass) MachineVouches(slot uint32) bool {
	height := c.turns.of(slot).height
	return height != 0 && height <= c.head.Height()
}

// Answered counts the machines of the roster that have vouched for the head, whether or not they are of the sample.
func (c *Canvass) Answered() (machines int) {
	for slot := range uint32(len(c.turns.bySlot)) {
		if c.MachineVouches(slot) && c.head.Roster.Entry(slot).Occupied() {
			machines++
		}
	}
	return machines
}

// anyHasTime reports whether a machine's turn has yet to come, here or among its own callers, or came so lately that it may yet take the connection.
func (c *Canvass) anyHasTime(uptime time.Duration) bool {
	last := c.turns.lastSilent()
	return (c.turns.count[undialled]+c.turns.count[shed] > 0 || last != nil && uptime-last.dialledAt < Patience) && !c.Overdue(uptime)
}

// Heard reports whether a depot has answered, with any head.
func (c *Canvass) Heard(depot roster.Depot) bool { return c.lowest[depot] != 0 }

func (c *Canvass) vouches(depot roster.Depot) bool {
	return c.Heard(depot) && c.lowest[depot] <= c.head.Height()
}

// Depots counts those of the roster.
func (c *Canvass) Depots() int { return len(c.depots) }

// Silent returns the depots in which no machine has vouched for the head, in random order.
func (c *Canvass) Silent() []roster.Depot {
	return slices.DeleteFunc(slices.Clone(c.depots), c.vouches)
}

// Lacking returns how many more of the roster's depots must vouch for the head. Most of
// them must, up to several, so one depot can neither pass an old head nor stall a third.
//
// With Everyone it counts machines, and an empty roster lacks one, since nobody can vouch for it.
func (c *Canvass) Lacking() int {
	if c.Everyone && len(c.sample) == 0 {
		return 1
	} else if c.Everyone {
		return len(c.Missing())
	}
	return max(0, min(len(c.depots), len(c.depots)/2+1, severalDepots)-len(c.depots)+len(c.Silent()))
}

// Listening reports whether the machines may yet have their say. The wall clock only sets how long the roster is doubted.
//
// A dial that fails says little of a machine, which may be behind NAT. So only a refusal
// is taken for an answer, and only while most machines have given a real one.
func (c *Canvass) Listening(uptime time.Duration, now time.Time) bool {
	// If the listening began late, the way to the depots may have opened only then, whatever the replicas say.
	toDialIn := dialIn
	if c.Settled && !c.Everyone && c.since-c.began <= 2*shortListen {
		toDialIn = shortListen
	}
	wait, missing := shortListen, len(c.sample)-c.turns.count[answered]
	switch age := now.Sub(time.UnixMilli(int64(c.head.Header.Time))).Abs(); {
	case uptime-c.began < min(age/youth, toDialIn), c.anyHasTime(uptime):
		return true
	case len(c.sample) == 0:
		return false
	case c.announced > c.head.Height():
		wait = dialIn
	case 2*missing >= len(c.sample), missing > c.turns.count[refused]:
		wait = toDialIn
	}
	return uptime-c.since < wait
}

// Enough says whether the depots that have vouched are enough. The listening begins again
// when they first are, since the way to the others may have opened only then.
func (c *Canvass) Enough(enough bool, uptime time.Duration) bool {
	if enough && !c.enough {
		c.listen(uptime)
	}
	c.enough = enough
	return enough
}

// Overdue reports whether answers that are still under way have had all their time.
func (c *Canvass) Overdue(uptime time.Duration) bool {
	return uptime-c.turned >= Limit || uptime-c.since >= Longest
}
