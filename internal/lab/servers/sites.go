package servers

import (
	"net"
	"net/netip"
	"time"

	"meshlock/internal/edge/sockets"
)

// placeClient gives a replica's front the delay on a stream: the replica's own and,
// if a server has dialled, that server's too. A machine's worker adds its depot's.
func (s *server) placeClient(conn net.Conn) (delay time.Duration, server bool) {
	own := s.spec.Sites[s.spec.ID].Delay
	delays := delaysAt(s.spec.Sites, sockets.AddrPort(conn.RemoteAddr()).Addr())
	if len(delays) == 0 {
		return own, false
	}
	var sum time.Duration // servers that share an address look alike
	for _, delay := range delays {
		sum += delay
	}
	return own + sum/time.Duration(len(delays)), true
}

// delaysAt lists the delays of the servers that dial from an address.
func delaysAt(sites map[ID]Site, source netip.Addr) (delays []time.Duration) {
	for _, site := range sites {
		if site.Address == source {
			delays = append(delays, site.Delay)
		}
	}
	return delays
}
