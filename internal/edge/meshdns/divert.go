package meshdns

import (
	"encoding/binary"
	"errors"
	"io"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel/kernel"
)

// Divert answers the datagrams for the mesh's names that programs in this network namespace send to any resolver.
// No file changes, and the kernel ends the diversion with the process.
func (s *Server) Divert() (*kernel.Diversion, error) {
	datagrams, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	// An answer must come from the address that its query came to. The host may lack either version of IP.
	_ = ipv4.NewPacketConn(datagrams).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(datagrams).SetControlMessage(ipv6.FlagDst, true)
	diversion, err := kernel.Divert(kernel.Diverted{Server: Address.Addr(), Port: sockets.AddrPort(datagrams.LocalAddr()).Port()}, s.search.Load().Names())
	if err != nil {
		return nil, errors.Join(err, datagrams.Close())
	}
	s.sockets = append(s.sockets, datagrams, diversion)
	go s.serveDatagrams(role{s.answer, only()}, func(room []byte) (datagram, error) {
		arrival := make([]byte, 128)
		n, size, _, from, err := datagrams.ReadMsgUDP(room, arrival)
		if err != nil {
			return datagram{}, err
		} else if n < kernel.PortAt+4 {
			return datagram{}, io.ErrUnexpectedEOF
		}
		port := binary.BigEndian.Uint16(room[kernel.PortAt:])
		copy(room[kernel.PortAt:], []byte{0, 1, 0, 0})
		return datagram{room[:n], func(answer []byte) (int, error) {
			binary.BigEndian.PutUint16(answer[kernel.PortAt:], port)
			return answerFrom(datagrams, answer, arrival[:size], from)
		}}, nil
	})
	return diversion, nil
}

// answerFrom sends from the address that a query came to. If the host has no route to the resolver, naming loopback will do for one.
func answerFrom(socket *net.UDPConn, answer, arrival []byte, to *net.UDPAddr) (n int, err error) {
	const loopback = 1
	var four ipv4.ControlMessage
	var six ipv6.ControlMessage
	if err := errors.Join(four.Parse(arrival), six.Parse(arrival)); err != nil {
		return 0, err
	} else if to.IP.To4() == nil {
		n, _, err = socket.WriteMsgUDP(answer, (&ipv6.ControlMessage{Src: six.Dst}).Marshal(), to)
		return n, err
	}
	if n, _, err = socket.WriteMsgUDP(answer, (&ipv4.ControlMessage{Src: four.Dst}).Marshal(), to); errors.Is(err, unix.ENETUNREACH) {
		n, _, err = socket.WriteMsgUDP(answer, (&ipv4.ControlMessage{Src: four.Dst, IfIndex: loopback}).Marshal(), to)
	}
	return n, err
}
