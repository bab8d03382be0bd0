// Package heap paces the garbage collector of a process that holds thousands of machines.
package heap

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A heap may grow between collections by a percentage in this range. It is mostly
	// rosters, which on a full host are too large to double, and are quick to mark.
	leastGrowth, mostGrowth = 10, 400
	// hostPercent is the part of a host's memory that its workers' heaps may fill.
	hostPercent = 62
)

// A Plan says in bytes what a process can expect.
type Plan struct {
	// Own is about how much its machines will hold, and Host all those on its host.
	Own, Host int
	// Rosters is the part of Own that is rosters.
	Rosters int
	// Cap, if set, is the most that the heaps on its host may fill together.
	Cap int
}

// Warm touches the memory that the heap will use between collections, so
// that the host's first-touch faults fall outside the timed part. It then uses
// up a random part, or all of a host's workers would collect at the same moments.
func Warm() {
	runtime.GC()
	time.Sleep(2 * paceEvery)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	room := int(memory.NextGC - memory.HeapAlloc)
	makeGarbage(room)
	runtime.GC()
	makeGarbage(rand.IntN(room*2/3 + 1)) // a collection may begin at 70%
}

func makeGarbage(size int) {
	const piece = 32 << 10
	var filler [][]byte
	for range size / piece {
		filler = append(filler, bytes.Repeat([]byte{1}, piece))
	}
	runtime.KeepAlive(filler)
}

// Prepare starts the pacing, and asks for huge pages.
// Without them, filling 40 GB is ten million page faults.
func Prepare(plan Plan) {
	share := shareOfHost(plan)
	if space := make([]byte, heapGoal(plan.Own*3/4, share)); len(space) > 0 {
		_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // only a hint; the memory is untouched, and is reused once freed
	}
	runtime.GC()
	go paceCollections(plan.Rosters, share)
}

// shareOfHost is how many bytes this worker's heap may fill.
func shareOfHost(plan Plan) int {
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) != nil {
		return 0
	}
	heaps := float64(host.Totalram) * float64(host.Unit) * hostPercent / 100
	if plan.Cap > 0 {
		heaps = min(heaps, float64(plan.Cap))
	}
	return int(heaps * float64(plan.Own) / float64(max(plan.Host, 1)))
}

// heapGoal is the size at which a heap is next collected: the worker's share of the host, if
// that is in range. A collection holds up all of a worker's machines, as none does on a real fleet.
func heapGoal(live, share int) int {
	return min(max(share, live+live*leastGrowth/100), live+live*mostGrowth/100)
}

const paceEvery = 50 * time.Millisecond

// paceCollections sets the goal after each collection. It counts rosters that are
// yet to be fetched, or the heap would be collected twenty times while they come.
func paceCollections(rosters, share int) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for last := 0; ; time.Sleep(paceEvery) {
		metrics.Read(sample)
		const leastHeap = 4 << 20 // Go's own
		if live := max(int(sample[0].Value.Uint64()), leastHeap); live != last {
			debug.SetGCPercent(100*heapGoal(max(live, rosters), share)/live - 100)
			last = live
		}
	}
}
