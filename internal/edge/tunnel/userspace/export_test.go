package userspace

import (
	"net"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// Shrink must come before any connection or listener.
func (s *Stack) Shrink(connections int, probeEvery time.Duration) {
	s.maxConnections, s.probeEvery, s.maxProbes = connections, probeEvery, 8
}

func (s *Stack) Sessions() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.services {
		n += len(v.sessions)
	}
	return n
}

func (s *Stack) UsePorts(first, last uint16) { _ = s.ip.SetPortRange(first, last) }

// GiveUpAfter must come before any connection.
func (s *Stack) GiveUpAfter(timeouts uint64) {
	_ = s.ip.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRetriesOption(timeouts)))
}

// Timeouts counts how often a connection's timer has run out.
func Timeouts(conn net.Conn) uint64 {
	return conn.(*meshConn).endpoint.Stats().(*tcp.Stats).SendErrors.Timeouts.Value()
}
