package host

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A link has one goroutine that reads, and borrows one to write what a callback
// cannot write without waiting.
type link struct {
	host     *Host
	accepted bool
	patient  bool         // it was dialled during Patiently
	source   netip.Addr   // of an accepted link
	heard    atomic.Int64 // uptime at the last frame
	// stirred is the uptime at the last bytes, or else at the dial. arriving is set while they are part of a frame.
	stirred  atomic.Int64
	arriving atomic.Bool
	// unread is set while the reader runs the loop, and so cannot tell whether bytes arrive.
	unread atomic.Bool
	// trusted says that its denials go first. Its first messages, which say what it is for, have been handled, and it is no stranger's.
	trusted atomic.Bool
	// owed is the unsent answers of all accepted links from the source.
	owed *atomic.Int64
	// owingSince is the uptime since which a stranger has had something to read, or zero.
	owingSince atomic.Int64

	// These belong to callbacks.
	handler       node.Handler // nil when the node must hear nothing
	peer          trust.PublicKey
	local, remote netip.AddrPort
	roundTrip     time.Duration
	// Until newUntil, or while any are there, its left-over events wait in early. See waitingRooms.
	newUntil time.Duration
	early    []event
	// held says that the running callback is the writer. See holdLocked.
	held bool

	// waiting is this link's part of intake.waiting, and handled is signalled when that falls. They are under host.mu.
	waiting int
	handled sync.Cond
	// listed says that the link is in its host's table, and is under host.mu too.
	listed bool
	// favoured and onTrial are set under host.mu, before the link opens. See Favour.
	favoured, onTrial bool

	mu         sync.Mutex
	cancelDial context.CancelFunc
	socket     net.Conn
	stream     *tls.Conn // nil until open
	out        outbox
	backlog    int
	unpaid     debt // for what is queued or being written
	writing    bool
	inLine     bool        // for the Host's writers
	stall      *time.Timer // set while the window holds frames back
	closing    *time.Timer // set when nothing more may be queued
	cause      error       // set when the link has ended
}

func (l *link) Peer() trust.PublicKey  { return l.peer }
func (l *link) Local() netip.AddrPort  { return l.local }
func (l *link) Remote() netip.AddrPort { return l.remote }

func (l *link) RoundTrip() time.Duration { return l.roundTrip }
func (l *link) Arriving() bool           { return l.arriving.Load() }
func (l *link) stir()                    { l.stirred.Store(int64(l.host.Uptime())) }

func (l *link) Silence() time.Duration {
	if l.unread.Load() {
		return 0
	}
	return l.host.Uptime() - time.Duration(l.stirred.Load())
}

// stranger reports whether a link is neither dialled nor a favourite's.
func (l *link) stranger() bool { return l.accepted && !l.favoured }

func (l *link) Handle(h node.Handler) {
	if l.handler != nil {
		l.handler = h
	}
}

func (l *link) Backlog() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.backlog
}

// open tells the node of a finished handshake, and sends what it has queued.
func (l *link) open(stream *tls.Conn, peer trust.PublicKey, local, remote netip.AddrPort, roundTrip time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cause != nil {
		return
	}
	l.stream = stream
	l.startWritingLocked()
	h := l.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.stranger() {
		h.lobby.ahead++
	}
	h.enqueueLocked(event{call: func() { // under l.mu, so that it comes before Closed
		l.peer, l.local, l.remote, l.roundTrip = peer, local, remote, roundTrip
		if l.accepted {
			l.handler = h.acceptor
		}
		if l.stranger() {
			l.newUntil = h.Uptime() + newFor
		}
		if l.handler != nil {
			l.handler.Opened(l)
		}
	}})
}

func (l *link) Send(frame wire.Frame)      { l.send(frame, false) }
func (l *link) SendFirst(frame wire.Frame) { l.send(frame, len(frame) <= node.MaxUrgent) }

func (l *link) send(frame wire.Frame, urgent bool) {
	l.mu.Lock()
	limit, answer := l.host.config.Limits.Backlog, l.accepted && l.host.asker == l
	overflow := l.backlog+len(frame) > limit || answer && l.owed.Load() > 2*int64(limit)
	if !overflow && l.cause == nil && l.closing == nil {
		queue := &l.out.ordinary
		if urgent && l.stream != nil && l.backlog+len(frame) > l.out.room() {
			queue = &l.out.urgent
		}
		*queue = append(*queue, parcel{frame, l.borrowLocked(frame, answer)})
		l.backlog += len(frame)
		l.holdLocked()
		l.startWritingLocked()
	}
	l.mu.Unlock()
	if overflow {
		l.abort(ErrBacklog)
	} else if urgent {
		l.writeHeld()
	}
	l.host.collectDebts()
}

// Close lets the writer finish and say goodbye. The socket stays open until
// the other end answers, because closing it with unread input would make the
// kernel discard what it has not yet sent.
func (l *link) Close() {
	l.handler = nil
	l.mu.Lock()
	unused := l.stream == nil && l.backlog == 0
	if !unused {
		l.windDownLocked(net.ErrClosed)
		l.startWritingLocked()
	}
	l.mu.Unlock()
	if unused {
		l.abort(net.ErrClosed)
	}
}

// windDownLocked refuses more frames, and ends the link unless it soon ends
// by itself.
func (l *link) windDownLocked(cause error) {
	if l.closing == nil && l.cause == nil {
		l.closing = time.AfterFunc(closeGrace, func() { l.abort(cause) })
	}
}

// abort ends the link at once. Only the first cause is reported.
func (l *link) abort(cause error) {
	l.mu.Lock()
	if l.cause != nil {
		l.mu.Unlock()
		return
	}
	l.repayLocked(l.unpaid)
	l.cause, l.out, l.backlog = cause, outbox{}, 0
	for _, timer := range []*time.Timer{l.closing, l.stall} {
		if timer != nil {
			timer.Stop()
		}
	}
	socket, cancelDial, known := l.socket, l.cancelDial, l.stream != nil || !l.accepted
	l.mu.Unlock()

	if cancelDial != nil {
		cancelDial()
	}
	if socket != nil {
		socket.Close()
	}
	h := l.host
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links.remove(l)
	l.handled.Signal()
	if known {
		h.enqueueLocked(event{link: l, call: func() {
			if handler := l.handler; handler != nil {
				l.handler = nil
				handler.Closed(l, cause)
			}
		}})
	}
}
