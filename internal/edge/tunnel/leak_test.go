package tunnel_test

import (
	"runtime"
	"testing"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// WireGuard frees a peer's queues, 16 KiB, from finalizers. So they outlive a
// collection, and a heap profile cannot tell them from a leak.
func TestRemovedPeersLeaveNoMemoryBehind(t *testing.T) {
	const contacts, mostEach = 1000, 4 << 10
	heap := func() int64 {
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	a, b := connected(t)
	before := heap()
	for range contacts {
		a.RemovePeer(b.Peer.Address)
		b.RemovePeer(a.Peer.Address)
		tunneltest.Contact(a.End, b.End)
		exchange(a, b)
	}
	edgetest.Eventually(t, "the peers' memory is freed", func() bool { return heap()-before < contacts*mostEach })
}
