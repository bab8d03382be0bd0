package host

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A link has one goroutine that reads, and borrows one to write while it has
// something queued.
type link struct {
	host     *Host
	accepted bool
	source   netip.Addr   // of an accepted link
	heard    atomic.Int64 // uptime at the last frame
	// owed is the unsent answers of all accepted links from the source.
	owed *atomic.Int64
	// owingSince is the uptime since which a stranger has had something to read, or zero.
	owingSince atomic.Int64

	// These belong to callbacks.
	handler       node.Handler // nil when the node must hear nothing
	peer          trust.PublicKey
	local, remote netip.AddrPort

	waiting int // this link's part of intake.waiting, under host.mu
	// favoured and onTrial are set under host.mu, before the link opens. See Favour.
	favoured, onTrial bool

	mu         sync.Mutex
	cancelDial context.CancelFunc
	socket     net.Conn
	stream     *tls.Conn // nil until open
	queue      []wire.Frame
	backlog    int
	queued     debt // for what is in the queue
	unpaid     debt // for that, and for what is being written
	writing    bool
	closing    *time.Timer // set when nothing more may be queued
	cause      error       // set when the link has ended
}

func (l *link) Peer() trust.PublicKey  { return l.peer }
func (l *link) Local() netip.AddrPort  { return l.local }
func (l *link) Remote() netip.AddrPort { return l.remote }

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
func (l *link) open(stream *tls.Conn, peer trust.PublicKey, local, remote netip.AddrPort) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cause != nil {
		return
	}
	l.stream = stream
	l.startWritingLocked()
	l.host.Post(func() { // under l.mu, so that it comes before Closed
		l.peer, l.local, l.remote = peer, local, remote
		if l.accepted {
			l.handler = l.host.acceptor
		}
		if l.handler != nil {
			l.handler.Opened(l)
		}
	})
}

func (l *link) Send(frame wire.Frame) {
	l.mu.Lock()
	limit, answer := l.host.config.Limits.Backlog, l.accepted && l.host.asker == l
	overflow := l.backlog+len(frame) > limit || answer && l.owed.Load() > 2*int64(limit)
	if !overflow && l.cause == nil && l.closing == nil {
		l.borrowLocked(frame, answer)
		l.queue = append(l.queue, frame)
		l.backlog += len(frame)
		l.startWritingLocked()
	}
	l.mu.Unlock()
	if overflow {
		l.abort(ErrBacklog)
	}
	l.host.collectDebts()
}

// Close lets the writer finish and say goodbye. The socket stays open until
// the other end answers, because closing it with unread input would make the
// kernel discard what it has not yet sent.
func (l *link) Close() {
	l.handler = nil
	l.mu.Lock()
	unused := l.stream == nil && len(l.queue) == 0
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
	l.cause, l.queue, l.backlog = cause, nil, 0
	if l.closing != nil {
		l.closing.Stop()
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
	if known {
		h.enqueueLocked(event{link: l, call: func() {
			if handler := l.handler; handler != nil {
				l.handler = nil
				handler.Closed(l, cause)
			}
		}})
	}
}

func (l *link) startWritingLocked() {
	if !l.writing && l.stream != nil && l.cause == nil && (len(l.queue) > 0 || l.closing != nil) {
		l.writing = true
		spawn(l.write)
	}
}

// recordSize is the most that one TLS record holds.
const recordSize = 16 << 10

var records = sync.Pool{New: func() any { return new([recordSize]byte) }}

// write sends the queue until it is empty.
func (l *link) write() {
	for written := (debt{}); ; {
		l.mu.Lock()
		l.repayLocked(written)
		frames, closing := l.queue, l.closing != nil
		written, l.queue, l.queued = l.queued, nil, debt{}
		l.writing = len(frames) > 0 || closing // a closed link never writes again
		l.mu.Unlock()
		if len(frames) == 0 {
			if closing {
				_ = l.stream.CloseWrite() // the grace period covers a failure
			}
			return
		}
		if err := l.writeFrames(frames); err != nil {
			l.writeFailed(err)
			return
		}
	}
}

// writeFrames packs frames into as few records as it can.
func (l *link) writeFrames(frames []wire.Frame) error {
	buffer := records.Get().(*[recordSize]byte)
	defer records.Put(buffer)
	used := 0
	for i, frame := range frames {
		frames[i] = nil
		for len(frame) > 0 {
			if whole := min(len(frame)/recordSize, maxGathered); used == 0 && whole > 1 {
				l.stream.NetConn().(*transport).toGather.Store(int32(whole))
				if err := l.writeRecord(frame[:whole*recordSize]); err != nil {
					return err
				}
				frame = frame[whole*recordSize:]
				continue
			}
			n := copy(buffer[used:], frame)
			frame, used = frame[n:], used+n
			if used == recordSize {
				if err := l.writeRecord(buffer[:]); err != nil {
					return err
				}
				used = 0
			}
		}
	}
	if used == 0 {
		return nil
	}
	return l.writeRecord(buffer[:used])
}

func (l *link) writeRecord(record []byte) error {
	if err := l.stream.SetWriteDeadline(time.Now().Add(l.host.config.Limits.Stall)); err != nil {
		return err
	}
	_, err := l.stream.Write(record)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backlog = max(l.backlog-len(record), 0)
	return err
}

// writeFailed leaves the reader a moment to deliver the other end's last words.
func (l *link) writeFailed(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		l.abort(ErrStalled)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.windDownLocked(err)
}
