package confirm

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	// severalDepots is the most depots that must answer.
	severalDepots = 3
	// The first machines to answer may be behind themselves, so the rest get lateAnswers more.
	// One that claims a higher head gets proofPatience to prove it, and can cost no more than that.
	lateAnswers   = 500 * time.Millisecond
	proofPatience = 3 * time.Second
	// dialIn is the time that machines get to find servers whose roster lists none.
	// A younger network gets one part in youth of its age, so a new one starts at once.
	dialIn = 5 * time.Second
	youth  = 20
)

// A Canvass gathers the machines' word on whether a head is the latest, for signers
// that have all just started and so cannot vouch for each other.
//
// An answer counts once the head is as high as the one that it claims. It is judged by the
// caller's own roster, however old: a machine that this lacks cannot vouch for the head,
// but it can still disprove it, by showing a seal.
type Canvass struct {
	// lowest is the least height that a machine of each depot has claimed, and highest the most of all.
	lowest  map[roster.Depot]uint64
	highest uint64
	// enoughAt is when the last depot that was needed answered.
	enough   bool
	enoughAt time.Duration
}

// Add takes a fresh answer that is known to come from a machine of the roster.
// A machine that holds no head knows nothing.
func (c *Canvass) Add(depot roster.Depot, height uint64) {
	if height == 0 {
		return
	}
	if c.lowest == nil {
		c.lowest = map[roster.Depot]uint64{}
	}
	if !c.Heard(depot) || height < c.lowest[depot] {
		c.lowest[depot] = height
	}
	c.highest = max(c.highest, height)
}

// Changes reports whether an answer could make a difference at a head, and so is worth verifying.
func (c *Canvass) Changes(depot roster.Depot, height, head uint64) bool {
	return !c.Heard(depot) || height <= head && c.lowest[depot] > head || height > head && c.highest <= head
}

// Heard reports whether a depot has answered, with any head.
func (c *Canvass) Heard(depot roster.Depot) bool { return c.lowest[depot] != 0 }

// Vouches reports whether a machine of a depot knew of nothing above a head.
func (c *Canvass) Vouches(depot roster.Depot, head uint64) bool {
	return c.Heard(depot) && c.lowest[depot] <= head
}

// Lacking returns how many more of the roster's depots must vouch for a head. Most of
// them must, up to several, so one depot can neither pass an old head nor stall a third.
func (c *Canvass) Lacking(depots []roster.Depot, head uint64) int {
	lacking := min(len(depots), len(depots)/2+1, severalDepots)
	for _, depot := range depots {
		if c.Vouches(depot, head) {
			lacking--
		}
	}
	return max(lacking, 0)
}

// Done reports whether the machines have had their say. Call it regularly from the time that
// the servers can be found. The wall clock only sets how long an empty roster is doubted.
func (c *Canvass) Done(head *trust.State, depots []roster.Depot, uptime time.Duration, now time.Time) bool {
	if c.Lacking(depots, head.Height()) > 0 {
		c.enough = false
		return false
	}
	if !c.enough {
		c.enough, c.enoughAt = true, uptime
	}
	wait := lateAnswers
	switch {
	case c.highest > head.Height():
		wait = proofPatience
	case len(depots) == 0:
		age := now.Sub(time.UnixMilli(int64(head.Epochs[0].Header.Time))).Abs()
		wait = min(age/youth, dialIn)
	}
	return uptime-c.enoughAt >= wait
}
