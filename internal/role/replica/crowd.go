package replica

import (
	"math"
	"time"
)

const (
	// crowdMemory is how long a newcomer counts toward the crowd, on average.
	crowdMemory = 10 * time.Second
	// The crowd also loses one request in each crowdDrain, as the thinnest uplink would. So a steady flow that fits there is no crowd.
	crowdDrain = 450 * time.Millisecond
)

// A crowd counts the requests of recent newcomers. They cannot know of each other, and pace themselves by it.
type crowd struct {
	size float64
	at   time.Duration
}

func (c *crowd) add(now time.Duration) uint32 {
	passed := float64(now - c.at)
	c.size, c.at = 1+max(0, c.size*math.Exp(-passed/float64(crowdMemory))-passed/float64(crowdDrain)), now
	return uint32(c.size)
}
