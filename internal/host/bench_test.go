package host

import (
	"runtime"
	"testing"
	"time"

	"meshlock/internal/node"
	"meshlock/internal/wire"
)

func memoryInUse() float64 {
	for range 4 { // each collection halves an oversized stack
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// counter reports each message, and keeps nothing.
type counter chan struct{}

func (c counter) Opened(node.Link)                 {}
func (c counter) Received(node.Link, wire.Message) { c <- struct{}{} }
func (c counter) Closed(node.Link, error)          {}

// BenchmarkIdle reports the memory of a listening Host and of one end of a
// link. Run it with -benchtime 3000x.
func BenchmarkIdle(b *testing.B) {
	server, received := newServer(b, Limits{}), make(counter)
	server.do(func() { server.Accept(received) })
	empty := memoryInUse()
	hosts := make([]*Host, b.N)
	for i := range hosts {
		h, err := New(Config{Key: server.config.Key, Listen: "127.0.0.1:0"})
		if err != nil {
			b.Fatal(err)
		}
		defer h.Stop()
		_ = h.Do(func() { h.Accept(received); h.AcceptProbes(func([]byte) {}) })
		hosts[i] = h
	}
	listening := memoryInUse()
	for _, h := range hosts {
		h.Post(func() { h.Dial(server.Address().String(), server.key(), received).Send(frameOf(nil)) })
		next(b, received)
	}
	b.ReportMetric((listening-empty)/float64(b.N), "B/host")
	b.ReportMetric((memoryInUse()-listening)/float64(2*b.N), "B/link-end")
}

func BenchmarkRoundTrip(b *testing.B) {
	server, client := newServer(b, Limits{}), newClient(b)
	server.do(func() { server.onMessage = func(link node.Link, p []byte) { link.Send(frameOf(p)) } })
	link, frame := client.dial(server), frameOf(make([]byte, 800))
	for b.Loop() {
		client.Post(func() { link.Send(frame) })
		<-client.received
	}
}

// BenchmarkStorm has b.N clients connect at once, and reports how long the
// server's own work had to wait meanwhile. Run it with -benchtime 8000x.
func BenchmarkStorm(b *testing.B) {
	server, received := newServer(b, Limits{}), make(counter, b.N)
	server.do(func() { server.Accept(received) })
	clients := make([]*testNode, 16)
	for i := range clients {
		clients[i] = newClient(b)
	}
	b.ResetTimer()
	for i := range b.N {
		h := clients[i%len(clients)]
		h.Post(func() { h.Dial(server.Address().String(), server.key(), received).Send(frameOf(nil)) })
	}
	var worst time.Duration
	for len(received) < b.N {
		start := time.Now()
		fired := make(chan struct{})
		server.Post(func() { server.After(time.Millisecond, func() { close(fired) }) })
		<-fired
		worst = max(worst, time.Since(start))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-timer-ms")
}
