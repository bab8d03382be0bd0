package worker

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// The heap may grow between collections by a percentage in this range. It is mostly
// rosters, which on a full host are too large to double, and are quick to mark.
const leastGrowth, mostGrowth = 10, 400

// besidesRosters is room for all else that a worker holds while its machines fetch theirs.
const besidesRosters = 1 << 30

// warmHeap touches the memory that the heap will use between collections, so
// that the host's first-touch faults fall outside the timed part.
func warmHeap() {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	const piece = 32 << 10
	var filler [][]byte
	for range (memory.NextGC - memory.HeapAlloc) / piece {
		filler = append(filler, bytes.Repeat([]byte{1}, piece))
	}
	runtime.KeepAlive(filler)
	runtime.GC()
}

// prepareHeap asks for huge pages for a heap that is about to grow by so many
// bytes. Without them, filling 40 GB is ten million page faults.
func prepareHeap(setup Setup) {
	if space := make([]byte, setup.HeapBytes); len(space) > 0 {
		_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // only a hint; the memory is untouched, and is reused once freed
	}
	runtime.GC()
	growth := heapGrowth(setup.HostHeapBytes)
	debug.SetGCPercent(growth)
	if setup.RosterBytes > besidesRosters {
		go expectRosters(setup.RosterBytes, growth)
	}
}

// expectRosters lets the heap grow straight to the size that it will have with
// the machines' rosters. Else it would be collected twenty times on the way.
func expectRosters(size, growth int) {
	limit := debug.SetMemoryLimit(int64(size + size*growth/100 + besidesRosters))
	debug.SetGCPercent(-1)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for metrics.Read(live); live[0].Value.Uint64() < uint64(size)*9/10; metrics.Read(live) {
		time.Sleep(50 * time.Millisecond)
	}
	debug.SetGCPercent(growth)
	debug.SetMemoryLimit(limit)
}

// heapGrowth lets heaps of so many bytes in all grow to three quarters of the host's memory.
// A collection holds up all of a worker's machines at once, as none does on a real fleet.
func heapGrowth(onHost int) (percent int) {
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) != nil {
		return leastGrowth
	}
	room := int(host.Totalram) * int(host.Unit) / 4 * 3
	return min(max(100*room/max(onHost, 1)-100, leastGrowth), mostGrowth)
}
