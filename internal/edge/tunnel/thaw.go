package tunnel

import "time"

// A process that was frozen finds its peers' packets waiting beside any revocation of those peers. The packets are quicker
// to handle, so they are held back for a moment. A freeze of shortestSleep also makes the agent ask what it has missed.
const shortestFreeze, newsFirst = 500 * time.Millisecond, 250 * time.Millisecond

// A thaw notices that a socket was left unread, by the kernel's stamp on the oldest datagram.
type thaw struct {
	lastRead time.Time
}

// delay follows each read, and returns how long to hold what it gave. A reader that is working through a backlog is not held.
func (t *thaw) delay(arrived, now time.Time) (hold time.Duration) {
	if !arrived.IsZero() && min(now.Sub(arrived), now.Sub(t.lastRead)) >= shortestFreeze {
		hold = newsFirst
	}
	t.lastRead = now.Add(hold)
	return hold
}
