package userspace

import (
	"bytes"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// Every connection has a small buffer each way. Larger ones come from a pool, none of more than
// a share of what is left. When that runs low, connections that carry little give theirs back.
const (
	smallBuffer, largeBuffer = 32 << 10, 1 << 20
	poolSize, poolShare      = 96 << 20, 64
	// A direction is busy if it carries busyBytes between two looks.
	busyBytes, lookEvery = smallBuffer / 2, 500 * time.Millisecond
)

type pool struct {
	mu    sync.Mutex
	lent  int64
	conns map[*meshConn]bool
}

// offer needs the lock.
func (p *pool) offer() int64 {
	return min(max(int64(1)<<bits.Len64(uint64(max(0, poolSize-p.lent))/poolShare)/2, smallBuffer), largeBuffer)
}

// A loan is the size of one buffer. It is under its direction's lock.
type loan struct {
	extra   int64 // beyond smallBuffer
	carried atomic.Int64
}

func (l *loan) size() int64 { return smallBuffer + l.extra }

// enlarge reports whether it did.
func (p *pool) enlarge(l *loan) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	more := max(0, p.offer()-l.size())
	p.lent, l.extra = p.lent+more, l.extra+more
	return more > 0
}

func (p *pool) takeBack(l *loan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lent, l.extra = p.lent-l.extra, 0
}

// giveAgain undoes takeBack, whatever is left, for a buffer that turns out to hold that memory still.
func (p *pool) giveAgain(l *loan, size int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	more := max(0, size-l.size())
	p.lent, l.extra = p.lent+more, l.extra+more
}

func (p *pool) add(c *meshConn) {
	p.enlarge(&c.in)
	p.enlarge(&c.out)
	c.setReceiveBuffer(c.in.size())
	c.setSendBuffer(c.out.size())
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		p.conns = map[*meshConn]bool{}
		go p.tend()
	}
	p.conns[c] = true
}

// inUse reports whether an endpoint's connection has yet to be closed, and so may not have been read to its end.
func (p *pool) inUse(endpoint tcpip.Endpoint) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.conns {
		if c.endpoint == endpoint {
			return !c.closed.Load()
		}
	}
	return false
}

// tend runs while there are connections. One that is closed counts until it has sent everything.
func (p *pool) tend() {
	for {
		time.Sleep(lookEvery)
		p.mu.Lock()
		conns, low := slices.Collect(maps.Keys(p.conns)), p.offer() < largeBuffer
		if len(conns) == 0 {
			p.conns = nil
			p.mu.Unlock()
			return
		}
		p.mu.Unlock()
		for _, c := range conns {
			if c.look(low) {
				p.mu.Lock()
				delete(p.conns, c)
				p.mu.Unlock()
			}
		}
	}
}

// buffers is what a meshConn keeps for that.
type buffers struct {
	pool *pool
	// sizing guards in, out, shrunk and forgotten. It is never held while waiting for the network.
	sizing    sync.Mutex
	in, out   loan
	shrunk    bool // by a rescue
	forgotten bool
	closed    atomic.Bool
	// These belong to look: the size that in was last cut from, the segments dropped by then, and whether it waits for a gap to close.
	cutFrom      int64
	droppedAtCut uint64
	gapped       bool

	// reading guards the rest, and is held for as long as a Read waits.
	reading sync.Mutex
	rescued bytes.Buffer
	failure error // met in a rescue, since TCP reports it only once
	dropped uint64
}

func (c *meshConn) setReceiveBuffer(size int64) {
	c.endpoint.SocketOptions().SetReceiveBufferSize(size, true)
}
func (c *meshConn) setSendBuffer(size int64) {
	c.endpoint.SocketOptions().SetSendBufferSize(size, true)
}

func (c *meshConn) carry(l *loan, n int, resize func(int64)) {
	if total := l.carried.Add(int64(n)); total >= busyBytes && total-int64(n) < busyBytes {
		c.sizing.Lock()
		defer c.sizing.Unlock()
		if !c.forgotten && c.pool.enlarge(l) {
			resize(l.size())
		}
	}
}

func (c *meshConn) Write(data []byte) (int, error) {
	c.carry(&c.out, len(data), c.setSendBuffer)
	return c.TCPConn.Write(data)
}

