package layout

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
)

// TakenPorts lists the lab's ports on which another program of this host listens, for TCP or UDP.
func TakenPorts(host netip.Addr) (taken []uint16) {
	for port := uint16(firstPort); port < lastPort; port++ {
		address := netip.AddrPortFrom(host, port).String()
		if inUse(net.Listen("tcp", address)) || inUse(net.ListenPacket("udp", address)) {
			taken = append(taken, port)
		}
	}
	return taken
}

func inUse(socket io.Closer, err error) bool {
	if err == nil {
		_ = socket.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}
