package tunnel

import (
	"net"
	"net/netip"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
)

// A relay's datagrams mostly come one to a train, so it reads more trains at once than a machine does.
const relayTrainsAtOnce = 64

// A BatchSocket is the kind of socket that WireGuard has here, for a relay to forward on.
// Send and Close may be called from anywhere, and Receive from one goroutine.
type BatchSocket struct {
	bind    transport
	receive receiveFunc
	buffers [][]byte
	sizes   []int
	from    []conn.Endpoint
	// silences is shared by the sockets of a port, since a receiver may answer at any of them.
	silences *silences
	// many and reader are nil unless the socket is the system's.
	many   *manySender
	reader *trainReader
}

// A Run is datagrams for one receiver, none of them empty.
type Run struct {
	To        lane.Origin
	Datagrams [][]byte
}

// OpenBatchSockets opens up to count sockets on one UDP port. The system gives all of a sender's datagrams
// to the same socket, so they keep their order. Network and address mean what Config.Network and Config.Listen do.
func OpenBatchSockets(network sockets.Network, address netip.AddrPort, count int) ([]*BatchSocket, error) {
	shared := &silences{of: map[netip.AddrPort]*silence{}}
	if network == nil && address.Addr().IsLoopback() {
		network = sockets.OS{}
	}
	if network != nil {
		bind := &plainBind{network: network, ip: address.Addr()}
		receivers, _, err := bind.Open(address.Port())
		if err != nil {
			return nil, err
		}
		return []*BatchSocket{newBatchSocket(bind, receivers[0], shared)}, nil
	}
	// The first socket shares its port only once it is bound. So it still fails on a port that is taken, and so does another program after it.
	first, err := listenEverywhere(address.Port(), tuneSocket)
	if err != nil {
		return nil, err
	}
	if raw, err := first.SyscallConn(); err == nil {
		_ = raw.Control(sharePort) // or else it stays the only one
	}
	opened := []*BatchSocket{systemBatchSocket(first, shared)}
	for range count - 1 { // fewer are only slower
		if next, err := listenEverywhere(sockets.AddrPort(first.LocalAddr()).Port(), func(fd uintptr) { tuneSocket(fd); sharePort(fd) }); err == nil {
			opened = append(opened, systemBatchSocket(next, shared))
		}
	}
	return opened, nil
}

func sharePort(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

func systemBatchSocket(socket *net.UDPConn, shared *silences) *BatchSocket {
	bind := &systemBind{pace: pace{buffer: sendBuffer}}
	bind.socket.Store(socket)
	reader := newTrainReader(socket, &bind.thaw, relayTrainsAtOnce)
	s := newBatchSocket(bind, reader.receive, shared)
	s.reader, s.many = reader, &manySender{bind: bind, socket: socket, batches: ipv4.NewPacketConn(socket)}
	return s
}

func newBatchSocket(bind transport, receive receiveFunc, shared *silences) *BatchSocket {
	const room = 2048 // for one datagram
	if socket, can := bind.opened().(sendControl); can {
		_ = socket.SetWriteBuffer(sendBuffer) // it fails only if closed
	}
	batch := bind.BatchSize()
	s := &BatchSocket{bind: bind, receive: receive, sizes: make([]int, batch), from: make([]conn.Endpoint, batch), silences: shared}
	for range batch {
		s.buffers = append(s.buffers, make([]byte, room))
	}
	return s
}

// Receive waits for datagrams, and fills both lists from their start. The datagrams last until the next call.
func (s *BatchSocket) Receive(datagrams [][]byte, origins []lane.Origin) ([][]byte, []lane.Origin, error) {
	n, err := s.receive(s.buffers, s.sizes, s.from)
	datagrams, origins = datagrams[:0], origins[:0]
	for i := range n {
		datagrams = append(datagrams, s.buffers[i][:s.sizes[i]])
		origins = append(origins, lane.Origin{From: addressOf(s.from[i]), At: s.from[i].SrcIP()})
	}
	s.silences.heard(origins)
	return datagrams, origins, err
}

// Waited returns how long ago the last datagram that Receive gave reached the host, or zero if that is unknown.
func (s *BatchSocket) Waited() time.Duration {
	if s.reader == nil || s.reader.arrived.IsZero() {
		return 0
	}
	return max(0, time.Since(s.reader.arrived))
}

// Send sends each run from the address that its receiver has called, with few system calls. What cannot be sent is dropped, as if it were lost.
func (s *BatchSocket) Send(runs []Run) {
	if len(runs) == 0 {
		return
	}
	rations := s.silences.sending(runs, time.Now())
	if s.many != nil {
		s.many.send(runs, rations)
		return
	}
	for i, run := range runs {
		_ = s.bind.send(run.Datagrams, &endpoint{to: run.To.From, source: run.To.At}, rations[i])
	}
}

// Close ends Receive with net.ErrClosed.
func (s *BatchSocket) Close() error { return s.bind.Close() }
