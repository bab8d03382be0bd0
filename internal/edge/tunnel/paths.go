package tunnel

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/protocol/circuit/lane"
)

// WireGuard knows a relayed peer by a stand-in address. A pathBind, just above the socket, turns that
// into a relay's address and a tag, frames on a link, or a direct address, and back. Nothing above it knows of relays.

// maxDelivered bounds the batches from links that wait for WireGuard.
const maxDelivered = 256

// A pathTable holds the paths of the peers that have stand-ins.
type pathTable struct {
	mu        sync.RWMutex
	byStandIn map[netip.AddrPort][]lane.Path
	// byWay has the sender that WireGuard is to see.
	byWay map[way]*endpoint
}

// A way is where datagrams come from, and their tag if that is a relay.
type way struct {
	address netip.AddrPort
	tag     lane.Tag
}

// SetPaths says how the peer at a stand-in address is reached. It is sent to by the last path, and heard on all.
// Paths let nothing in: the peer must be added too. No peer can take over a way that is another's.
func (t *Tunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	table := &t.paths
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.byWay == nil {
		table.byStandIn, table.byWay = map[netip.AddrPort][]lane.Path{}, map[way]*endpoint{}
	}
	for _, old := range table.byStandIn[standIn] {
		if known, found := table.byWay[way{old.To, old.Tag}]; found && known.to == standIn {
			delete(table.byWay, way{old.To, old.Tag})
		}
	}
	delete(table.byStandIn, standIn)
	for _, path := range paths {
		table.byStandIn[standIn] = paths
		if _, taken := table.byWay[way{path.To, path.Tag}]; !taken && !path.Unproved && (path.Tag != 0 || t.addedAt[path.To] == nil) {
			table.byWay[way{path.To, path.Tag}] = &endpoint{to: standIn}
		}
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

type pathBind struct {
	transport
	tunnel    *Tunnel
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
	return &pathBind{transport: under, tunnel: t, table: &t.paths, delivered: make(chan delivery, maxDelivered)}
}

func (b *pathBind) Open(port uint16) ([]receiveFunc, uint16, error) {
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
				if datagram := datagrams[j][:sizes[j]]; len(datagram) == 0 || datagram[0] != device.MessageTransportType && b.tunnel.takeContact(datagram, from[j]) ||
					b.recallSender(datagram, from[j]) {
					sizes[j] = 0
				} else {
					sizes[j], from[j] = b.table.identify(datagram, from[j])
				}
			}
			return n, err
		}
	}
	return receivers, port, nil
}

// identify takes off a datagram's tag, and returns the size and the sender that WireGuard is to see. The size is zero if it must not see it.
func (table *pathTable) identify(datagram []byte, from conn.Endpoint) (int, conn.Endpoint) {
	by := way{addressOf(from), lane.TagOf(datagram)}
	table.mu.RLock()
	known, found := table.byWay[by]
	table.mu.RUnlock()
	switch {
	case !found && by.tag == 0 && !lane.IsStandIn(by.address):
		return len(datagram), from
	case found && lane.IsWireGuard(datagram):
		lane.Tag(0).Mark(datagram)
		return len(datagram), known
	}
	return 0, from
}

// takeDelivered returns datagrams that came on links, if any wait. They may have waited out a freeze there.
func (b *pathBind) takeDelivered(datagrams [][]byte, sizes []int, from []conn.Endpoint) (n int) {
	if len(b.unread.datagrams) == 0 {
		select {
		case b.unread = <-b.delivered:
			b.awaitNews()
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
	last := len(paths) - 1
	for _, path := range paths[:last] {
		if path.Trial && datagrams[0][0] != device.MessageTransportType {
			_ = b.sendOn(path, datagrams, nil) // the path may well not work
		}
	}
	return b.sendOn(paths[last], datagrams, within)
}

func (b *pathBind) sendOn(path lane.Path, datagrams [][]byte, within *ration) error {
	if !path.Bound {
		path.Carry(datagrams)
		return nil
	}
	if datagrams[0][0] != device.MessageTransportType { // a handshake's datagram may be kept, and sent again
		datagrams = [][]byte{slices.Clone(datagrams[0])}
	}
	path.Tag.Mark(datagrams...)
	return b.transport.send(datagrams, &endpoint{to: path.To, source: path.At}, within)
}
