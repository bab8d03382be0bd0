package host

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A reader turns a link's stream into messages. It has no buffer but that of
// TLS, and hands its messages over together when that buffer runs out.
type reader struct {
	link   *link
	socket net.Conn
	stream byteReader
	// inChunk is the ordinary bytes before the next chunk, and unreported those read since the last whole piece.
	inChunk, unreported int

	// denials and batch have yet to be handed over.
	denials, batch event
	unpaced        int // the cost of small frames since the last was charged to the pace

	urgent   int       // the size of an urgent frame that is being read
	spoke    bool      // a frame has arrived
	waits    int       // socket reads since the last frame ended
	consumed int       // bytes of the current frame so far
	expected int       // bytes of it that have memory set aside
	began    time.Time // when it first kept us waiting
	timed    bool      // the socket has a read deadline
	one      [1]byte
}

func (r *reader) run() {
	for {
		message, err := wire.Read(r)
		if err == nil {
			r.take(message, r.consumed)
		} else if !errors.Is(err, wire.ErrUnknownKind) {
			r.stop(err)
			return
		}
		size := r.consumed
		r.spoke, r.waits, r.consumed, r.expected, r.began = true, 0, 0, 0, time.Time{}
		if err := r.paceSmall(size); err != nil {
			r.stop(err)
			return
		}
	}
}

func (r *reader) take(message wire.Message, size int) {
	e := &r.batch
	if message.Kind().Denies() && size <= node.MaxUrgent && r.link.trusted.Load() {
		e = &r.denials
	}
	e.messages, e.cost = append(e.messages, message), e.cost+size+frameOverhead
}

func (r *reader) stop(cause error) {
	h := r.link.host
	h.mu.Lock()
	r.handOverLocked()
	h.intake.setPartial(r.link, 0, 0)
	h.mu.Unlock()
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		cause = ErrStalled
	}
	r.link.abort(cause)
}

func (r *reader) Read(p []byte) (int, error) {
	r.expected = r.consumed + len(p)
	n, err := r.readOrdinary(p)
	r.consumed += n
	return n, err
}

func (r *reader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r, r.one[:])
	return r.one[0], err
}

func (r *reader) handOverLocked() {
	r.queueLocked(&r.link.host.first, &r.denials)
	r.queueLocked(nil, &r.batch)
}

func (r *reader) queueLocked(lane *fifo, e *event) {
	if e.cost == 0 {
		return
	}
	l, h := r.link, r.link.host
	e.link, e.at = l, h.Uptime()
	l.heard.Store(int64(e.at))
	h.intake.charge(l, e.cost)
	h.addLocked(lane, *e)
	*e = event{}
}

// beforeWaiting runs before each read of the socket. It hands over what has
// been read, holds the link back while the node is behind, and sets the time
// by which a frame that has begun must go on.
func (r *reader) beforeWaiting() {
	l, h := r.link, r.link.host
	limits := &h.config.Limits
	partial := r.urgent
	if r.consumed > 0 {
		partial += r.expected
	}
	l.arriving.Store(r.consumed > 0 || r.waits > 0)
	h.mu.Lock()
	cost := r.denials.cost + r.batch.cost
	borrowed := cost > 0 && cost <= recordSize && partial == 0 && h.borrowLoopLocked()
	r.handOverLocked()
	if borrowed {
		h.intake.setPartial(l, 0, 0)
		l.unread.Store(true)
		h.runBorrowedLocked()
		l.stir()
		l.unread.Store(false)
	}
	h.intake.setPartial(l, partial, h.Uptime())
	victim := h.intake.overdrawn(limits.Intake)
	h.mu.Unlock()
	if victim != nil {
		victim.abort(ErrCrowded)
	}
	if r.awaitRoom() || r.began.IsZero() {
		r.began = time.Now()
	}

	switch {
	case r.consumed > 0 || r.waits > 0 || l.accepted && !r.spoke:
		r.timed = true
		_ = r.socket.SetReadDeadline(r.began.Add(limits.Stall + time.Duration(r.consumed)*slowestByte))
	case r.timed:
		r.timed = false
		_ = r.socket.SetReadDeadline(time.Time{}) // a broken socket fails its next read
	}
	if !r.timed {
		r.began = time.Time{} // idle time is not part of the next frame
	}
	r.waits++
}

// awaitRoom reports whether it had to wait. However busy the node is, a link
// with nothing waiting may read a small frame, so a flood starves nobody.
func (r *reader) awaitRoom() (waited bool) {
	l, h := r.link, r.link.host
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.err == nil && h.links.has(l) { // one that was closed must let go of its frame
		own, limit := h.intake.bySource[l.source], h.config.Limits.Intake
		shared := 0
		if l.stranger() { // they cannot make the others wait
			shared = h.intake.shared
		}
		// Large frames take several times their size once they are decoded.
		full := max(shared, own) > limit || r.expected > recordSize && (own > limit/4 || shared > limit/2)
		if l.waiting <= linkIntake && (!full || l.waiting == 0 && r.expected <= recordSize) {
			break
		}
		if waited = true; l.waiting == 0 {
			h.intake.room.Wait()
		} else { // it is woken alone
			l.handled.L = &h.mu
			l.handled.Wait()
		}
	}
	return waited
}

// intake accounts for the memory of a Host's incoming frames.
type intake struct {
	room     sync.Cond // signalled when waiting falls, for the large frames of links that have no other waiting
	waiting  int       // bytes in frames that wait for the node
	shared   int       // the same, but no more than its share from each address
	bySource map[netip.Addr]int
	halfRead int // the sum of partials
	partials map[*link]partialFrame
}

type partialFrame struct {
	size  int
	since time.Duration
}

func (in *intake) release(handled []event) {
	freed := false
	for i := range handled {
		if e := &handled[i]; e.cost > 0 {
			in.charge(e.link, -e.cost)
			e.link.handled.Signal()
			e.link.trusted.Store(!e.link.stranger())
			freed = true
		}
	}
	if freed {
		in.room.Broadcast()
	}
}

// share is the most that one address counts against the others, so that it cannot make them wait.
func (l *link) share() int { return l.host.config.Limits.Intake / 2 }

func (in *intake) charge(l *link, cost int) {
	if in.bySource == nil {
		in.bySource = map[netip.Addr]int{}
	}
	before := in.bySource[l.source]
	l.waiting += cost
	in.waiting += cost
	in.shared += min(before+cost, l.share()) - min(before, l.share())
	if in.bySource[l.source] = before + cost; before+cost == 0 {
		delete(in.bySource, l.source)
	}
}

// setPartial records the memory that a link's unfinished frame holds.
func (in *intake) setPartial(l *link, size int, now time.Duration) {
	frame, known := in.partials[l]
	in.halfRead += size - frame.size
	if size == 0 {
		delete(in.partials, l)
		return
	}
	if in.partials == nil {
		in.partials = map[*link]partialFrame{}
	}
	if !known || frame.since < time.Duration(l.heard.Load()) {
		frame.since = now
	}
	in.partials[l] = partialFrame{size, frame.since}
}

// overdrawn returns a link to close if unfinished frames hold too much. It
// picks the oldest frame of a stranger, or else the oldest, since an honest sender finishes quickly.
func (in *intake) overdrawn(limit int) *link {
	if in.halfRead <= limit {
		return nil
	}
	var oldest *link
	for l, frame := range in.partials {
		if oldest == nil || l.stranger() && !oldest.stranger() || l.stranger() == oldest.stranger() && frame.since < in.partials[oldest].since {
			oldest = l
		}
	}
	in.setPartial(oldest, 0, 0)
	return oldest
}
