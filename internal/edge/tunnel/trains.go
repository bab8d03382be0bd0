package tunnel

import (
	"net/netip"
	"time"

	"golang.zx2c4.com/wireguard/conn"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
)

// A BatchSocket is the kind of socket that WireGuard has here, for a relay to forward on.
// Send and Close may be called from anywhere, and Receive from one goroutine.
type BatchSocket struct {
	bind     transport
	receive  conn.ReceiveFunc
	buffers  [][]byte
	sizes    []int
	from     []conn.Endpoint
	silences silences
}

// OpenBatchSocket opens a UDP port. The arguments mean what Config.Network and Config.Listen do.
func OpenBatchSocket(network sockets.Network, address netip.AddrPort) (*BatchSocket, error) {
	const room = 2048 // for one datagram
	s := &BatchSocket{bind: &systemBind{pace: pace{buffer: sendBuffer}}, silences: silences{of: map[netip.AddrPort]*silence{}}}
	if network == nil && address.Addr().IsLoopback() {
		network = sockets.OS{}
	}
	if network != nil {
		s.bind = &plainBind{network: network, ip: address.Addr()}
	}
	receivers, _, err := s.bind.Open(address.Port())
	if err != nil {
		return nil, err
	}
	if socket, can := s.bind.opened().(sendControl); can {
		_ = socket.SetWriteBuffer(sendBuffer) // it fails only if closed
	}
	batch := s.bind.BatchSize()
	s.receive, s.sizes, s.from = receivers[0], make([]int, batch), make([]conn.Endpoint, batch)
	for range batch {
		s.buffers = append(s.buffers, make([]byte, room))
	}
	return s, nil
}

// Receive waits for datagrams, and fills both lists from their start. The datagrams last until the next call.
func (s *BatchSocket) Receive(datagrams [][]byte, origins []lane.Origin) ([][]byte, []lane.Origin, error) {
	n, err := s.receive(s.buffers, s.sizes, s.from)
	datagrams, origins = datagrams[:0], origins[:0]
	for i := range n {
		datagrams = append(datagrams, s.buffers[i][:s.sizes[i]])
		origins = append(origins, lane.Origin{From: addressOf(s.from[i]), At: s.from[i].SrcIP()})
		if i == 0 || origins[i] != origins[i-1] {
			s.silences.heard(origins[i].From)
		}
	}
	return datagrams, origins, err
}

// Send sends datagrams, none of them empty, from the address that their receiver has called.
func (s *BatchSocket) Send(to lane.Origin, datagrams [][]byte) error {
	return s.bind.send(datagrams, &endpoint{to: to.From, source: to.At}, s.silences.sending(to.From, time.Now()))
}

// Close ends Receive with net.ErrClosed.
func (s *BatchSocket) Close() error { return s.bind.Close() }
