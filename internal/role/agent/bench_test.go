package agent_test

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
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

// A realTunnel is WireGuard with nobody at the other ends.
type realTunnel struct {
	*tunnel.Tunnel
	events *tunnel.Events
}

func (t realTunnel) SetEvents(events tunnel.Events) { *t.events = events }

// BenchmarkCaller is what one new caller costs a machine that has 3,000 live
// peers, 300 new callers and 3 new heads a second: its gate, its feed, and adding and
// removing a WireGuard peer, without TLS and WireGuard's handshake.
func BenchmarkCaller(b *testing.B) {
	const live, perSecond, perHead = 3000, 300, 100
	f := newFleetOf(b, 1, 12, 0)
	callers := f.net.Enrol(0, "elsewhere", live+2*perSecond)
	rotator := f.net.Enrol(0, "elsewhere", 1)[0]
	m := f.enrol(1, "north", 1)[0]
	wireguard := realTunnel{trusttest.Must(tunnel.New(tunnel.Config{
		Device: tunnel.NewPort(func(netip.Addr, []byte) {}), Listen: netip.MustParseAddrPort("127.0.0.1:0"), IdleAfter: time.Hour,
	})), new(tunnel.Events)}
	defer wireguard.Close()
	m.config.Tunnel = wireguard
	m.powerCycle()
	calls := make([]func(), len(callers))
	for i, keys := range callers {
		k := f.net.Credential(keys)
		f.world.Add(k.Name, k.Address, k.Identity, func(env node.Env) error {
			calls[i] = func() {
				env.Dial(m.node.Address().String(), trust.PublicKey{}, &caller{hello: wire.Hello{Credential: *k, TunnelPort: 1, Address: k.Address}})
			}
			return nil
		})
	}
	call := func(i int) {
		calls[i%len(calls)]()
		wireguard.events.Idle(f.net.Credential(callers[(i+len(calls)-live)%len(calls)]).MeshAddress())
		f.world.Run(time.Second / perSecond)
	}
	for i := range live {
		call(i)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i := range b.N {
		if i%perHead == 0 {
			b.StopTimer()
			f.commit(f.net.Rotate(rotator))
			b.StartTimer()
		}
		call(live + i)
	}
	b.ReportMetric(float64(len(m.Status().Peers)), "peers")
}
