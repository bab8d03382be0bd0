package layout

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
)

const (
	lanes = 64
	// A lane spreads its nodes over several ports, because the kernel keeps
	// the sockets of one port in one list.
	lanePorts     = 128
	firstLanePort = 20000
	firstLaneIP   = 127<<24 | 64<<16
	laneAddresses = 128 << 16
)

// A Lane is a range of ports on the loopback addresses, reserved for one run
// so that several can share a host.
type Lane struct {
	port int
	hold net.Listener
}

// ReserveLane takes a free lane. Equal preferences give equal lanes on a quiet
// host, and so the same cached history.
func ReserveLane(preference uint) (*Lane, error) {
	for i := range uint(lanes) {
		port := firstLanePort + int((preference+i)%lanes)*lanePorts
		if hold, err := net.Listen("tcp", fmt.Sprintf("127.64.0.0:%d", port)); err == nil {
			return &Lane{port, hold}, nil
		}
	}
	return nil, errors.New("no range of loopback ports is free: too many runs share this host")
}

// Release frees the lane.
func (l *Lane) Release() { _ = l.hold.Close() }

func (l *Lane) address(n int) (netip.AddrPort, error) {
	if n+1 >= laneAddresses {
		return netip.AddrPort{}, errors.New("the loopback addresses are used up")
	}
	ip := firstLaneIP + 1 + n
	addr := netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)})
	return netip.AddrPortFrom(addr, uint16(l.port+2*n%lanePorts)), nil
}
