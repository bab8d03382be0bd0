package meshdns

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel/kernel"
)

// Divert answers the queries for the mesh's names that programs in this network namespace send to any resolver.
// No file changes, and the kernel ends the diversion with the process.
func (s *Server) Divert() (*kernel.Diversion, error) {
	datagrams, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	streams, err := net.ListenTCP("tcp", nil)
	if err != nil {
		return nil, errors.Join(err, datagrams.Close())
	}
	// An answer must come from the address that its query came to. The host may lack either version of IP.
	_ = ipv4.NewPacketConn(datagrams).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(datagrams).SetControlMessage(ipv6.FlagDst, true)
	what := kernel.Diverted{Domain: Domain, Server: Address.Addr(), UDP: sockets.AddrPort(datagrams.LocalAddr()).Port(), TCP: sockets.AddrPort(streams.Addr()).Port()}
	pulse, err := s.dialer.Dial("udp", what.Pulse().String())
	if err != nil {
		return nil, errors.Join(err, datagrams.Close(), streams.Close())
	}
	diversion, err := kernel.Divert(what)
	if err != nil {
		return nil, errors.Join(err, datagrams.Close(), streams.Close(), pulse.Close())
	}
	s.sockets = append(s.sockets, datagrams, streams, pulse, diversion)
	go s.holdLease(pulse)
	// A diverted query seems to come from the resolver that it was meant for.
	meant := func(client net.Addr) []netip.AddrPort {
		return []netip.AddrPort{netip.AddrPortFrom(sockets.AddrPort(client).Addr(), Address.Port())}
	}
	go s.serveStreams(streams, meant)
	go s.serveDatagrams(meant, func(room []byte) (datagram, error) {
		n, session, err := dns.ReadFromSessionUDP(datagrams, room)
		if err != nil {
			return datagram{}, err
		}
		return datagram{room[:n], session.RemoteAddr(), func(answer []byte) (int, error) { return dns.WriteToSessionUDP(datagrams, answer, session) }}, nil
	})
	return diversion, nil
}

// holdLease shows the kernel that this process runs, until the server is closed.
func (s *Server) holdLease(pulse net.Conn) {
	const renewals = 5
	for tick := time.Tick(kernel.Lease / renewals); s.ctx.Err() == nil; {
		_, _ = pulse.Write([]byte{0}) // the kernel takes note, and refuses it
		select {
		case <-s.ctx.Done():
		case <-tick:
		}
	}
}

// exempt keeps a socket's queries from being diverted. A process that may not do that has no diversion of its own.
func exempt(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, kernel.Undiverted)
	})
}
