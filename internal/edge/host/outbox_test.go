package host

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A tap is a proxy with ample buffers, which lets the server's bytes through only as the test allows.
type tap struct {
	address string
	allow   chan int64
}

func newTap(t *testing.T, to *testNode) *tap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p, server := &tap{listener.Addr().String(), make(chan int64, 16)}, plainClient(t, to, "127.0.0.1")
	t.Cleanup(func() { listener.Close(); close(p.allow) })
	go func() {
		if client, err := listener.Accept(); err == nil {
			defer client.Close()
			go func() { _, _ = io.Copy(server, client) }()
			for n := range p.allow {
				_, _ = io.CopyN(client, server, n)
			}
		}
	}()
	return p
}

func TestAnUrgentFramePassesALargeOneThatIsHalfSent(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	p := newTap(t, server)
	var dialled node.Link
	client.do(func() { dialled = client.Dial(p.address, server.key(), client) })
	p.allow <- piece / 2
	link, large := edgetest.Next(t, server.opened), make([]byte, 268_000)
	_, _ = rand.Read(large)
	server.do(func() { link.Send(frameOf(large)); link.Send(frameOf([]byte("next"))) })
	edgetest.Eventually(t, "the large frame is arriving", dialled.Arriving)
	server.do(func() { link.SendFirst(frameOf([]byte("urgent"))) })
	for sent := len(frameOf(large)) + len(frameOf([]byte("next"))) - leastWindow; link.Backlog() > sent; {
		time.Sleep(time.Millisecond)
	}
	p.allow <- leastWindow
	if got := edgetest.Next(t, client.received); string(got) != "urgent" {
		t.Fatalf("first came %d bytes", len(got))
	}
	p.allow <- 1 << 20
	if !bytes.Equal(edgetest.Next(t, client.received), large) || string(edgetest.Next(t, client.received)) != "next" {
		t.Error("the ordinary frames were damaged or out of order")
	}
	edgetest.Eventually(t, "nothing is arriving", func() bool { return !dialled.Arriving() })
}

// carry sends 4 MiB down a path, and returns how long that took and the longest that a piece queued.
func carry(t *testing.T, bytesPerSecond int, roundTrip time.Duration) (took, queued time.Duration) {
	o := outbox{ordinary: []parcel{{rest: make(wire.Frame, 4<<20)}}}
	var free time.Duration
	var reports []time.Duration
	for {
		o.next(took, false)
		for len(reports) < len(o.flight) {
			queued = max(queued, free-took)
			free = max(free, took) + piece*time.Second/time.Duration(bytesPerSecond)
			reports = append(reports, free+roundTrip)
		}
		if len(reports) == 0 {
			return took, queued
		}
		if took, reports = reports[0], reports[1:]; o.delivered(1, took) != nil {
			t.Fatal("a true report was refused")
		}
	}
}

func TestTheWindowFillsAPathAndNotItsQueue(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for _, rate := range []int{1e6 / 8, 10e6 / 8, 1e9 / 8} {
		took, queued := carry(t, rate, roundTrip)
		t.Logf("%d bytes a second: %v, queued for %v", rate, took, queued)
		if ideal := 4 << 20 * time.Second / time.Duration(rate); took > ideal+8*roundTrip || queued > 600*time.Millisecond {
			t.Errorf("at %d bytes a second it took %v for %v, and queued for %v", rate, took, ideal, queued)
		}
	}
}

func TestBadChunksAndUnreportedPiecesCloseTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		sent []byte
		want error
	}{
		"empty":            {chunkHead(chunkOrdinary, 0), errBadChunk},
		"of no kind":       {chunkHead(3, 1), errBadChunk},
		"too large":        {chunkHead(chunkUrgent, node.MaxUrgent+1), errBadChunk},
		"more than sent":   {chunkHead(chunkTaken, 100), errBadChunk},
		"half a chunk":     {append(chunkHead(chunkUrgent, 9), 1), ErrStalled},
		"reports no piece": {append(chunkHead(chunkOrdinary, len(frameOf(nil))), frameOf(nil)...), ErrStalled},
	} {
		limits := Limits{}
		if errors.Is(c.want, ErrStalled) {
			limits.Stall = 100 * time.Millisecond
		}
		server := newServer(t, limits)
		server.do(func() {
			server.onMessage = func(l node.Link, _ []byte) { l.Send(frameOf(make([]byte, 2*leastWindow))) }
		})
		config, _ := (&identity{key: trust.GenerateKey(rand.Reader)}).tlsConfig(server.key())
		write(t, tls.Client(plainClient(t, server, "127.0.0.1"), config), c.sent)
		if cause := edgetest.Next(t, server.closed); !errors.Is(cause, c.want) {
			t.Errorf("%s: got %v", name, cause)
		}
	}
}
