package agent_test

import (
	"runtime"
	"testing"
	"time"
)

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkHead is what one block with one rotation costs one machine of 40,000:
// decoding, verifying, enforcing, storing in memory and relaying, without TLS.
func BenchmarkHead(b *testing.B) {
	const running = 100
	f := newFleetOf(b, 1, 12, 0)
	others := f.net.Enrol(0, "elsewhere", 40_000-running)
	f.publish()
	before := liveHeap()
	f.enrol(1, "north", running)
	b.ResetTimer()
	for i := 0; i < b.N; i += running {
		b.StopTimer()
		f.commit(f.net.Rotate(others[i*7%len(others)]))
		b.StartTimer()
		f.world.Run(100 * time.Millisecond)
	}
	b.StopTimer()
	f.awaitHead(f.machines...)
	b.ReportMetric((liveHeap()-before)/running/1024, "heap-KiB/machine")
	runtime.KeepAlive(others)
	runtime.KeepAlive(f)
}
