package relay

import (
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
)

// Hundreds of a depot's machines may be denied together. The tree soon stops serving them, so they have no owner to ask for
// permits, and each would turn to the replicas just when the line is needed for the blocks. So they leave the tree
// its time, and then spread that out by their number.

// turnGap is the mean time between two machines of such a crowd that go outside. Each may be sent a page, to prove that it is out.
const turnGap = 2 * time.Second

// A crowd is the machines of the depot that were denied when this one was.
type crowd struct {
	size  int
	since time.Duration
	// luck, from 0 to 1, is this machine's place among them.
	luck float64
}

// countCrowd follows each denial.
func (r *Relay) countCrowd() {
	denials := r.feed.Blocklist()
	if !denials.BlocksSlot(r.config.Slot) {
		r.crowd = crowd{}
		return
	}
	size := 0
	for _, slot := range r.chart.members() {
		if denials.BlocksSlot(slot) {
			size++
		}
	}
	if r.crowd.size == 0 {
		r.crowd.since, r.crowd.luck = r.env.Uptime(), r.env.Rand().Float64()
	}
	r.crowd.size = max(r.crowd.size, size)
}

// Crowd returns how many machines of the depot, at least, were denied together with this one.
func (r *Relay) Crowd() int { return r.crowd.size }

// turnOutside returns the uptime before which the machine keeps to its depot. That is 0 unless it is in a crowd that shares its line.
// A machine that has the block of its suspension is served by the tree like any other.
func (r *Relay) turnOutside() time.Duration {
	if r.chart.rank < feed.Roots || r.Presence() == Mobile || r.crowd.size < smallDepot || !r.feed.Blocklist().BlocksSlot(r.config.Slot) ||
		r.feed.State().Standing(r.config.Slot).Suspended() {
		return 0
	}
	return r.crowd.since + feed.StaleAfter + time.Duration(r.crowd.luck*float64(r.crowd.size)*float64(turnGap))
}

// askPermit is the feed's, for a machine whose turn has come.
func (r *Relay) askPermit(outing wire.Outing, answer func(granted bool)) {
	if r.env.Uptime() < r.turnOutside() {
		answer(false)
	} else {
		r.feed.AskPermit(outing, answer)
	}
}
