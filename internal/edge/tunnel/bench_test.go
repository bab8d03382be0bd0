package tunnel_test

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// BenchmarkFirstPacket times delivery from the moment that two peers are added
// to stopped tunnels. Run it with -benchtime 100x.
func BenchmarkFirstPacket(b *testing.B) {
	for name, start := range map[string]func(near, far *machine){
		"plain": func(near, far *machine) { tunneltest.Contact(near.End, far.End) },
		"added late": func(near, far *machine) {
			near.Add(far.End)
			eventually(b, "initiated", near.wire.hasSent)
			far.Add(near.End)
		},
		"crossed": crossHandshakes,
	} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				near, far := pair(b)
				near.send(far, "first")
				b.StartTimer()
				start(near, far)
				far.expect("first")
				b.StopTimer()
				near.Close()
				far.Close()
			}
		})
	}
}

// BenchmarkRemovePeer times the removal of a peer in mid-transfer. Run it with
// -benchtime 100x.
func BenchmarkRemovePeer(b *testing.B) {
	var worst time.Duration
	for range b.N {
		b.StopTimer()
		near, far := connected(b)
		go func() {
			for payload := make([]byte, 1000); far.port.Send(near.Peer.Address, payload) == nil; {
			}
		}()
		eventually(b, "the transfer is under way", func() bool { return len(near.received) > 500 })
		b.StartTimer()
		start := time.Now()
		near.RemovePeer(far.Peer.Address)
		worst = max(worst, time.Since(start))
		b.StopTimer()
		near.Close()
		far.Close()
	}
	b.ReportMetric(float64(worst.Nanoseconds()), "worst-ns")
}

// BenchmarkMemory reports what a Tunnel on a Port costs. Run it with
// -benchtime 200x.
func BenchmarkMemory(b *testing.B) {
	inUse := func() float64 {
		runtime.GC()
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc+stats.StackInuse) / float64(2*b.N)
	}
	empty := inUse()
	ends := make([]*tunneltest.End, 2*b.N)
	for i := range ends {
		ends[i] = tunneltest.New(b, byte(1+i%2), tunnel.Config{Device: tunnel.NewPort(func(netip.Addr, []byte) {})})
	}
	stopped := inUse()
	for i := 0; i < len(ends); i += 2 {
		tunneltest.Contact(ends[i], ends[i+1])
		must(ends[i].Ping(b.Context(), ends[i+1].Peer.Address))
	}
	b.ReportMetric(stopped-empty, "B/stopped")
	b.ReportMetric(inUse()-empty, "B/running")
}
