// Package userspace puts a machine on the mesh without root.
//
// A Stack is a TCP/IP stack inside the process. Other programs reach the mesh
// through its SOCKS5 proxy or a forwarded port, and the mesh reaches only the
// local ports that are exposed.
package userspace

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
)

const nic = 1

// A Stack is a tunnel.Device.
type Stack struct {
	ip   *stack.Stack
	link *link
	pool pool

	maxConnections int
	// maxSessions bounds all listeners together. A session takes a file, and the agent needs some to hear of revocations.
	maxSessions int
	probeEvery  time.Duration
	maxProbes   int

	// alive ends at Close, and takes relays with it.
	alive context.Context
	end   context.CancelFunc

	mu       sync.Mutex
	address  tcpip.Address
	services []*service
}

var (
	_ tunnel.Device      = (*Stack)(nil)
	_ tunnel.Connections = (*Stack)(nil)
)

// New returns a Stack that has no address yet.
func New() (*Stack, error) {
	s := &Stack{
		ip: stack.New(stack.Options{
			NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
			TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, icmp.NewProtocol4},
			HandleLocal:        true,
		}),
		link: &link{Endpoint: channel.New(0, tunnel.MTU, "")},

		maxConnections: maxConnections,
		maxSessions:    sockets.MaxOpen() / 4 * 3,
		probeEvery:     probeEvery,
		maxProbes:      maxProbes,
	}
	s.link.SupportedGSOKind = stack.GVisorGSOSupported // TCP works on large segments, and cuts them up last
	for _, option := range []tcpip.SettableTransportProtocolOption{
		new(tcpip.TCPSACKEnabled(true)),
		new(tcpip.TCPRecovery(0)), // RACK is faster at steady loss, but can stop a sender's timer for good: see journal/userspace-tcp-under-loss.md
		&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: smallBuffer, Max: largeBuffer},
		&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: smallBuffer, Max: largeBuffer},
	} {
		if err := s.ip.SetTransportProtocolOption(tcp.ProtocolNumber, option); err != nil {
			return nil, fmt.Errorf("cannot set up TCP: %s", err)
		}
	}
	if err := s.ip.CreateNIC(nic, s.link); err != nil {
		return nil, fmt.Errorf("cannot set up the userspace interface: %s", err)
	}
	s.ip.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
	s.alive, s.end = context.WithCancel(context.Background())
	return s, nil
}

// A link hands the stack's packets straight to the tunnel.
type link struct {
	*channel.Endpoint
	send atomic.Pointer[func(packets [][]byte)]
}

func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	if send := l.send.Load(); send != nil {
		for _, packet := range packets.AsSlice() {
			view := packet.ToView()
			widenWindow(view.AsSlice())
			(*send)([][]byte{view.AsSlice()})
			view.Release()
		}
	}
	return packets.Len(), nil
}

// Start implements tunnel.Device.
func (s *Stack) Start(send func(packets [][]byte)) { s.link.send.Store(&send) }

// SetAddress implements tunnel.Device.
func (s *Stack) SetAddress(address netip.Addr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.ip.RemoveAddress(nic, s.address) // the first time there is none
	s.address = tcpip.AddrFromSlice(address.AsSlice())
	next := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: s.address.WithPrefix()}
	if err := s.ip.AddProtocolAddress(nic, next, stack.AddressProperties{}); err != nil {
		return fmt.Errorf("userspace interface: %s", err)
	}
	return nil
}

// Write implements tunnel.Device.
func (s *Stack) Write(buffers [][]byte, offset int) (int, error) {
	for _, b := range buffers {
		s.makeWayFor(b[offset:])
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(b[offset:])})
		s.link.InjectInbound(ipv4.ProtocolNumber, packet)
		packet.DecRef()
	}
	return len(buffers), nil
}

// Close resets every connection, and closes the listeners that were passed in.
func (s *Stack) Close() error {
	s.end()
	s.mu.Lock()
	for _, v := range s.services {
		v.listener.Close()
	}
	s.services = nil
	s.mu.Unlock()
	s.ip.Close()
	return nil
}
