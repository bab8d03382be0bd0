package replica

import (
	"math"
	"time"
)

// crowdMemory is how long a newcomer counts toward the crowd, on average.
const crowdMemory = 10 * time.Second

// A crowd counts the requests of recent newcomers. They cannot know of each other, and pace themselves by it.
type crowd struct {
	size float64
	at   time.Duration
}

func (c *crowd) add(now time.Duration) uint32 {
	c.size, c.at = 1+c.size*math.Exp(-float64(now-c.at)/float64(crowdMemory)), now
	return uint32(c.size)
}
