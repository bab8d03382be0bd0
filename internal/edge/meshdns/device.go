package meshdns

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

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
)

// Address is where a host with a TUN device finds its server. It is the one mesh address that no machine has.
var Address = netip.AddrPortFrom(trust.MeshPrefix.Addr(), 53)

// A Tap takes the packets for Address out of those that a host sends into its TUN device, and answers them from
// a TCP/IP stack of its own. So the server takes no port of the host's, and no packet from a peer can reach it.
type Tap struct {
	ip   *stack.Stack
	link *channel.Endpoint
	// own is the machine's mesh address, which is the only one that may ask.
	own  atomic.Pointer[tcpip.Address]
	stop func()
}

// Tap starts to serve Address, and writes the answers to a device.
func (s *Server) Tap(device tunnel.Device) (*Tap, error) {
	const nic = 1
	t := &Tap{link: channel.New(maxWaiting, tunnel.MTU, ""), ip: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})}
	local := tcpip.FullAddress{NIC: nic, Addr: tcpip.AddrFrom4(Address.Addr().As4()), Port: Address.Port()}
	failure := t.ip.CreateNIC(nic, t.link)
	if failure == nil {
		failure = t.ip.AddProtocolAddress(nic, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: local.Addr.WithPrefix()}, stack.AddressProperties{})
	}
	if failure != nil {
		return nil, fmt.Errorf("cannot set up the DNS server's interface: %s", failure)
	}
	t.ip.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
	datagrams, err := gonet.DialUDP(t.ip, &local, nil, ipv4.ProtocolNumber)
	if err != nil {
		return nil, err
	}
	streams, err := gonet.ListenTCP(t.ip, local, ipv4.ProtocolNumber)
	if err != nil {
		return nil, err
	}
	t.stop = s.serve(datagrams, streams)
	go t.writeAnswers(device)
	return t, nil
}

func (t *Tap) writeAnswers(device tunnel.Device) {
	const offset = 16 // the device puts its header there
	for {
		packet := t.link.ReadContext(context.Background())
		if packet == nil {
			return // the link is closed
		}
		framed := slices.Concat(append([][]byte{make([]byte, offset)}, packet.AsSlices()...)...)
		packet.DecRef()
		_, _ = device.Write([][]byte{framed}, offset) // the client asks again
	}
}

// Allow lets the machine's mesh address ask. Nobody may before that.
func (t *Tap) Allow(own netip.Addr) { t.own.Store(new(tcpip.AddrFromSlice(own.AsSlice()))) }

// Before returns a function that takes the packets for Address, and passes the rest to send.
func (t *Tap) Before(send func(packets [][]byte)) func(packets [][]byte) {
	server := tcpip.AddrFrom4(Address.Addr().As4())
	return func(packets [][]byte) {
		rest := packets[:0]
		for _, packet := range packets {
			if header.IPVersion(packet) == header.IPv4Version && len(packet) >= header.IPv4MinimumSize && header.IPv4(packet).DestinationAddress() == server {
				t.take(packet)
			} else {
				rest = append(rest, packet)
			}
		}
		if len(rest) > 0 {
			send(rest)
		}
	}
}

func (t *Tap) take(ip header.IPv4) {
	if own := t.own.Load(); own != nil && ip.SourceAddress() == *own {
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(ip)})
		t.link.InjectInbound(ipv4.ProtocolNumber, packet)
		packet.DecRef()
	}
}

// Close stops the answers.
func (t *Tap) Close() {
	t.stop()
	t.ip.Close()
	t.link.Close()
}
