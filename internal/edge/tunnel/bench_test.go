package tunnel_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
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
			edgetest.Eventually(b, "initiated", near.wire.hasSent)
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
		edgetest.Eventually(b, "the transfer is under way", func() bool { return len(near.received) > 500 })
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

// BenchmarkBurst times the last first packet when 250 handshakes reach one machine
// at the same moment, as they do after it has paused. Run it with -benchtime 5x on four cores.
func BenchmarkBurst(b *testing.B) {
	for _, direction := range []string{"in", "out"} {
		b.Run(direction, func(b *testing.B) {
			for range b.N {
				burst(b, direction == "in")
			}
		})
	}
}

func burst(b *testing.B, inward bool) {
	b.StopTimer()
	hot, others := newMachine(b, 1, tunnel.Config{}), make([]*machine, 250)
	defer hot.Close()
	for i := range others {
		others[i] = newMachine(b, byte(2+i), tunnel.Config{Listen: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(i)}), 0)})
		defer others[i].Close()
		others[i].wire.hold(true)
		tunneltest.Contact(others[i].End, hot.End)
	}
	send := func() {
		for i, other := range others {
			if inward {
				other.send(hot, fmt.Sprint(i))
			} else {
				hot.send(other, "first")
			}
		}
	}
	send()
	for _, other := range others {
		edgetest.Eventually(b, "a handshake is on its way", other.wire.hasSent)
	}
	b.StartTimer()
	for _, other := range others {
		other.wire.hold(false)
	}
	heard, sent := map[string]bool{}, time.Now()
	edgetest.Eventually(b, "all have arrived", func() bool {
		for len(hot.received) > 0 {
			heard[<-hot.received] = true
		}
		if time.Since(sent) > 200*time.Millisecond { // a socket may have overflowed
			sent = time.Now()
			send()
		}
		return len(heard) == len(others) || !slices.ContainsFunc(others, func(m *machine) bool { return len(m.received) == 0 })
	})
	b.StopTimer()
}
