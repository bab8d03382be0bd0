package circuit

import (
	"slices"
	"sync/atomic"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// maxQueued is the bytes that a Queue lets wait for the node.
	maxQueued = 1 << 20
	// queuedOverhead is charged for each datagram, so that tiny ones count.
	queuedOverhead = 128
	// maxCarriedBacklog is the backlog at which a link drops datagrams, as a full line would.
	maxCarriedBacklog = 256 << 10
)

// A Queue brings datagrams from other goroutines into a node's callbacks. It drops them while
// the node is behind, so traffic cannot hold up a denial for long. The zero value is ready.
type Queue struct{ bytes atomic.Int64 }

// Post calls handle with copies of the datagrams.
func (q *Queue) Post(env node.Env, datagrams [][]byte, handle func([][]byte)) {
	if q.bytes.Load() >= maxQueued {
		return
	}
	copies, size := make([][]byte, len(datagrams)), int64(0)
	for i, datagram := range datagrams {
		copies[i] = slices.Clone(datagram)
		size += int64(len(datagram)) + queuedOverhead
	}
	q.bytes.Add(size)
	env.Post(func() {
		q.bytes.Add(-size)
		handle(copies)
	})
}

// Carriable removes from a list whatever is not a datagram of WireGuard's.
func Carriable(datagrams [][]byte) [][]byte {
	return slices.DeleteFunc(datagrams, func(d []byte) bool { return !lane.IsWireGuard(d) })
}

// Carry sends datagrams on a link, unless it is backed up.
func Carry(link node.Link, datagrams [][]byte) {
	datagrams = slices.DeleteFunc(datagrams, func(d []byte) bool { return len(d) > wire.MaxCarriedSize })
	for batch := range slices.Chunk(datagrams, wire.MaxCarried) {
		if link.Backlog() < maxCarriedBacklog {
			node.Send(link, &wire.Carried{Datagrams: batch})
		}
	}
}
