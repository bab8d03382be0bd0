package tunnel

import "time"

// Every peer's datagrams wait behind what the socket holds. On a thin line that must be little, or
// one upload would make the other peers look silent.
const (
	// A send waits for half of the buffer to leave. longestWait is how long that should take.
	longestWait   = 200 * time.Millisecond
	minSendBuffer = 8 << 10
)

// A pace fits the send buffer to the line.
type pace struct {
	buffer int
	// longest is the longest wait since calmSince.
	longest   time.Duration
	calmSince time.Time
}

// sent follows each send, and reports whether the buffer has changed.
func (p *pace) sent(waited time.Duration, now time.Time) bool {
	was := p.buffer
	switch p.longest = max(p.longest, waited); {
	case waited > longestWait:
		p.buffer = max(minSendBuffer, int(time.Duration(p.buffer)*longestWait/waited))
	case now.Sub(p.calmSince) < time.Second:
		return false
	case p.longest < longestWait/3:
		p.buffer = min(2*p.buffer, sendBuffer)
	}
	p.longest, p.calmSince = 0, now
	return p.buffer != was
}
