package sim

import (
	"time"

	"meshlock/internal/protocol/wire"
)

// handshakeFlights are the bytes that TCP and TLS send out and back in turn to open a link, before the dialler's lastFlight.
var handshakeFlights = [...]int{0, 0, 250, 650}

const (
	lastFlight = 400
	// A link has one piece on an uplink at a time, which stands for the window of a real one.
	piece = 16 << 10
	// A frame is seen to arrive packet by packet, and each packet has the headers of IP, TCP and TLS.
	packetBytes, packetHeaders = 1400, 75
)

// An Uplink is a site's line to all outside it. Packets queue on it in the order
// in which they were sent, whatever their link.
type Uplink struct {
	BytesPerSecond int
	// Queue, unless it is 0, is the longest wait. A packet that finds a longer one is lost.
	Queue time.Duration
	// Out and In count the bytes that have been put on it.
	Out, In int
	// out and in are when each direction will be free.
	out, in time.Duration
}

// cross books the uplinks between two nodes, and returns when size bytes will have passed.
func (w *World) cross(from, to *Node, size int) time.Duration {
	passed := w.now
	size += packetHeaders
	book := func(u *Uplink, free *time.Duration) {
		*free = max(*free, w.now) + time.Duration(size)*time.Second/time.Duration(u.BytesPerSecond)
		passed = max(passed, *free)
	}
	if u := from.Uplink; u != nil && u != to.Uplink {
		u.Out += size
		book(u, &u.out)
	}
	if u := to.Uplink; u != nil && u != from.Uplink {
		u.In += size
		book(u, &u.in)
	}
	return passed
}

// overflows reports whether a packet between two nodes would be lost at a full queue.
func (w *World) overflows(from, to *Node) bool {
	out, in := from.Uplink, to.Uplink
	return out != in && (out != nil && out.Queue > 0 && out.out-w.now > out.Queue || in != nil && in.Queue > 0 && in.in-w.now > in.Queue)
}

// Carry puts a datagram of other traffic on the uplinks between two nodes.
func (w *World) Carry(from, to *Node, size int) {
	if !w.overflows(from, to) {
		w.cross(from, to, size)
	}
}

// A packet is a segment that has yet to get onto an uplink.
type packet struct {
	segment
	size int
}

// backOff returns the wait after a loss. As in TCP, it doubles until a packet gets through.
func (l *link) backOff() time.Duration {
	l.resendAfter = max(2*l.resendAfter, retransmission+2*l.world.latency())
	return l.resendAfter
}

// lose holds a packet back, and all that follow it, until it is sent again.
func (l *link) lose(p packet) (again time.Duration) {
	if l.lost = append(l.lost, p); len(l.lost) == 1 {
		l.world.After(l.backOff(), func() {
			lost := l.lost
			l.lost = nil
			for _, p := range lost {
				l.transmit(p.segment, p.size)
			}
		})
	}
	return l.world.now + l.resendAfter
}

// fly sends the next flight of a handshake across the uplinks. Its travel is part of the dial already.
func (l *link) fly(answerer *Node, landed func()) {
	w, from, to, back := l.world, l.process.node, answerer, l.flights%2 == 1
	if back {
		from, to = to, from
	}
	if w.overflows(from, to) {
		w.After(l.backOff(), landed) // which sends it again
		return
	}
	l.resendAfter = 0
	w.After(w.cross(from, to, handshakeFlights[l.flights])-w.now, func() {
		if l.flights++; back {
			l.stirred = w.now
		}
		landed()
	})
}

func (l *link) crosses() bool {
	return l.other != nil && l.process.node.Uplink != l.other.process.node.Uplink
}

// overtake sends an urgent frame, ahead of those that wait for an uplink.
func (l *link) overtake(frame wire.Frame) {
	size := len(frame)
	for ; size > packetBytes && l.crosses(); size -= packetBytes {
		l.transmit(segment{part: true}, packetBytes)
	}
	l.transmit(segment{frame: frame, urgent: len(l.waiting) > 0}, size)
}

// queue sends an ordinary frame, behind those that wait for an uplink. No more than a piece goes with a handshake.
func (l *link) queue(frame wire.Frame) {
	if len(l.waiting) == 0 && !l.crosses() && (l.other != nil || l.unread <= piece) {
		l.transmit(segment{frame: frame}, len(frame))
	} else if l.waiting = append(l.waiting, frame); len(l.waiting) == 1 && l.other != nil {
		l.sendPiece()
	}
}

// early is how many bytes go with the last flight of the handshake.
func (l *link) early() (size int) {
	for _, s := range l.outbox {
		size += len(s.frame)
	}
	return size
}

// sendPiece puts the next piece of the waiting frames on the uplinks, and the one after when that has passed.
func (l *link) sendPiece() {
	var passed time.Duration
	for room := piece; len(l.waiting) > 0 && room > 0; {
		frame := l.waiting[0]
		size := min(len(frame)-l.crossed, packetBytes)
		l.crossed, room = l.crossed+size, room-size
		if passed = l.transmit(segment{frame: frame, part: l.crossed < len(frame)}, size); l.crossed == len(frame) {
			l.waiting, l.crossed = l.waiting[1:], 0
		}
	}
	if len(l.waiting) > 0 {
		l.world.After(passed-l.world.now, l.sendPiece)
	}
}
