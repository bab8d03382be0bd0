package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/home"
)

// The spare socket serves a directory whose disk cannot hold a socket. It is in shared memory, where the
// directory does not guard it, so each end shows what that would have: the server is the process
// that holds the directory's lock, and the caller hands over a handle on the lock's file.

// sparePrefix starts the names of a lock's sockets. Each ends at random, so nothing that anyone has left there is in the way.
func sparePrefix(lock *unix.Stat_t) string {
	return fmt.Sprintf("/dev/shm/meshlock-%x-%x-", lock.Dev, lock.Ino)
}

func spareNames(lock *unix.Stat_t) []string {
	names, _ := filepath.Glob(sparePrefix(lock) + "*.sock") // the pattern is well formed
	return names
}

func listenSpare(dir string) (*net.UnixListener, error) {
	var lock unix.Stat_t
	if err := unix.Stat(home.Dir(dir).LockPath(), &lock); err != nil {
		return nil, err
	}
	for _, leftover := range spareNames(&lock) {
		os.Remove(leftover) // another user's stays
	}
	return listenAt(sparePrefix(&lock) + rand.Text() + ".sock")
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
	for _, name := range spareNames(&lock) {
		if conn, err := dialHolder(ctx, home.Dir(dir), name, handle); err == nil {
			return conn, nil
		}
	}
	return nil, os.ErrNotExist
}

func dialHolder(ctx context.Context, dir home.Dir, name string, handle int) (net.Conn, error) {
	conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Name: name, Net: "unix"})
	if err != nil {
		return nil, err
	}
	server, err := callerOf(conn)
	if err == nil && !dir.HeldBy(int(server.Pid)) {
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
		isLock = unix.Fstat(handle, &file) == nil && strings.HasPrefix(c.LocalAddr().String(), sparePrefix(&file))
		unix.Close(handle)
	}
	return isLock
}
