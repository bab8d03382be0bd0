package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/home"
)

// The spare socket serves a directory whose disk cannot hold a socket. It is in shared memory, where the
// directory does not guard it, so each end shows what that would have: the server is the process
// that holds the directory's lock, and the caller hands over a handle on the lock's file.

func spareName(lock *unix.Stat_t) string {
	return fmt.Sprintf("/dev/shm/meshlock-%x-%x.sock", lock.Dev, lock.Ino)
}

func listenSpare(dir string) (*net.UnixListener, error) {
	var lock unix.Stat_t
	if err := unix.Stat(home.Dir(dir).LockPath(), &lock); err != nil {
		return nil, err
	}
	return listenAt(spareName(&lock))
}

func dialSpare(ctx context.Context, dir string) (net.Conn, error) {
	handle, err := unix.Open(home.Dir(dir).LockPath(), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(handle)
	var lock unix.Stat_t
	if err := unix.Fstat(handle, &lock); err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Name: spareName(&lock), Net: "unix"})
	if err != nil {
		return nil, err
	}
	server, err := callerOf(conn)
	if err == nil && (server.Pid == 0 || int(server.Pid) != home.Dir(dir).Holder()) {
		err = errors.New("the spare socket is another process's")
	}
	if err == nil {
		_, _, err = conn.WriteMsgUnix([]byte{0}, unix.UnixRights(handle), nil)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// A spareConn reads nothing from a caller that has not handed over the lock's file.
type spareConn struct {
	*net.UnixConn
	shown bool
}

func (c *spareConn) Read(p []byte) (int, error) {
	if c.shown = c.shown || c.takeHandle(); !c.shown {
		return 0, &net.OpError{Op: "read", Net: "unix", Err: os.ErrPermission}
	}
	return c.UnixConn.Read(p)
}

func (c *spareConn) takeHandle() (isLock bool) {
	rights := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := c.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return false
	}
	messages, err := unix.ParseSocketControlMessage(rights[:size])
	if err != nil || len(messages) == 0 {
		return false
	}
	handles, _ := unix.ParseUnixRights(&messages[0]) // any other message holds none
	for _, handle := range handles {
		var file unix.Stat_t
		isLock = unix.Fstat(handle, &file) == nil && spareName(&file) == c.LocalAddr().String()
		unix.Close(handle)
	}
	return isLock
}
