package sockets

import "golang.org/x/sys/unix"

// choosePortLate leaves the choice of a port to connect, which can reuse one
// port for many destinations. Bind alone would use up a port for each stream.
func choosePortLate(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // only a saving
}

// limitSegments also lowers the size that the socket offers to the other end.
func limitSegments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment) // most paths work without it
}
