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

func shape(socket net.Conn, out, in *lane) net.Conn {
	near, far := net.Pipe()
	splice(far, socket, out, in, func() {})
	return shapedConn{near, socket}
}

type chunk struct {
	data []byte
	due  time.Time
}

// splice carries a's bytes to b over one lane and b's to a over the other.
// The end of a stream travels as its bytes do. It calls done once a is closed.
func splice(a, b net.Conn, forth, back *lane, done func()) {
	aEnded, bEnded := make(chan struct{}), make(chan struct{})
	toB, toA := make(chan chunk, window), make(chan chunk, window)
	go forth.load(a, toB, aEnded)
	go back.load(b, toA, bEnded)
	go forth.unload(toB, b, bEnded)
	go func() {
		back.unload(toA, a, aEnded)
		done()
	}()
}

// load books one chunk at a time, so streams share the lane fairly and a long
// transfer does not build a queue in front of a short message.
func (l *lane) load(from net.Conn, flight chan<- chunk, ended chan<- struct{}) {
	defer close(flight)
	buffer := make([]byte, smallChunk)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			left := l.book(n)
			flight <- chunk{bytes.Clone(buffer[:n]), left.Add(l.delay)}
			time.Sleep(time.Until(left) - lookahead)
		}
		if err != nil {
			close(ended)
			flight <- chunk{due: time.Now().Add(l.delay)}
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

func (l *lane) unload(flight <-chan chunk, to net.Conn, toEnded <-chan struct{}) {
	for c := range flight {
		if !l.await(c.due, toEnded) || c.data == nil {
			break
		}
		if _, err := to.Write(c.data); err != nil {
			<-toEnded // what it sent before it went must still be read
			break
		}
	}
	to.Close()
	for range flight { // so that load can end
	}
}
