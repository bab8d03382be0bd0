package control

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// maxStrangers caps the open connections of users who are not operators, so
// that they cannot use up the daemon's file descriptors.
const maxStrangers = 32

// callerListener labels each connection with the user who opened it.
type callerListener struct {
	*net.UnixListener
	isOperator func(uid uint32) bool
	strangers  chan struct{}
	spare      bool
}

func isRootOrSelf(uid uint32) bool { return uid == 0 || int(uid) == os.Geteuid() }

type callerConn struct {
	net.Conn
	socket   *net.UnixConn
	uid      uint32
	pid      int32
	operator bool
	release  func()
}

func (l callerListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if labelled := l.label(conn); labelled != nil {
			return labelled, nil
		}
		conn.Close()
	}
}

// label returns nil for a connection that must be dropped.
func (l callerListener) label(conn *net.UnixConn) *callerConn {
	caller, err := callerOf(conn)
	if err != nil {
		return nil
	}
	labelled := &callerConn{Conn: conn, socket: conn, uid: caller.Uid, pid: caller.Pid, release: func() {}}
	if l.spare {
		labelled.Conn = &spareConn{UnixConn: conn}
	}
	if labelled.operator = l.isOperator(caller.Uid); labelled.operator {
		return labelled
	}
	select {
	case l.strangers <- struct{}{}:
		labelled.release = sync.OnceFunc(func() { <-l.strangers })
		return labelled
	default:
		return nil
	}
}

func (c *callerConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// hasHungUp asks the kernel whether the caller has closed its end. The HTTP server finds that out only a moment later.
func (c *callerConn) hasHungUp() bool {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return true
	}
	state := make([]unix.PollFd, 1)
	err = raw.Control(func(fd uintptr) {
		state[0].Fd = int32(fd)
		_, _ = unix.Poll(state, 0) // a failure reports no event
	})
	return err != nil || state[0].Revents&unix.POLLHUP != 0
}
