package sockets

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketForALANHasMoreThanTheUsualRoom(t *testing.T) {
	socket, err := OS{}.ListenPacket(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	room := func() (size int) {
		raw, _ := socket.(*net.UDPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF) })
		return size
	}
	usual := room()
	if MakeRoomForNeighbours(socket); room() < min(2*usual, 4<<20) {
		t.Errorf("it has %d bytes, and had %d", room(), usual)
	}
}
