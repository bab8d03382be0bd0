package userspace

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"meshlock/internal/core/trust"
)

const (
	// A quiet connection is probed this often. A peer that has restarted resets
	// it at the first probe, and one that has vanished gets maxProbes, which is as long as the stack repeats a segment.
	probeEvery = 15 * time.Second
	maxProbes  = 60
)

// A meshConn keeps the endpoint that gonet hides, which alone can send a reset.
type meshConn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	buffers
}

func (s *Stack) newConn(endpoint tcpip.Endpoint, queue *waiter.Queue) *meshConn {
	// These fail only for an endpoint that is not TCP's.
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(s.probeEvery)))
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(s.probeEvery)))
	_ = endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, s.maxProbes)
	endpoint.SocketOptions().SetKeepAlive(true)
	c := &meshConn{TCPConn: gonet.NewTCPConn(queue, endpoint), endpoint: endpoint, buffers: buffers{pool: &s.pool}}
	s.pool.add(c)
	return c
}

// SetLinger is as for a net.TCPConn.
func (c *meshConn) SetLinger(seconds int) error {
	c.endpoint.SocketOptions().SetLinger(tcpip.LingerOption{Enabled: seconds >= 0, Timeout: time.Duration(seconds) * time.Second})
	return nil
}

func (c *meshConn) progress() progress {
	switch tcp.EndpointState(c.endpoint.State()) {
	case tcp.StateError, tcp.StateClose:
		return over
	case tcp.StateFinWait2, tcp.StateTimeWait:
		return delivered
	default:
		return sending
	}
}

// endedBefore reports whether the whole stream had arrived when the connection failed, and was kept.
// Closing or aborting it here drops what is unread. Of the stack's errors gonet passes on only the text.
func (c *meshConn) endedBefore(failure error) bool {
	endpoint := c.endpoint.(*tcp.Endpoint)
	endpoint.LockUser()
	defer endpoint.UnlockUser()
	aborted := endpoint.EndpointState() == tcp.StateError && strings.HasSuffix(failure.Error(), new(tcpip.ErrAborted).String())
	return endpoint.RcvClosed && !aborted && !c.closed.Load()
}

// Dial opens a TCP connection to a mesh address.
func (s *Stack) Dial(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	if !trust.MeshPrefix.Contains(to.Addr()) {
		return nil, fmt.Errorf("network is unreachable: %s is not a mesh address", to.Addr())
	}
	queue := new(waiter.Queue)
	endpoint, problem := s.ip.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, queue)
	if problem != nil {
		return nil, errors.New(problem.String())
	}
	entry, settled := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)

	problem = endpoint.Connect(tcpip.FullAddress{NIC: nic, Addr: tcpip.AddrFrom4(to.Addr().As4()), Port: to.Port()})
	if _, started := problem.(*tcpip.ErrConnectStarted); started {
		select {
		case <-ctx.Done():
			endpoint.Abort()
			return nil, ctx.Err()
		case <-settled:
			problem = endpoint.LastError()
		}
	}
	if problem != nil {
		endpoint.Close()
		return nil, fmt.Errorf("cannot connect to %s: %s", to, problem)
	}
	return s.newConn(endpoint, queue), nil
}

// makeWayFor ends the wait that follows a closed connection, if a packet opens one with the same ports. The
// stack would ignore it for a minute unless its number is higher, and a caller that has restarted draws those afresh.
func (s *Stack) makeWayFor(ip header.IPv4) {
	segment := tcpIn(ip)
	if segment == nil || segment.Flags()&(header.TCPFlagSyn|header.TCPFlagAck|header.TCPFlagRst) != header.TCPFlagSyn {
		return
	}
	id := stack.TransportEndpointID{
		LocalAddress: ip.DestinationAddress(), LocalPort: segment.DestinationPort(), RemoteAddress: ip.SourceAddress(), RemotePort: segment.SourcePort(),
	}
	if old, ok := s.ip.FindTransportEndpoint(ipv4.ProtocolNumber, tcp.ProtocolNumber, id, nic).(*tcp.Endpoint); ok && old.EndpointState() == tcp.StateTimeWait && !s.pool.inUse(old) {
		old.Abort()
	}
}

type meshListener struct {
	*gonet.TCPListener
	stack    *Stack
	endpoint tcpip.Endpoint
	queue    *waiter.Queue
}

// Listen accepts TCP connections to a port of this machine's mesh address.
func (s *Stack) Listen(port uint16) (net.Listener, error) {
	queue := new(waiter.Queue)
	endpoint, problem := s.ip.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, queue)
	if problem != nil {
		return nil, errors.New(problem.String())
	}
	if problem = endpoint.Bind(tcpip.FullAddress{Port: port}); problem == nil {
		problem = endpoint.Listen(s.maxConnections)
	}
	if problem != nil {
		endpoint.Close()
		return nil, fmt.Errorf("cannot listen on mesh port %d: %s", port, problem)
	}
	return &meshListener{gonet.NewTCPListener(s.ip, queue, endpoint), s, endpoint, queue}, nil
}

func (l *meshListener) Accept() (net.Conn, error) {
	entry, arrived := waiter.NewChannelEntry(waiter.ReadableEvents)
	l.queue.EventRegister(&entry)
	defer l.queue.EventUnregister(&entry)
	for {
		switch endpoint, queue, problem := l.endpoint.Accept(nil); problem.(type) {
		case nil:
			return l.stack.newConn(endpoint, queue), nil
		case *tcpip.ErrWouldBlock:
			<-arrived
		default:
			return nil, net.ErrClosed
		}
	}
}
