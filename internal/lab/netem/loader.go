package netem

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A loader puts one direction of a stream on a lane.
type loader struct {
	lane   *lane
	delay  time.Duration
	flight chan chunk
	// unloaded counts the bytes of a shapedConn that are on their way to load. Nothing may pass those.
	unloaded atomic.Int64
	closed   atomic.Bool

	// mu is held while a chunk is loaded, which includes its waits.
	mu  sync.Mutex
	tcp *sender
	// overtaken and lastCost are those of the last chunk.
	overtaken chan time.Time
	lastCost  repair
}

func newLoader(l *lane, way path, beyond time.Duration) *loader {
	return &loader{lane: l, delay: l.delay + beyond, flight: make(chan chunk, window), tcp: newSender(way)}
}

// load books one chunk at a time, so streams share the lane fairly and a long
// transfer does not build a queue in front of a short message.
func (d *loader) load(from net.Conn, ended chan<- struct{}) {
	buffer := make([]byte, smallChunk)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			d.loadInTurn(buffer[:n])
		}
		if err != nil {
			d.end(ended)
			return
		}
		if n == smallChunk && len(buffer) == smallChunk {
			buffer = make([]byte, largeChunk)
		}
	}
}

func (d *loader) loadInTurn(data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	entered := time.Now()
	leaves, cost := d.tcp.send(entered, len(data))
	time.Sleep(time.Until(leaves))
	left := d.lane.book(len(data))
	d.launch(data, entered, leaves, left, cost)
	d.unloaded.Add(-int64(len(data)))
	time.Sleep(time.Until(left) - lookahead)
}

// loadAtOnce takes a small chunk that has nothing to wait for, and reports whether it did. A kernel would take it in the
// caller's time too, and a relay that sends a denial on a thousand links would otherwise wake two goroutines for each.
func (d *loader) loadAtOnce(data []byte) bool {
	if len(data) == 0 || len(data) > packetBytes || !d.mu.TryLock() {
		return false
	}
	defer d.mu.Unlock()
	entered := time.Now()
	if d.closed.Load() || d.unloaded.Load() > 0 || len(d.flight) == window || !d.tcp.idle(entered) || d.lane.backlog() > lookahead {
		return false
	}
	left, admitted := d.lane.admit(len(data))
	if admitted {
		leaves, cost := d.tcp.send(entered, len(data))
		d.launch(data, entered, leaves, left, cost)
	}
	return admitted
}

func (d *loader) launch(data []byte, entered, leaves, left time.Time, cost repair) {
	if d.overtaken != nil {
		d.overtaken <- left.Add(d.delay + d.lastCost.prompt)
	}
	c := chunk{data: bytes.Clone(data), due: left.Add(d.delay + cost.timed), entered: entered, line: left.Sub(leaves)}
	c.unhindered = entered.Add(c.line + d.delay)
	if cost.timed > cost.prompt {
		c.overtaken = make(chan time.Time, 1)
	}
	d.overtaken, d.lastCost = c.overtaken, cost
	d.flight <- c
}

func (d *loader) end(ended chan<- struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed.Store(true)
	close(ended)
	d.flight <- chunk{due: time.Now().Add(d.delay)}
	close(d.flight)
}
