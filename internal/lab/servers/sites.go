package servers

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"meshlock/internal/edge/home"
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
	if slices.Min(delays) != slices.Max(delays) {
		if id, found := s.host.dialler(conn); found {
			return own + s.spec.Sites[id].Delay, true
		}
	}
	var sum time.Duration // another host's servers look alike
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

// dialler finds the signer of this host that holds the other end of a stream.
// Signers cannot be told apart by address, since they do not choose theirs.
func (h *Host) dialler(conn net.Conn) (ID, bool) {
	socket := socketOf(conn)
	if socket == nil {
		return ID{}, false
	}
	h.mu.Lock()
	servers := maps.Clone(h.servers)
	h.mu.Unlock()
	for id, s := range servers {
		if id.Role == home.Signer && holds(s.pid.Load(), socket.INode) {
			return id, true
		}
	}
	return ID{}, false
}

// socketOf returns the socket at the other end of a stream, or nil. The kernel's quick search goes by ports alone,
// so it may find a stream between two other loopback addresses instead.
func socketOf(conn net.Conn) *netlink.Socket {
	wanted := func(s *netlink.Socket) bool {
		source, destination := net.TCPAddr{IP: s.ID.Source, Port: int(s.ID.SourcePort)}, net.TCPAddr{IP: s.ID.Destination, Port: int(s.ID.DestinationPort)}
		return source.String() == conn.RemoteAddr().String() && destination.String() == conn.LocalAddr().String()
	}
	if socket, err := netlink.SocketGet(conn.RemoteAddr(), conn.LocalAddr()); err == nil && wanted(socket) {
		return socket
	}
	all, _ := netlink.SocketDiagTCP(syscall.AF_INET) // an interrupted list may still have it
	if i := slices.IndexFunc(all, wanted); i >= 0 {
		return all[i]
	}
	return nil
}

func holds(pid int64, socket uint32) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	want := fmt.Sprintf("socket:[%d]", socket)
	return slices.ContainsFunc(files, func(file string) bool {
		target, _ := os.Readlink(file)
		return target == want
	})
}
