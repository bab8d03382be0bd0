package netem

import (
	"net"
	"time"
)

const (
	// A read buffer starts small, because most streams are idle, and grows under load.
	smallChunk, largeChunk = 2 << 10, 16 << 10
	// window is the number of chunks that one direction of a stream has in flight.
	window = 32
	// lookahead lets a stream book its next chunk just before the last has left.
	lookahead = 2 * time.Millisecond
)

// shapedConn is the near end of a pipe whose far end is spliced to a socket.
type shapedConn struct {
	net.Conn
	socket net.Conn
	out    *loader
}

func (c shapedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c shapedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// TryWrite takes all or nothing.
func (c shapedConn) TryWrite(p []byte) int {
	if !c.out.loadAtOnce(p) {
		return 0
	}
	return len(p)
}

func (c shapedConn) Write(p []byte) (int, error) {
	if c.out.loadAtOnce(p) {
		return len(p), nil
	}
	c.out.unloaded.Add(int64(len(p)))
	n, err := c.Conn.Write(p)
	c.out.unloaded.Add(int64(n - len(p)))
	return n, err
}

func (c shapedConn) Close() error {
	c.out.closed.Store(true)
	return c.Conn.Close()
}

// shape puts a stream on a depot's lanes. Beyond is a further delay each way, which the other end does not act out.
func (n *network) shape(socket net.Conn, way path, beyond time.Duration) net.Conn {
	near, far := net.Pipe()
	return shapedConn{near, socket, splice(far, socket, &n.up, &n.down, way, beyond, n.arrivals.noter(socket), func() {})}
}

type chunk struct {
	data []byte
	due  time.Time
	// entered is when it was read, line is its time on the lane, and unhindered is when it would arrive without losses.
	entered, unhindered time.Time
	line                time.Duration
	// overtaken is set if the chunk's last packet was lost. It gets an earlier due time if more data follows.
	overtaken chan time.Time
}

// splice carries a's bytes to b over one lane and b's to a over the other.
// The end of a stream travels as its bytes do. It tells arrives of each chunk for a, and calls done once a is closed.
// It returns the loader of a's bytes.
func splice(a, b net.Conn, forth, back *lane, way path, beyond time.Duration, arrives func(Arrival), done func()) *loader {
	aEnded, bEnded := make(chan struct{}), make(chan struct{})
	toB, toA := newLoader(forth, way, beyond), newLoader(back, way, beyond)
	go toB.load(a, aEnded)
	go toA.load(b, bEnded)
	go forth.unload(toB.flight, b, bEnded, func(Arrival) {})
	go func() {
		back.unload(toA.flight, a, aEnded, arrives)
		done()
	}()
	return toB
}

// book returns when size bytes will have left. As TCP does, a stream sends one packet
// at a time into a long queue, and waits ever longer to send a lost one again.
func (l *lane) book(size int) (left time.Time) {
	left = time.Now()
	for lost := 0; size > 0; {
		time.Sleep(time.Until(left) - lookahead)
		piece := size
		if l.backlog() > queueLimit/4 {
			piece = min(size, packetBytes)
		}
		var admitted bool
		if left, admitted = l.admit(piece); admitted {
			size, lost = size-piece, 0
		} else {
			time.Sleep(min((firstResend+2*l.delay)<<min(lost, 10), lastResend))
			lost++
		}
	}
	return left
}

// arrival waits until it is known when the chunk arrives.
func (c chunk) arrival(stop <-chan struct{}) time.Time {
	if c.overtaken == nil {
		return c.due
	}
	select {
	case sooner := <-c.overtaken:
		if sooner.Before(c.due) {
			return sooner
		}
	case <-time.After(time.Until(c.due)):
	case <-stop:
	}
	return c.due
}

func (l *lane) unload(flight <-chan chunk, to net.Conn, toEnded <-chan struct{}, arrives func(Arrival)) {
	var due time.Time
	for c := range flight {
		if own := c.arrival(toEnded); own.After(due) { // otherwise it waits behind a lost packet
			due = own
		}
		if !l.await(due, toEnded) || c.data == nil {
			break
		}
		arrives(Arrival{Entered: c.entered, Due: due, Line: c.line, Repair: due.Sub(c.unhindered)})
		if _, err := to.Write(c.data); err != nil {
			<-toEnded // what it sent before it went must still be read
			break
		}
	}
	to.Close()
	for range flight { // so that load can end
	}
}
