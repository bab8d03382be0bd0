package sim

import "time"

// handshakeBytes is what TCP and TLS send each way to open a link.
const handshakeBytes = 2500

// An Uplink is a site's line to all outside it. Frames queue on it in the order
// in which they were sent, whatever their link.
type Uplink struct {
	BytesPerSecond int
	// out and in are when each direction will be free.
	out, in time.Duration
}

// cross books the uplinks between two nodes, and returns when size bytes will have passed.
func (w *World) cross(from, to *Node, size int) time.Duration {
	passed := w.now
	book := func(u *Uplink, free *time.Duration) {
		*free = max(*free, w.now) + time.Duration(size)*time.Second/time.Duration(u.BytesPerSecond)
		passed = max(passed, *free)
	}
	if u := from.Uplink; u != nil && u != to.Uplink {
		book(u, &u.out)
	}
	if u := to.Uplink; u != nil && u != from.Uplink {
		book(u, &u.in)
	}
	return passed
}
