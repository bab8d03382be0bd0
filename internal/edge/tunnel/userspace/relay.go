package userspace

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"meshlock/internal/edge/sockets"
)

// checkEvery is how often a relay with one direction left asks whether anybody is still there.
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
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, longestPause, milliseconds) })
	}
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
	s.failed = errors.Join(s.failed, err)
	return n, err
}

// Read gives io.EOF only for a clean end. TCP reports a reset once, and if a
// write has taken that report, the next read seems to find the end.
func (s *side) Read(data []byte) (int, error) {
	n, err := s.stream.Read(data)
	if errors.Is(err, io.EOF) && s.isOver() {
		s.writing.Lock()
		defer s.writing.Unlock()
		if s.failed != nil {
			err = s.failed
		}
	}
	return n, err
}

// isOver reports whether the connection can carry nothing more, either way.
func (s *side) isOver() bool {
	switch conn := s.stream.(type) {
	case *meshConn:
		return conn.isOver()
	case syscall.Conn:
		var gone error
		raw, err := conn.SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { _, gone = syscall.Getpeername(int(fd)) })
		}
		return err != nil || gone != nil
	}
	return false
}

// A flow is how one direction of a relay ended.
type flow struct {
	from, to *side
	err      error
}

// join relays both ways, passes on how each ended, and closes both sides.
func (c *session) join(server net.Conn) {
	a, b := c.client, newSide(server)
	defer b.reset()
	defer a.reset()
	defer c.cut() // first: a read that the resets interrupt may seem to find the end
	ended := make(chan flow, 2)
	for _, f := range []flow{{from: a, to: b}, {from: b, to: a}} {
		go func() {
			if _, f.err = io.CopyBuffer(f.to, f.from, make([]byte, busyBytes)); f.err == nil {
				if f.err = c.ctx.Err(); f.err == nil {
					f.err = f.to.stream.CloseWrite()
				}
			}
			ended <- f
		}()
	}
	if endsCleanly(c.ctx, ended) {
		a.finish()
		b.finish()
	}
}

func endsCleanly(ctx context.Context, ended <-chan flow) bool {
	var first flow
	select {
	case <-ctx.Done():
		return false
	case first = <-ended:
	}
	// A side that takes no more has a moment to deliver what it said before.
	if first.err != nil && !first.to.isOver() {
		return false
	}
	checks := time.NewTicker(checkEvery)
	defer checks.Stop()
	for {
		select {
		case <-ctx.Done():
			return false
		case second := <-ended:
			return first.err == nil && second.err == nil
		case <-checks.C:
			if first.err != nil || first.from.isOver() {
				return first.err == nil
			}
		}
	}
}
