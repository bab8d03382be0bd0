package tunnel

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"

	"meshlock/internal/protocol/circuit/lane"
)

// WireGuard knows a relayed peer by a stand-in address. A pathBind, just above the socket, turns that
// into a relay's address and a tag or into frames on a link, and back. Nothing above it knows of relays.

// maxDelivered bounds the batches from links that wait for WireGuard.
const maxDelivered = 256

// A pathTable holds the relayed peers' paths.
type pathTable struct {
	mu        sync.RWMutex
	byStandIn map[netip.AddrPort][]lane.Path
	byTag     map[relayTag]arrival
}

type relayTag struct {
	relay netip.AddrPort
	tag   lane.Tag
}

// An arrival is what becomes of the datagrams that come with one tag.
type arrival struct {
	from   *endpoint
	echoed func([]byte)
}

// SetPaths says how the peer at a stand-in address is reached. It is sent to by the last path, and heard on all.
// Paths let nothing in: the peer must be added too.
func (t *Tunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) {
	table := &t.paths
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.byTag == nil {
		table.byStandIn, table.byTag = map[netip.AddrPort][]lane.Path{}, map[relayTag]arrival{}
	}
	for _, old := range table.byStandIn[standIn] {
		delete(table.byTag, relayTag{old.Relay, old.Tag})
	}
	delete(table.byStandIn, standIn)
	for _, path := range paths {
		table.byStandIn[standIn] = paths
		table.byTag[relayTag{path.Relay, path.Tag}] = arrival{&endpoint{to: standIn}, path.Echoed}
	}
}

func (t *Tunnel) runningBind() *pathBind {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.engine == nil {
		return nil
	}
	bind, _ := t.engine.bind.(*pathBind)
	return bind
}

// Deliver gives WireGuard datagrams that came on a link from the peer at a stand-in address. It keeps them, and never blocks.
func (t *Tunnel) Deliver(standIn netip.AddrPort, datagrams [][]byte) {
	if b := t.runningBind(); b != nil && len(datagrams) > 0 {
		select {
		case b.delivered <- delivery{&endpoint{to: standIn}, datagrams}:
			b.setReadDeadline(time.Unix(1, 0))
		default:
		}
	}
}

// Knock sends a relay a datagram from WireGuard's socket, if that is open. It never blocks.
func (t *Tunnel) Knock(relay netip.AddrPort, datagram []byte) {
	if b := t.runningBind(); b != nil {
		go func() { _ = b.transport.send([][]byte{datagram}, &endpoint{to: relay}, nil) }() // as if it were lost
	}
}

type pathBind struct {
	transport
	table     *pathTable
	delivered chan delivery
	// unread belongs to the socket's one reader.
	unread delivery
}

type delivery struct {
	from      *endpoint
	datagrams [][]byte
}

func (t *Tunnel) withPaths(under transport) *pathBind {
	return &pathBind{transport: under, table: &t.paths, delivered: make(chan delivery, maxDelivered)}
}

func (b *pathBind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	receivers, port, err := b.transport.Open(port)
	if err != nil {
		return nil, 0, err
	}
	for i, receive := range receivers {
		receivers[i] = func(datagrams [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
			if n := b.takeDelivered(datagrams, sizes, from); n > 0 {
				return n, nil
			}
			n, err := receive(datagrams, sizes, from)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				b.setReadDeadline(time.Time{})
				return 0, nil
			}
			for j := range n {
				if datagram := datagrams[j][:sizes[j]]; lane.TagOf(datagram) != 0 {
					sizes[j], from[j] = b.table.untag(datagram, from[j])
				} else if lane.IsStandIn(addressOf(from[j])) {
					sizes[j] = 0
				}
			}
			return n, err
		}
	}
	return receivers, port, nil
}

// untag returns the size and the sender that WireGuard is to see of a datagram with a tag. The size is zero if it must not see it.
func (table *pathTable) untag(datagram []byte, from conn.Endpoint) (int, conn.Endpoint) {
	table.mu.RLock()
	known, found := table.byTag[relayTag{addressOf(from), lane.TagOf(datagram)}]
	table.mu.RUnlock()
	switch {
	case found && lane.IsWireGuard(datagram):
		lane.Tag(0).Mark(datagram)
		return len(datagram), known.from
	case found && lane.IsKnock(datagram):
		known.echoed(datagram)
	}
	return 0, from
}

// takeDelivered returns datagrams that came on links, if any wait.
func (b *pathBind) takeDelivered(datagrams [][]byte, sizes []int, from []conn.Endpoint) (n int) {
	if len(b.unread.datagrams) == 0 {
		select {
		case b.unread = <-b.delivered:
		default:
		}
	}
	for ; n < min(len(datagrams), len(b.unread.datagrams)); n++ {
		sizes[n], from[n] = copy(datagrams[n], b.unread.datagrams[n]), b.unread.from
	}
	b.unread.datagrams = b.unread.datagrams[n:]
	return n
}

// setReadDeadline is how a delivery wakes the socket's reader. A second reader would cost every machine 8 MiB of buffers.
func (b *pathBind) setReadDeadline(deadline time.Time) {
	if socket := b.opened(); socket != nil {
		_ = socket.SetReadDeadline(deadline) // it fails only if closed
	}
}

func (b *pathBind) send(datagrams [][]byte, to conn.Endpoint, within *ration) error {
	if !lane.IsStandIn(addressOf(to)) {
		return b.transport.send(datagrams, to, within)
	}
	b.table.mu.RLock()
	paths := b.table.byStandIn[addressOf(to)]
	b.table.mu.RUnlock()
	if len(paths) == 0 {
		return nil
	}
	path := paths[len(paths)-1]
	if !path.Bound {
		path.Carry(datagrams)
		return nil
	}
	if datagrams[0][0] != device.MessageTransportType { // a handshake's datagram may be kept, and sent again
		datagrams = [][]byte{slices.Clone(datagrams[0])}
	}
	path.Tag.Mark(datagrams...)
	return b.transport.send(datagrams, &endpoint{to: path.Relay}, within)
}
