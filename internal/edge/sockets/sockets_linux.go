package sockets

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate leaves the choice of a port to connect, which can reuse one
// port for many destinations. Bind alone would use up a port for each stream.
func choosePortLate(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // only a saving
}

// limitSegments also lowers the size that the socket offers to the other end.
func limitSegments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment) // most paths work without it
}

// MakeRoomForNeighbours is for a socket that sends small datagrams to a whole LAN. Linux charges it for
// each that waits for a dead neighbour's hardware address, and by default some 200 would hold up the rest.
// As few fit in the other direction, where a crowd of callers sends more in a moment.
// It gets what the system allows, or with CAP_NET_ADMIN all that it asks for.
func MakeRoomForNeighbours(socket PacketConn) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := conn.SyscallConn(); err == nil {
		for _, option := range []int{unix.SO_SNDBUF, unix.SO_SNDBUFFORCE, unix.SO_RCVBUF, unix.SO_RCVBUFFORCE} {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, 2<<20) })
		}
	}
}
