package host

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"
)

// startWritingLocked borrows a writer if there is work for one, and times a wait for the window.
func (l *link) startWritingLocked() {
	switch {
	case l.writing || l.stream == nil || l.cause != nil:
	case l.closing != nil || l.out.ready() && l.backlog > recordSize:
		l.writing = true
		spawn(l.write)
	case l.out.ready():
		if !l.inLine {
			l.inLine = true
			l.host.writers.add(l)
		}
	case len(l.out.ordinary) > 0 && l.stall == nil:
		l.stall = time.AfterFunc(l.host.config.Limits.Stall, func() { l.abort(ErrStalled) })
	}
}

// writers send small frames for all of a Host's links, and never wait for a socket. So a frame for thousands
// of links starts a few goroutines, and the frames that a link is given while it stands in line share a packet.
type writers struct {
	mu      sync.Mutex
	line    []*link
	working int
}

func (w *writers) add(l *link) {
	const linksEach = 16
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.line = append(w.line, l); w.working == 0 || len(w.line) > w.working*linksEach && w.working < processors {
		w.working++
		spawn(w.work)
	}
}

var processors = runtime.GOMAXPROCS(0)

func (w *writers) work() {
	for l := w.next(); l != nil; l = w.next() {
		l.mu.Lock()
		if l.inLine = false; !l.writing {
			l.writing = true
			l.writeAtOnceLocked()
		}
		l.mu.Unlock()
	}
}

// next returns nil if its caller must end.
func (w *writers) next() (l *link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.line) == 0 {
		w.line, w.working = nil, w.working-1
		return nil
	}
	l, w.line[0], w.line = w.line[0], nil, w.line[1:]
	return l
}

// reportTaken tells the other end that pieces have been read.
func (l *link) reportTaken(pieces int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out.taken += pieces
	l.startWritingLocked()
}

// noteDelivered takes such a report.
func (l *link) noteDelivered(pieces int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stall != nil {
		l.stall.Stop()
		l.stall = nil
	}
	err := l.out.delivered(pieces, l.host.Uptime())
	l.startWritingLocked()
	return err
}

// recordSize is the most that one TLS record holds.
const recordSize = 16 << 10

var records = sync.Pool{New: func() any { return new([recordSize]byte) }}

// maxHeld is how many links' frames one callback writes itself. More are worth other processors.
const maxHeld = 128

// holdLocked makes the running callback the link's writer, if the link has none and little is queued.
// The frames then leave together when the callback returns, with no hand-over to another goroutine.
func (l *link) holdLocked() {
	h := l.host
	if h.quick() && !l.writing && l.stream != nil && l.backlog <= recordSize && len(h.held) < maxHeld {
		l.writing, l.held, h.held = true, true, append(h.held, l)
	}
}

// writeHeld follows each callback.
func (h *Host) writeHeld() {
	for _, l := range h.held {
		l.writeHeld()
	}
	clear(h.held)
	h.held = h.held[:0]
}

func (l *link) writeHeld() {
	if !l.held {
		return
	}
	l.held = false
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writeAtOnceLocked()
}

// writeAtOnceLocked is for the link's writer. It borrows another for all that the socket does not take at once.
func (l *link) writeAtOnceLocked() {
	if l.backlog <= recordSize && l.out.ready() {
		parts, size, settled := l.out.next(l.host.Uptime(), false)
		if _, err := l.seal(parts); err != nil {
			l.windDownLocked(err)
			return
		}
		if !l.transport().tryFlush() {
			spawn(func() { l.writeFrom(nil, size, settled) })
			return
		}
		l.repayLocked(settled)
		l.backlog -= size
	}
	l.writing = false
	l.startWritingLocked()
}

func (l *link) transport() *transport { return l.stream.NetConn().(*transport) }

func (l *link) write() { l.writeFrom(nil, 0, debt{}) }

// writeFrom finishes what has been taken from the outbox, and then sends what that lets out, until it is nothing.
func (l *link) writeFrom(parts [][]byte, size int, settled debt) {
	for {
		if err := l.writeParts(parts); err != nil {
			l.writeFailed(err)
			return
		}
		l.mu.Lock()
		l.repayLocked(settled)
		l.backlog = max(l.backlog-size, 0)
		closing := l.closing != nil
		if !l.out.ready() && (!closing || len(l.out.ordinary) == 0) {
			l.writing = closing // a closed link never writes again
			l.startWritingLocked()
			l.mu.Unlock()
			if closing && l.stream.CloseWrite() == nil {
				l.transport().gather()
				_ = l.transport().flush() // the grace period covers a failure
			}
			return
		}
		parts, size, settled = l.out.next(l.host.Uptime(), closing)
		l.mu.Unlock()
	}
}

// writeParts sends the records that are left over, and then some parts, in as few writes as it can.
func (l *link) writeParts(parts [][]byte) (err error) {
	for {
		if err := l.transport().flush(); err != nil || len(parts) == 0 {
			return err
		}
		if parts, err = l.seal(parts); err != nil {
			return err
		}
	}
}

// seal packs parts into the records of one write, and returns the rest.
func (l *link) seal(parts [][]byte) (rest [][]byte, err error) {
	buffer := records.Get().(*[recordSize]byte)
	defer records.Put(buffer)
	l.transport().sealing.Store(true)
	defer l.transport().gather()
	for count := 0; count < maxGathered && len(parts) > 0 && err == nil; count++ {
		used := 0
		for len(parts) > 0 && used < recordSize {
			n := copy(buffer[used:], parts[0])
			parts[0], used = parts[0][n:], used+n
			if len(parts[0]) == 0 {
				parts = parts[1:]
			}
		}
		_, err = l.stream.Write(buffer[:used])
	}
	return parts, err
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
