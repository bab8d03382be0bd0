package host

import (
	"errors"
	"os"
	"sync"
	"time"
)

// startWritingLocked borrows a writer if there is work for one, and times a wait for the window.
func (l *link) startWritingLocked() {
	switch {
	case l.writing || l.stream == nil || l.cause != nil:
	case l.out.ready() || l.closing != nil:
		l.writing = true
		spawn(l.write)
	case len(l.out.ordinary) > 0 && l.stall == nil:
		l.stall = time.AfterFunc(l.host.config.Limits.Stall, func() { l.abort(ErrStalled) })
	}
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

// write sends what the outbox lets out, until that is nothing.
func (l *link) write() {
	var parts [][]byte
	var size int
	for settled := (debt{}); ; {
		l.mu.Lock()
		l.repayLocked(settled)
		l.backlog = max(l.backlog-size, 0)
		closing := l.closing != nil
		if !l.out.ready() && (!closing || len(l.out.ordinary) == 0) {
			l.writing = closing // a closed link never writes again
			l.startWritingLocked()
			l.mu.Unlock()
			if closing {
				_ = l.stream.CloseWrite() // the grace period covers a failure
			}
			return
		}
		parts, size, settled = l.out.next(l.host.Uptime(), closing)
		l.mu.Unlock()
		if err := l.writeParts(parts); err != nil {
			l.writeFailed(err)
			return
		}
	}
}

// writeParts packs parts into as few records, and those into as few writes, as it can.
func (l *link) writeParts(parts [][]byte) error {
	buffer := records.Get().(*[recordSize]byte)
	defer records.Put(buffer)
	used, left := 0, 0
	for _, part := range parts {
		left += len(part)
	}
	for _, part := range parts {
		for len(part) > 0 {
			n := copy(buffer[used:], part)
			if part, used = part[n:], used+n; used < min(left, recordSize) {
				continue
			}
			if left > recordSize {
				l.stream.NetConn().(*transport).toGather.CompareAndSwap(0, int32(min(1+(left-1)/recordSize, maxGathered)))
			}
			if err := l.stream.SetWriteDeadline(time.Now().Add(l.host.config.Limits.Stall)); err != nil {
				return err
			}
			if _, err := l.stream.Write(buffer[:used]); err != nil {
				return err
			}
			used, left = 0, left-used
		}
	}
	return nil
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
