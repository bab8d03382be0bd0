package netem

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"meshlock/internal/edge/sockets"
)

// An Arrival says what the receiver's end of the network did to one datagram or chunk from outside its depot.
type Arrival struct {
	// Entered is when it came off the real socket, and Due when the machine could have read it.
	Entered, Due time.Time
	// Line is its time in the queue and on the depot's downlink, and Repair what lost packets cost it. The rest is delay.
	Line, Repair time.Duration
}

// An origin is the other end of a stream, or a datagram's source as the machine sees it.
type origin struct {
	address netip.AddrPort
	stream  bool
}

// arrivals holds one machine's latest.
type arrivals struct {
	mu      sync.Mutex
	next    int
	origins [8]origin
	latest  [8]Arrival
}

func (a *arrivals) note(from origin, arrival Arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.origins {
		if a.origins[i] == from {
			a.latest[i] = arrival
			return
		}
	}
	a.origins[a.next], a.latest[a.next] = from, arrival
	a.next = (a.next + 1) % len(a.origins)
}

// noter returns what notes the chunks of a stream.
func (a *arrivals) noter(socket net.Conn) func(Arrival) {
	from := origin{sockets.AddrPort(socket.RemoteAddr()), true}
	return func(arrival Arrival) { a.note(from, arrival) }
}

// LastArrival returns the latest chunk of a stream, or the latest datagram that starts with Config.Timed, from an
// address outside the depot. It finds none if several other addresses have been heard since.
func (m *Machine) LastArrival(from netip.AddrPort, stream bool) (_ Arrival, found bool) {
	a := m.network.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.origins {
		if a.origins[i] == (origin{from, stream}) {
			return a.latest[i], true
		}
	}
	return Arrival{}, false
}

// Backlogs returns how long a packet would now wait for a depot's uplink, and for its downlink.
func (s *Site) Backlogs(depot int) (up, down time.Duration) {
	return max(0, s.depots[depot].line.up.backlog()), max(0, s.depots[depot].line.down.backlog())
}
