// Package heap paces the garbage collector of a process that holds thousands of machines.
//
// A collection holds up all of a process's machines at once, as none does in a real fleet. So the
// processes of a host share out its memory, and each collects as seldom as its part allows.
// It also takes more processors meanwhile, so that the whole host pays for the collection, and not only that process's machines.
package heap

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A heap may grow between collections by a percentage in this range. It is mostly
	// rosters, which on a full host are too large to double, and are quick to mark.
	leastGrowth, mostGrowth = 10, 400
	// hostPercent is the part of a host's memory that its workers' heaps may fill.
	hostPercent = 62
	// A collection starts once ownPercent of the growth is used. The runtime would start one at 70% of its goal
	// or later, so that goal is runtimePercent of the growth. It counts only when a burst is too quick for the pacing.
	ownPercent, runtimePercent = 80, 130
	// The runtime gives a collection a quarter of the processors. Of collectingProcessors, that is two whole ones.
	collectingProcessors = 8
)

// Warm touches the memory that the heap will use between collections, so
// that the host's first-touch faults fall outside the timed part. It then uses
// up a random part, or all of a host's workers would collect at the same moments.
func Warm() {
	collecting.Lock()
	defer collecting.Unlock()
	runtime.GC()
	time.Sleep(2 * paceEvery)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	room := int(memory.NextGC-memory.HeapAlloc) * 100 / runtimePercent
	makeGarbage(room)
	runtime.GC()
	time.Sleep(2 * paceEvery)
	makeGarbage(rand.IntN(room*2/3 + 1))
}

// collecting is held by whoever starts collections.
var collecting sync.Mutex

// collect runs one collection on more processors, unless the heap is being warmed.
func collect() {
	if !collecting.TryLock() {
		return
	}
	defer collecting.Unlock()
	usual := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), collectingProcessors))
	runtime.GC()
	runtime.GOMAXPROCS(usual)
}

func makeGarbage(size int) {
	const piece = 32 << 10
	var filler [][]byte
	for range size / piece {
		filler = append(filler, bytes.Repeat([]byte{1}, piece))
	}
	runtime.KeepAlive(filler)
}

// A Plan says in bytes what a process can expect.
type Plan struct {
	// Own is about how much its machines will hold, and Host all those on its host.
	Own, Host int
	// Rosters is the part of Own that is rosters.
	Rosters int
	// HostMemory is what the host has.
	HostMemory int
}

// Prepare starts the pacing, and asks for huge pages. Without them, filling 40 GB is ten million page faults.
func Prepare(plan Plan) {
	share := int(float64(plan.Own) / float64(max(plan.Host, 1)) * float64(plan.HostMemory) * hostPercent / 100)
	if space := make([]byte, heapGoal(plan.Own*3/4, share)); len(space) > 0 {
		_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // only a hint; the memory is untouched, and is reused once freed
	}
	runtime.GC()
	go paceCollections(plan.Rosters, share)
}

// HostMemory returns the bytes of memory that this host has, or 0 if that is unknown.
func HostMemory() int {
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) != nil {
		return 0
	}
	return int(host.Totalram) * int(host.Unit)
}

// heapGoal is the size at which a heap is next collected: the process's share of the host, if that is in range.
func heapGoal(live, share int) int {
	return min(max(share, live+live*leastGrowth/100), live+live*mostGrowth/100)
}

const paceEvery = 50 * time.Millisecond

// paceCollections sets the goal after each collection, and starts the next. It counts rosters that are
// yet to be fetched, or the heap would be collected twenty times while they come.
func paceCollections(rosters, share int) {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	// The next collection is due once the process has allocated so many bytes in all.
	due := 0
	for last := uint64(0); ; time.Sleep(paceEvery) {
		metrics.Read(sample)
		const leastHeap = 4 << 20 // Go's own
		cycles, live, allocated := sample[0].Value.Uint64(), max(int(sample[1].Value.Uint64()), leastHeap), int(sample[2].Value.Uint64())
		if cycles != last {
			growth := heapGoal(max(live, rosters), share) - live
			debug.SetGCPercent(growth * runtimePercent / live)
			last, due = cycles, allocated+growth*ownPercent/100
		} else if allocated >= due {
			collect()
		}
	}
}
