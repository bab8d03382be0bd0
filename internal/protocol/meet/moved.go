package meet

import (
	"maps"
	"slices"
)

// Moved forgets what the machine knew of its way out, and begins its Calls again without waiting for their timers.
func (m *Meetings) Moved() {
	m.udp, m.resentUntil = udpRecord{}, 0
	clear(m.routed)
	for _, slot := range slices.Sorted(maps.Keys(m.links)) {
		m.links[slot].close()
	}
	m.forCalls(func(c *Call) {
		if c.state != confirming {
			c.begin()
		}
	})
}
