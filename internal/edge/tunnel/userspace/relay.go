package userspace

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
)

// checkEvery is how often, at least, a relay looks whether it is done, once a direction has ended.
const checkEvery = time.Second

// A stream is a *net.TCPConn or a *meshConn.
type stream interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// A side is one of a relay's two connections. Closing it sends a reset, even
// if this process is killed, so that no program takes a cut transfer for a
// whole one. Only finish ends it cleanly.
type side struct {
	stream stream

	writing sync.Mutex
	failed  error // of a write
}

func newSide(conn net.Conn) *side {
	s := &side{stream: conn.(stream)}
	_ = s.stream.SetLinger(0) // it fails only if already closed
	if local, ok := conn.(*net.TCPConn); ok && sockets.AddrPort(conn.RemoteAddr()).Addr().IsLoopback() {
		retryOften(local)
	}
	return s
}

// retryOften bounds the pause between retransmissions. Linux too drops small segments for a program that
// does not read, and they would not be sent again for up to two minutes after it does.
func retryOften(conn *net.TCPConn) {
	const longestPause, milliseconds = 44, 2000 // TCP_RTO_MAX_MS, since Linux 6.15
	control(conn, func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, longestPause, milliseconds) })
}

// control runs f on a connection's socket, if it is the kernel's and is open.
func control(conn io.Closer, f func(fd uintptr)) {
	if local, ok := conn.(syscall.Conn); ok {
		if raw, err := local.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}

// resetOnClose is for a socket that has yet to listen or connect. Its connections end in a reset even before they are sides.
func resetOnClose(fd uintptr) {
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

func (s *side) reset() { s.stream.Close() }

func (s *side) finish() {
	_ = s.stream.SetLinger(-1)
	s.stream.Close()
}

func (s *side) Write(data []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.stream.Write(data)
	s.failed = cmp.Or(s.failed, err)
	return n, err
}

func (s *side) writeFailure() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.failed
}

// Read gives io.EOF if the other end ended its stream cleanly, whatever became of the connection afterwards.
// TCP reports a reset once, and if a write has taken that report, the next read seems to find the end.
func (s *side) Read(data []byte) (int, error) {
	n, err := s.stream.Read(data)
	if errors.Is(err, io.EOF) && s.progress() == over {
		err = cmp.Or(s.writeFailure(), err)
	}
	if err != nil && s.endedBefore(err) {
		err = io.EOF
	}
	return n, err
}

// endedBefore reports whether the whole stream had arrived when the connection failed.
func (s *side) endedBefore(failure error) bool {
	if conn, ok := s.stream.(*meshConn); ok {
		return conn.endedBefore(failure)
	}
	return errors.Is(failure, syscall.EPIPE) // Linux's word for a reset that follows the end
}

// A progress is how far a connection has got with what is written to it.
type progress int

const (
	sending   progress = iota
	delivered          // the other end has acknowledged every byte, and the end
	over               // the connection can carry nothing more, either way
)

func (s *side) progress() progress {
	if conn, ok := s.stream.(*meshConn); ok {
		return conn.progress()
	}
	state := uint8(unix.BPF_TCP_CLOSE)
	control(s.stream, func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = info.State
		}
	})
	switch state {
	case unix.BPF_TCP_CLOSE:
		return over
	case unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_TIME_WAIT:
		return delivered
	}
	return sending
}

// An ending is how one direction of a relay stopped, if that leaves the other running.
type ending int

const (
	whole   ending = iota // its clean end was passed on
	refused               // its receiver is gone
)

// join relays both ways, passes on how each ended, and closes both sides. Unless the session is cut, a side stays open
// until its bytes are acknowledged: Linux gives up on a closed socket whose reader pauses, and so would Connected.
func (c *session) join(server net.Conn) {
	a, b := c.client, newSide(server)
	defer b.reset()
	defer a.reset()
	defer c.cut() // first: a read that the resets interrupt may seem to find the end
	ended := make(chan ending, 2)
	go c.carry(a, b, ended)
	go c.carry(b, a, ended)
	var (
		lost  bool
		pause time.Duration
		check <-chan time.Time // no event says that bytes were acknowledged
	)
	for check == nil || a.progress() == sending || b.progress() == sending {
		select {
		case <-c.ctx.Done():
			return
		case how := <-ended:
			lost, pause = lost || how == refused, time.Millisecond
		case <-check:
			pause = min(2*pause, checkEvery)
		}
		check = time.After(pause)
	}
	if !lost {
		a.finish()
		b.finish()
	}
}

// carry relays one direction. It cuts the session if the sender fails.
func (c *session) carry(from, to *side, ended chan<- ending) {
	_, err := io.CopyBuffer(to, from, make([]byte, busyBytes))
	switch {
	case err == nil && c.ctx.Err() == nil:
		_ = to.stream.CloseWrite() // if the receiver is gone, the other direction finds out how
		ended <- whole
	case to.writeFailure() != nil:
		ended <- refused
		// What the receiver sent before it went is still delivered. But a sender that
		// goes on and on may never read that, so it gets only a moment.
		if _, err = io.CopyN(io.Discard, from, smallBuffer); err == nil {
			time.AfterFunc(checkEvery, c.cut)
		} else if !errors.Is(err, io.EOF) {
			c.cut()
		}
	default:
		c.cut()
	}
}