func (c *meshConn) Read(data []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.rescued.Len() > 0 {
		return c.rescued.Read(data)
	}
	if c.failure != nil {
		return 0, c.failure
	}
	c.sizing.Lock()
	if c.shrunk {
		c.shrunk, c.rescued = false, bytes.Buffer{}
		c.setReceiveBuffer(c.in.size())
	}
	c.sizing.Unlock()
	n, err := c.TCPConn.Read(data)
	c.carry(&c.in, n, c.setReceiveBuffer)
	return n, err
}

func (c *meshConn) Close() error {
	c.closed.Store(true)
	return c.TCPConn.Close()
}

// look reports whether the connection holds nothing any more.
func (c *meshConn) look(poolIsLow bool) (over bool) {
	if c.reading.TryLock() {
		c.rescue()
		c.reading.Unlock()
	}
	c.sizing.Lock()
	defer c.sizing.Unlock()
	state := tcp.EndpointState(c.endpoint.State())
	c.forgotten = c.closed.Load() && c.progress() != sending
	if c.forgotten {
		c.pool.takeBack(&c.in)
		c.pool.takeBack(&c.out)
		return true
	}
	c.reviewReceiveBuffer(poolIsLow)
	if c.out.carried.Swap(0) < busyBytes && poolIsLow && c.out.extra > 0 {
		c.setSendBuffer(smallBuffer)
		open := state == tcp.StateEstablished || state == tcp.StateCloseWait // only then does being writable say that the rest fits
		if state == tcp.StateFinWait2 || open && c.endpoint.Readiness(waiter.WritableEvents) != 0 {
			c.pool.takeBack(&c.out)
		} else {
			c.setSendBuffer(c.out.size())
		}
	}
	return false
}

// reviewReceiveBuffer takes back the loan of a buffer that seems empty. The stack does not tell of segments behind a gap.
// If they overfill the smaller buffer it drops every segment, also the one that would close the gap, and then the cut is undone.
func (c *meshConn) reviewReceiveBuffer(poolIsLow bool) {
	carried := c.in.carried.Swap(0)
	c.gapped = c.gapped && carried == 0
	switch {
	case c.gapped || c.shrunk || c.unread() > 0:
	case carried == 0 && c.cutFrom > c.in.size() && c.drops() > c.droppedAtCut:
		c.gapped = true
		c.pool.giveAgain(&c.in, c.cutFrom)
		c.setReceiveBuffer(c.in.size())
	case carried < busyBytes && poolIsLow && c.in.extra > 0:
		c.cutFrom, c.droppedAtCut = max(c.cutFrom, c.in.size()), c.drops()
		c.pool.takeBack(&c.in)
		c.setReceiveBuffer(smallBuffer)
	}
}

func (c *meshConn) drops() uint64 {
	return c.endpoint.Stats().(*tcp.Stats).ReceiveErrors.SegmentQueueDropped.Value()
}

func (c *meshConn) unread() int {
	n, _ := c.endpoint.GetSockOptInt(tcpip.ReceiveQueueSizeOption) // it fails only for a listener
	return n
}

// rescue is for a connection that nobody is reading. The stack charges its buffer for each segment's overhead, and so drops
// small ones inside the window that it has offered. The sender would take the path for dead. So what has come is packed
// into plain bytes, and the buffer is halved so that this does not open the window again for ever.
func (c *meshConn) rescue() {
	dropped := c.drops()
	if dropped == c.dropped || c.closed.Load() {
		return
	}
	c.sizing.Lock()
	defer c.sizing.Unlock()
	size := c.endpoint.SocketOptions().GetReceiveBufferSize()
	if c.dropped = dropped; c.unread() == 0 { // segments that came after a gap fill the buffer, and leave no room to close it
		c.setReceiveBuffer(min(2*size, c.in.size()))
		return
	}
	if int64(c.rescued.Len()) > 2*c.in.size() {
		return
	}
	c.shrunk = true
	c.setReceiveBuffer(size / 2)
	switch _, problem := c.endpoint.Read(&c.rescued, tcpip.ReadOptions{}); problem.(type) {
	case nil, *tcpip.ErrWouldBlock, *tcpip.ErrClosedForReceive:
	default:
		c.failure = errors.New(problem.String())
	}
}
