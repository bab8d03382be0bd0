package sim

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// socketBuffer is how much the network holds before a backlog shows.
	socketBuffer = 64 << 10
	maxBacklog   = 4 * wire.MaxBody
)

// A link is one end of a connection.
type link struct {
	world   *World
	process *process
	handler node.Handler
	other   *link // nil until the handshake
	peer    trust.PublicKey

	outbox   []segment
	unread   int           // bytes sent that the other program has not read
	lastDue  time.Duration // when the newest segment arrives
	stalls   int           // counts the starts and ends of stalls: odd during one
	stirred  time.Duration // when bytes last arrived, or else the dial
	arriving bool          // they were part of a frame
	// waiting holds the frames that have yet to get onto an uplink, but for the first's crossed bytes.
	waiting []wire.Frame
	crossed int
	// lost holds what a full queue has stopped, for resendAfter.
	lost        []packet
	resendAfter time.Duration
	// madeAt is when it was dialled or accepted, and roundTrip half of what the dial took.
	madeAt, roundTrip time.Duration
	// flights counts those of its handshake that have crossed an uplink.
	flights int
	// trusted is set once a dialled link has brought a frame. Its denials then go first.
	dialled, trusted bool
	opening          bool // in the instant of its handshake's end, when a frame would pass the other end's Opened
	closed           bool // sends nothing more
	silenced         bool // the handler hears nothing more
}

// A segment is a frame on its way, or a part of one that is not its last. A nil frame ends the stream.
type segment struct {
	frame wire.Frame
	part  bool
	// urgent marks one that has passed others.
	urgent bool
	due    time.Duration
}

func newLink(p *process, h node.Handler) *link {
	l := &link{world: p.world, process: p, handler: h, madeAt: p.world.now, stirred: p.world.now, closed: !p.alive()}
	p.links = append(p.links, l)
	return l
}

func (l *link) Backlog() int          { return max(l.unread-socketBuffer, 0) }
func (l *link) Handle(h node.Handler) { l.handler = h }
func (l *link) Peer() trust.PublicKey { return l.peer }
func (l *link) Local() netip.AddrPort { return l.process.node.address }

func (l *link) Arriving() bool         { return l.arriving }
func (l *link) Silence() time.Duration { return l.world.now - l.stirred }

func (l *link) RoundTrip() time.Duration { return l.roundTrip }

func (l *link) Remote() netip.AddrPort {
	if l.other == nil {
		return netip.AddrPort{}
	}
	return l.other.process.node.seenBy(l.process.node.nat)
}

func (l *link) open(other *link) {
	l.other, l.peer, l.stirred = other, other.process.node.Key, l.world.now
	l.roundTrip = (l.world.now - min(l.madeAt, other.madeAt)) / 2
	l.process.Post(func() {
		l.process.charge(l.process.node.Costs.Handshake)
		if !l.silenced {
			l.handler.Opened(l)
		}
	})
	l.opening = true
	l.world.After(0, func() { l.opening = false })
	l.world.After(l.world.latency()+l.process.node.distanceTo(other.process.node), l.pump)
}

func (l *link) Send(frame wire.Frame) { l.send(frame, l.queue) }

func (l *link) SendFirst(frame wire.Frame) {
	if len(frame) > node.MaxUrgent {
		l.Send(frame)
	} else {
		l.send(frame, l.overtake)
	}
}

func (l *link) send(frame wire.Frame, by func(wire.Frame)) {
	switch {
	case l.closed:
	case l.Backlog() > maxBacklog:
		l.abort(ErrBacklog)
	case l.world.chance(l.world.Network.Reset):
		l.abort(ErrReset)
	default:
		l.process.charge(l.process.node.Costs.Send)
		l.unread += len(frame)
		by(frame)
	}
}

