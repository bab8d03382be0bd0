package host

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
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
		_ = h.Do(func() { h.Accept(received); h.AcceptProbes(func(netip.AddrPort, []byte) {}) })
		hosts[i] = h
	}
	listening := memoryInUse()
	for _, h := range hosts {
		h.Post(func() { h.Dial(server.Address().String(), server.key(), received).Send(frameOf(nil)) })
		edgetest.Next(b, received)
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

// BenchmarkStorm has b.N clients in another process connect at once, and
// reports how long the server's own work had to wait meanwhile. Run it with
// -benchtime 13000x -cpu 2.
func BenchmarkStorm(b *testing.B) {
	if address := os.Getenv("STORM_ADDRESS"); address != "" {
		storm(b, address)
		return
	}
	server, received := newServer(b, Limits{}), make(counter, b.N)
	server.do(func() { server.Accept(received) })
	clients := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Storm", "-test.benchtime=1x")
	clients.Env = append(os.Environ(), "STORM_ADDRESS="+server.Address().String(), fmt.Sprint("STORM_SIZE=", b.N))
	if err := clients.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = clients.Wait() }) // the context has killed it
	var worst time.Duration
	for began := time.Now(); len(received) < b.N && time.Since(began) < edgetest.Patience; {
		start, fired := time.Now(), make(chan struct{})
		server.Post(func() { server.After(time.Millisecond, func() { close(fired) }) })
		<-fired
		worst = max(worst, time.Since(start))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-timer-ms")
	b.ReportMetric(float64(b.N-len(received)), "missing")
}

func storm(b *testing.B, address string) {
	size, _ := strconv.Atoi(os.Getenv("STORM_SIZE"))
	clients := make([]*testNode, 16)
	for i := range clients {
		clients[i] = newClient(b)
	}
	for i := range size {
		h := clients[i%len(clients)]
		h.Post(func() { h.Dial(address, trust.PublicKey{}, make(counter)).Send(frameOf(nil)) })
	}
	time.Sleep(edgetest.Patience)
}

// BenchmarkBulk sends runs of roster pages, and reports the processor time of both ends.
func BenchmarkBulk(b *testing.B) {
	server, client, received := newServer(b, Limits{}), newClient(b), make(counter)
	server.do(func() { server.Accept(received) })
	link, frame := client.dial(server), wire.Encode(&wire.Run{Run: roster.Run{Bytes: make([]byte, 442_368)}})
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	ballast, began := make([]byte, 100<<20), cpu() // or it would measure collections
	for b.Loop() {
		client.Post(func() { link.Send(frame) })
		edgetest.Next(b, received)
	}
	b.ReportMetric(float64(cpu()-began)/float64(b.N), "cpu-ns/op")
	runtime.KeepAlive(ballast)
}
