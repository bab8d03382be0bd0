package control

import (
	"net"
	"os"
	"sync"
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
	labelled := &callerConn{Conn: conn, uid: caller.Uid, pid: caller.Pid, release: func() {}}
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
