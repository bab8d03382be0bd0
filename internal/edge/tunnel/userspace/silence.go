package userspace

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// maxTimeouts is how often in a row a sender's timer may run out with nothing heard. The waits double, and add up to about 15 minutes.
// The stack's own limit counts a segment's copies instead. RACK sends one in each round trip, so a brief loss would use that limit up.
const maxTimeouts = 15

// A silence is how long the other end of a connection has not answered. It is counted in timeouts, so a pause of this process adds nothing.
type silence struct {
	limit uint64
	// heard counts the segments that have come, and since is the count of timeouts when the last did.
	heard, since uint64
	over         bool
}

// review has the stack give the connection up at its next timeout, once the limit is reached. A paused reader answers, and so is waited for.
func (s *silence) review(endpoint tcpip.Endpoint) {
	stats := endpoint.Stats().(*tcp.Stats)
	timeouts := stats.SendErrors.Timeouts.Value()
	if heard := stats.SegmentsReceived.Value(); heard != s.heard {
		s.heard, s.since = heard, timeouts
	}
	if over := timeouts-s.since >= s.limit; over != s.over {
		var patience tcpip.TCPUserTimeoutOption // zero is no limit
		if s.over = over; over {
			patience = tcpip.TCPUserTimeoutOption(time.Nanosecond)
		}
		_ = endpoint.SetSockOpt(&patience) // it fails only for an endpoint that is not TCP's
	}
}
