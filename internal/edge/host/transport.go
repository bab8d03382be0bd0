package host

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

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
	// latest is when the handshake must be over, however much of it keeps arriving.
	latest time.Time
	// spokeAt is when its first flight was sent, a round trip before the handshake ends.
	spokeAt time.Time
	// shaken is the bytes that the handshake has read from the socket.
	shaken int
	// toGather is how many records are about to be written. They go to the socket together.
	toGather atomic.Int32
	gathered *bytes.Buffer
}

// maxHandshake is several times what ours takes. TLS itself would hold 256 KiB for each link.
const maxHandshake = 8 << 10

var errLongHandshake = errors.New("the other end's handshake is too long")

func (t *transport) Read(p []byte) (int, error) {
	if t.greeting != nil {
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
		_ = t.SetDeadline(time.Now().Add(min(t.host.config.Limits.Handshake, time.Until(t.latest)))) // a broken socket fails its next use
	}
}

// maxGathered is the most records in one write to a socket.
const maxGathered = 8

var gatherings = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write takes one record. TLS makes one call at a time.
func (t *transport) Write(record []byte) (int, error) {
	if t.toGather.Load() == 0 {
		return t.send(record)
	}
	if t.gathered == nil {
		t.gathered = gatherings.Get().(*bytes.Buffer)
		t.gathered.Reset()
	}
	if t.gathered.Write(record); t.toGather.Add(-1) > 0 {
		return len(record), nil
	}
	n, err := t.send(t.gathered.Bytes())
	for errors.Is(err, os.ErrDeadlineExceeded) && n >= recordSize { // a slow link has not stalled
		t.gathered.Next(n)
		if err = t.SetWriteDeadline(time.Now().Add(t.host.config.Limits.Stall)); err == nil {
			n, err = t.send(t.gathered.Bytes())
		}
	}
	gatherings.Put(t.gathered)
	t.gathered = nil
	return len(record), err
}

func (t *transport) send(p []byte) (int, error) {
	if t.spokeAt.IsZero() {
		t.spokeAt = time.Now()
	}
	n, err := t.Conn.Write(p)
	t.host.sent.Add(uint64(n))
	return n, err
}
