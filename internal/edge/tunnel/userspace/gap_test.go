package userspace_test

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel/userspace"
)

// wire carries those packets from one stack to another that passes lets through.
func wire(t *testing.T, from, to *userspace.Stack, passes func(header.TCP) bool) {
	line := make(chan []byte, 1<<16)
	from.Start(func(packets [][]byte) { line <- bytes.Clone(packets[0]) })
	t.Cleanup(func() { from.Close() })
	go func() {
		for {
			select {
			case <-t.Context().Done():
				return
			case packet := <-line:
				if passes(header.IPv4(packet).Payload()) {
					_, _ = to.Write([][]byte{packet}, 0)
				}
			}
		}
	}()
}

func TestADownloadOutlivesALostSegmentWhileBuffersAreShort(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	near, far := must(userspace.New()), must(userspace.New())
	must(0, near.SetAddress(server.Prev()))
	must(0, far.SetAddress(server))
	var (
		carried int
		lost    uint32
		until   time.Time
	)
	wire(t, near, far, func(header.TCP) bool { return true })
	wire(t, far, near, func(segment header.TCP) bool {
		carried += len(segment.Payload())
		if until.IsZero() && carried > size/2 {
			lost, until = segment.SequenceNumber(), time.Now().Add(2*time.Second)
		}
		return segment.SequenceNumber() != lost || time.Now().After(until)
	})
	listener := must(far.Listen(echoPort))
	var reader, sender net.Conn
	for range 24 {
		reader, sender = must(near.Dial(t.Context(), netip.AddrPortFrom(server, echoPort))), must(listener.Accept())
	}
	go func() { // new connections keep the pool low
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = near.Dial(t.Context(), netip.AddrPortFrom(server, echoPort))
		}
	}()
	go func() { _, _ = sender.Write(make([]byte, size)) }()
	_ = reader.SetDeadline(time.Now().Add(edgetest.Patience))
	if got, err := io.CopyN(io.Discard, reader, size); err != nil {
		t.Fatalf("got %d bytes: %v", got, err)
	}
}

func TestADownloadOutlivesManyQuickLossesOfOneSegment(t *testing.T) {
	t.Parallel()
	const pieces, piece = 200, 100
	near, far := must(userspace.New()), must(userspace.New())
	must(0, near.SetAddress(server.Prev()))
	must(0, far.SetAddress(server))
	var mended atomic.Bool
	wire(t, near, far, func(header.TCP) bool { return true })
	wire(t, far, near, func(segment header.TCP) bool {
		return mended.Load() || !bytes.Contains(segment.Payload(), []byte("lost"))
	})
	listener := must(far.Listen(echoPort))
	reader, sender := must(near.Dial(t.Context(), netip.AddrPortFrom(server, echoPort))), must(listener.Accept())
	_, _ = sender.Write([]byte("lost"))
	for range pieces { // each shows the sender that its last copy was lost too
		time.Sleep(5 * time.Millisecond)
		_, _ = sender.Write(make([]byte, piece))
	}
	time.Sleep(time.Second)
	mended.Store(true)
	_ = reader.SetDeadline(time.Now().Add(edgetest.Patience))
	if got, err := io.CopyN(io.Discard, reader, pieces*piece); err != nil {
		t.Fatalf("got %d bytes: %v", got, err)
	}
}
