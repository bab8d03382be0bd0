package meshdns

import (
	"cmp"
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

const nic = 1

// A Tap is a TCP/IP stack of the server's own inside a TUN device, so that it takes no port of the host's.
type Tap struct {
	server *Server
	device *kernel.Device
	ip     *stack.Stack
	link   *channel.Endpoint
	// served are the addresses that have sockets, and own is Address if it is among them.
	served, own []netip.Addr
}

// Tap enters a device that has not been started, and if asked to, serves Address there.
func (s *Server) Tap(device *kernel.Device, atAddress bool) (*Tap, error) {
	t := &Tap{server: s, device: device, link: channel.New(maxWaiting, tunnel.MTU, ""), ip: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})}
	s.sockets = append(s.sockets, t)
	if failure := t.ip.CreateNIC(nic, t.link); failure != nil {
		return nil, fmt.Errorf("cannot set up the DNS server's interface: %s", failure)
	}
	t.ip.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
	if atAddress {
		if err := t.listen(Address.Addr(), s.at(Address)); err != nil {
			return nil, err
		}
		t.own = []netip.Addr{Address.Addr()}
	}
	go t.passAnswers(s.ctx, device.Tap(t.take))
	return t, t.StandIn(nil)
}

// StandIn takes the queries that the host sends or forwards to some resolvers at mesh addresses, in place of those of the last call, and asks those resolvers itself.
// So nothing but queries for outside names reaches them. Only one goroutine may call it.
func (t *Tap) StandIn(resolvers []netip.Addr) (err error) {
	for _, address := range resolvers {
		if !slices.Contains(t.served, address) {
			err = cmp.Or(err, t.listen(address, role{t.server.refuseMeshNames, only(netip.AddrPortFrom(address, Address.Port()))}))
		}
	}
	t.device.TapAt(t.own, resolvers)
	return err
}

// listen opens sockets that last as long as the tap.
func (t *Tap) listen(address netip.Addr, r role) error {
	t.served = append(t.served, address)
	local := tcpip.FullAddress{NIC: nic, Addr: tcpip.AddrFrom4(address.As4()), Port: Address.Port()}
	if failure := t.ip.AddProtocolAddress(nic, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: local.Addr.WithPrefix()}, stack.AddressProperties{}); failure != nil {
		return fmt.Errorf("cannot serve DNS at %s: %s", address, failure)
	}
	datagrams, err := gonet.DialUDP(t.ip, &local, nil, ipv4.ProtocolNumber)
	if err != nil {
		return err
	}
	context.AfterFunc(t.server.ctx, func() { datagrams.Close() })
	streams, err := gonet.ListenTCP(t.ip, local, ipv4.ProtocolNumber)
	if err != nil {
		return err
	}
	context.AfterFunc(t.server.ctx, func() { streams.Close() })
	t.server.serve(r, datagrams, streams)
	return nil
}

func (t *Tap) take(data []byte) {
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(data)})
	t.link.InjectInbound(ipv4.ProtocolNumber, packet)
	packet.DecRef()
}

func (t *Tap) passAnswers(ctx context.Context, answer func(packet []byte)) {
	for packet := t.link.ReadContext(ctx); packet != nil; packet = t.link.ReadContext(ctx) {
		answer(slices.Concat(packet.AsSlices()...))
		packet.DecRef()
	}
}

// Close ends all its sockets.
func (t *Tap) Close() error {
	t.ip.Close()
	t.link.Close()
	return nil
}