// transmit returns when the segment's bytes will have passed the uplinks.
func (l *link) transmit(s segment, size int) (passed time.Duration) {
	w := l.world
	if l.other != nil && (len(l.lost) > 0 || w.overflows(l.process.node, l.other.process.node)) {
		return l.lose(packet{s, size})
	}
	l.resendAfter = 0
	far := l.process.node.Distance
	if passed = w.now; l.other != nil {
		passed, far = w.cross(l.process.node, l.other.process.node, size), l.process.node.distanceTo(l.other.process.node)
	}
	due := passed + w.latency() + far + l.process.lead()
	if w.chance(w.Network.Loss) {
		due += retransmission
	}
	l.lastDue = max(l.lastDue, due)
	s.due = l.lastDue
	l.outbox = append(l.outbox, s)
	w.After(l.lastDue-w.now, l.pump)
	return passed
}

func (l *link) Close() {
	l.silenced = true
	l.shut()
}

// shut ends the stream after what has been sent.
func (l *link) shut() {
	if !l.closed {
		l.forget()
		l.queue(nil)
	}
}

func (l *link) forget() {
	l.closed = true
	if i := slices.Index(l.process.links, l); i >= 0 {
		l.process.links = slices.Delete(l.process.links, i, i+1)
	}
}

// abort drops what is in flight and tells both handlers.
func (l *link) abort(cause error) {
	if l.closed {
		return
	}
	l.outbox, l.waiting, l.lost, l.crossed = nil, nil, nil, 0
	l.shut()
	l.process.Post(func() { l.tellClosed(cause) })
}

// vanish ends the link and leaves the other end to time out.
func (l *link) vanish() {
	l.forget()
	if other := l.other; other != nil {
		l.world.After(silenceTimeout, func() { other.abort(ErrTimeout) })
	}
}

func (l *link) tellClosed(cause error) {
	if !l.silenced {
		l.Close()
		l.handler.Closed(l, cause)
	}
}

// pump hands the other end the segments that are due.
func (l *link) pump() {
	for l.other != nil && !l.opening && l.stalls%2 == 0 && len(l.outbox) > 0 && l.outbox[0].due <= l.world.now {
		receiver := l.other.process
		if !l.world.Reaches(l.process.node, receiver.node) {
			l.stall()
			return
		}
		s := l.outbox[0]
		l.outbox = l.outbox[1:]
		if !receiver.alive() && receiver.node.Up() {
			l.abort(ErrReset) // the host has restarted, and knows no such link
		}
		if l.other.stirred, l.other.arriving = l.world.now, s.part || s.urgent; !s.part {
			r := ordinary
			if l.other.trusted && len(s.frame) > 0 && len(s.frame) <= node.MaxUrgent && wire.Kind(s.frame[0]).Denies() {
				r = first
			}
			receiver.callAs(r, func() { l.other.receive(s.frame) })
		}
	}
}

func (l *link) stall() {
	l.stalls++
	stalls := l.stalls
	l.world.stalled = append(l.world.stalled, l)
	l.world.After(silenceTimeout, func() {
		if l.stalls == stalls {
			l.abort(ErrTimeout)
			l.other.abort(ErrTimeout)
		}
	})
}

func (l *link) unstall() {
	l.stalls++
	l.pump()
}

// receive decodes a frame as a real link would, limits included.
func (l *link) receive(frame wire.Frame) {
	l.other.unread -= len(frame)
	l.trusted = l.dialled
	if frame == nil {
		l.tellClosed(io.EOF)
	}
	w := l.world
	w.Meter(l.other.process.node, l.process.node, Frame, len(frame))
	for r := bytes.NewReader(frame); r.Len() > 0 && !l.silenced && l.process.alive(); {
		w.record(l.process.node, frame)
		message, err := wire.Read(r)
		switch {
		case errors.Is(err, wire.ErrUnknownKind):
		case err != nil:
			l.process.log.Error("bad frame", "from", l.other.process.node.Name, "error", err)
			l.tellClosed(err)
		case l.passes(message):
			l.handler.Received(l, message)
		}
	}
}
