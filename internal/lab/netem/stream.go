package netem

import (
	"bytes"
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
}

func (c shapedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c shapedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// shape puts a stream on a depot's lanes. Beyond is a further delay each way, which the other end does not act out.
func (n *network) shape(socket net.Conn, way path, beyond time.Duration) net.Conn {
	near, far := net.Pipe()
	splice(far, socket, &n.up, &n.down, way, beyond, n.arrivals.noter(socket), func() {})
	return shapedConn{near, socket}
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
func splice(a, b net.Conn, forth, back *lane, way path, beyond time.Duration, arrives func(Arrival), done func()) {
	aEnded, bEnded := make(chan struct{}), make(chan struct{})
	toB, toA := make(chan chunk, window), make(chan chunk, window)
	go forth.load(a, toB, aEnded, newSender(way), forth.delay+beyond)
	go back.load(b, toA, bEnded, newSender(way), back.delay+beyond)
	go forth.unload(toB, b, bEnded, func(Arrival) {})
	go func() {
		back.unload(toA, a, aEnded, arrives)
		done()
	}()
}

// load books one chunk at a time, so streams share the lane fairly and a long
// transfer does not build a queue in front of a short message.
func (l *lane) load(from net.Conn, flight chan<- chunk, ended chan<- struct{}, tcp *sender, delay time.Duration) {
	defer close(flight)
	buffer := make([]byte, smallChunk)
	var last chunk
	var lastCost repair
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			entered := time.Now()
			leaves, cost := tcp.send(entered, n)
			time.Sleep(time.Until(leaves))
			left := l.book(n)
			if last.overtaken != nil {
				last.overtaken <- left.Add(delay + lastCost.prompt)
			}
			last, lastCost = chunk{data: bytes.Clone(buffer[:n]), due: left.Add(delay + cost.timed)}, cost
			last.entered, last.line = entered, left.Sub(leaves)
			last.unhindered = entered.Add(last.line + delay)
			if cost.timed > cost.prompt {
				last.overtaken = make(chan time.Time, 1)
			}
			flight <- last
			last.data = nil // an idle stream keeps no chunk
			time.Sleep(time.Until(left) - lookahead)
		}
		if err != nil {
			close(ended)
			flight <- chunk{due: time.Now().Add(delay)}
			return
		}
		if n == smallChunk && len(buffer) == smallChunk {
			buffer = make([]byte, largeChunk)
		}
	}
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
