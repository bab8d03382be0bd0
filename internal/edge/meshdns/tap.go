package meshdns

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/kernel"
)

// Address is where a host with a TUN device finds its server. It is the one mesh address that no machine has.
var Address = netip.AddrPortFrom(trust.MeshPrefix.Addr(), 53)

// A tap is a TCP/IP stack of the server's own, so that it takes no port of the host's.
type tap struct {
	ip   *stack.Stack
	link *channel.Endpoint
}

// Tap serves Address inside a device that has not been started.
func (s *Server) Tap(device *kernel.Device) error {
	const nic = 1
	t := &tap{link: channel.New(maxWaiting, tunnel.MTU, ""), ip: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})}
	s.sockets = append(s.sockets, t)
	local := tcpip.FullAddress{NIC: nic, Addr: tcpip.AddrFrom4(Address.Addr().As4()), Port: Address.Port()}
	failure := t.ip.CreateNIC(nic, t.link)
	if failure == nil {
		failure = t.ip.AddProtocolAddress(nic, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: local.Addr.WithPrefix()}, stack.AddressProperties{})
	}
	if failure != nil {
		return fmt.Errorf("cannot set up the DNS server's interface: %s", failure)
	}
	t.ip.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
	datagrams, err := gonet.DialUDP(t.ip, &local, nil, ipv4.ProtocolNumber)
	if err != nil {
		return err
	}
	streams, err := gonet.ListenTCP(t.ip, local, ipv4.ProtocolNumber)
	if err != nil {
		return err
	}
	s.sockets = append(s.sockets, datagrams, streams)
	s.serveAt(Address, datagrams, streams)
	go t.passAnswers(s.ctx, device.Tap(Address, t.take))
	return nil
}

func (t *tap) take(data []byte) {
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	t.link.InjectInbound(ipv4.ProtocolNumber, packet)
	packet.DecRef()
}

func (t *tap) passAnswers(ctx context.Context, answer func(packet []byte)) {
	for packet := t.link.ReadContext(ctx); packet != nil; packet = t.link.ReadContext(ctx) {
		answer(slices.Concat(packet.AsSlices()...))
		packet.DecRef()
	}
}

func (t *tap) Close() error {
	t.ip.Close()
	t.link.Close()
	return nil
}
