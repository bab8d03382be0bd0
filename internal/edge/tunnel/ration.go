package tunnel

import (
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
)

// Linux charges the socket for datagrams that wait for a dead neighbour's hardware address. So those for
// a peer that does not answer are sent only while it is nearly empty, and the smallest, such as pings, a little longer.
const silentRoom, silentPingRoom, pingSize = 1.0 / 8, 3.0 / 8, 96

// A ration is a peer's claim on the socket. It is judged just before each write, for a peer may die while its datagrams wait. A nil one has no limit.
type ration struct {
	// overdue begins without waiting for a full socket, which the peer's own datagrams may be filling.
	overdue atomic.Bool
	// tried says that the socket has taken something for it since it was last heard. Until then the silence is not the peer's.
	tried atomic.Bool
}

func (r *ration) heard() {
	r.overdue.Store(false)
	r.tried.Store(false)
}

func (r *ration) isShort() bool { return r != nil && r.overdue.Load() && r.tried.Load() }

// refuses reports whether a datagram must be dropped.
func (r *ration) refuses(datagram []byte, socket sockets.PacketConn) bool {
	if !r.isShort() {
		return false
	}
	full := fullness(socket)
	return full >= silentPingRoom || full >= silentRoom && len(datagram) > pingSize
}

// take comes just before a write. It returns what may go of a train: all, the first datagram, or none.
func (r *ration) take(train [][]byte, socket sockets.PacketConn) [][]byte {
	switch {
	case r == nil:
	case r.refuses(train[0], socket):
		return nil
	case r.isShort():
		return train[:1]
	default:
		r.tried.Store(true)
	}
	return train
}

// awaitRoom waits as a write would, and heeds its deadline.
func awaitRoom(socket syscall.Conn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Write(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0) // it fails only if none is ready
		return ready > 0
	})
}

// fullness is the share of a socket's send buffer that is taken, or zero if that cannot be known.
func fullness(socket sockets.PacketConn) (share float64) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				queued, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
				size, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
				share = float64(queued) / float64(max(size, 1))
			})
		}
	}
	return share
}
