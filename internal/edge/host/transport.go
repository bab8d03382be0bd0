package host

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
)

// A transport lies between TLS and the socket, where it sees each moment at
// which TLS has used up its input.
type transport struct {
	net.Conn
	host   *Host
	link   *link
	reader *reader // nil during the handshake
	// greeting is what the lobby has read and TLS has not. hasTurn is set while that is answered, and queued if others wait.
	greeting        []byte
	hasTurn, queued bool
	// patience is how long the handshake may be silent.
	patience time.Duration
	// latest is when the handshake must be over, however much of it keeps arriving.
	latest time.Time
	// spokeAt is when its first flight was sent, a round trip before the handshake ends.
	spokeAt time.Time
	// shaken is the bytes that the handshake has read from the socket.
	shaken int

	// Once the link is open, TLS writes its records to sealed, and so never waits. The link's writer moves them to unsent, and on to the socket.
	mu             sync.Mutex
	sealed, unsent *bytes.Buffer
	// sealing is set while that writer is in TLS.
	sealing atomic.Bool
}

// maxHandshake is several times what ours takes. TLS itself would hold 256 KiB for each link.
const maxHandshake = 8 << 10

var errLongHandshake = errors.New("the other end's handshake is too long")

func (t *transport) Read(p []byte) (int, error) {
	if t.greeting != nil && sockets.HungUp(t.Conn) { // a node that has stood still finds thousands whose diallers have given up
		return 0, io.EOF
	} else if t.greeting != nil {
		n := copy(p, t.greeting)
		if t.greeting = t.greeting[n:]; len(t.greeting) == 0 {
			t.greeting = nil
		}
		return n, nil
	}
	t.endTurn()
	if t.reader != nil {
		t.reader.beforeWaiting()
	} else if p = p[:min(len(p), maxHandshake-t.shaken)]; len(p) == 0 {
		return 0, errLongHandshake
	}
	n, err := t.Conn.Read(p)
	if t.host.received.Add(uint64(n)); n > 0 {
		t.stir()
	}
	if t.reader == nil {
		if t.shaken += n; string(p[:n]) == busyAlert {
			return 0, node.ErrBusy
		}
	}
	return n, err
}

// stir notes a sign of life, which gives a handshake more time.
func (t *transport) stir() {
	if t.link.stir(); t.reader == nil {
		_ = t.SetDeadline(time.Now().Add(min(t.patience, time.Until(t.latest)))) // a broken socket fails its next use
	}
}

// maxGathered is the most records in one write to a socket.
const maxGathered = 8

var gatherings = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// maxUnasked bounds what TLS says of its own accord, such as answers to changes of key, until the link next writes.
const maxUnasked = 1 << 10

// Write takes one record. TLS makes one call at a time.
func (t *transport) Write(record []byte) (int, error) {
	if t.reader == nil {
		return t.send(record)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch asked := t.sealing.Load(); {
	case t.sealed == nil && asked:
		t.sealed = gatherings.Get().(*bytes.Buffer)
	case t.sealed == nil:
		t.sealed = new(bytes.Buffer)
	case !asked && t.sealed.Len() > maxUnasked:
		return 0, ErrBacklog
	}
	return t.sealed.Write(record)
}

// gather takes the sealed records for one write. The last must have been flushed.
func (t *transport) gather() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unsent, t.sealed = t.sealed, nil
	t.sealing.Store(false)
}

// tryFlush writes what the socket takes at once, and reports whether that was all.
func (t *transport) tryFlush() bool {
	if t.unsent != nil {
		n := sockets.TryWrite(t.Conn, t.unsent.Bytes())
		t.host.sent.Add(uint64(n))
		t.dropSent(n)
	}
	return t.unsent == nil
}

// flush waits for the socket. A slow one that takes a record's worth in the time has not stalled.
func (t *transport) flush() error {
	for t.unsent != nil {
		if err := t.SetWriteDeadline(time.Now().Add(t.host.config.Limits.Stall)); err != nil {
			return err
		}
		n, err := t.send(t.unsent.Bytes())
		if err != nil && (n < recordSize || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		t.dropSent(n)
	}
	return nil
}

func (t *transport) dropSent(n int) {
	t.unsent.Next(n)
	if t.unsent.Len() == 0 {
		t.unsent.Reset()
		gatherings.Put(t.unsent)
		t.unsent = nil
	}
}

func (t *transport) send(p []byte) (int, error) {
	if t.spokeAt.IsZero() {
		t.spokeAt = time.Now()
	}
	n, err := t.Conn.Write(p)
	t.host.sent.Add(uint64(n))
	return n, err
}
