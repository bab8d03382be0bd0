package userspace_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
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

// download returns the two ends of a connection whose packets from the sender go through passes.
func download(t *testing.T, timeouts uint64, passes func(header.TCP) bool) (reader, sender net.Conn) {
	near, far := must(userspace.New()), must(userspace.New())
	far.GiveUpAfter(timeouts)
	must(0, near.SetAddress(server.Prev()))
	must(0, far.SetAddress(server))
	wire(t, near, far, func(header.TCP) bool { return true })
	wire(t, far, near, passes)
	listener := must(far.Listen(echoPort))
	return must(near.Dial(t.Context(), netip.AddrPortFrom(server, echoPort))), must(listener.Accept())
}

func TestASenderThatHearsNothingGivesUp(t *testing.T) {
	t.Parallel()
	_, sender := download(t, 1, func(segment header.TCP) bool { return len(segment.Payload()) == 0 })
	_ = sender.SetDeadline(time.Now().Add(edgetest.Patience))
	must(sender.Write([]byte("lost")))
	if _, err := sender.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), new(tcpip.ErrTimeout).String()) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestASenderGivesUpASegmentThatNeverArrivesThoughItsPeerTalks(t *testing.T) {
	t.Parallel()
	reader, sender := download(t, 3, func(segment header.TCP) bool { return len(segment.Payload()) == 0 })
	_ = sender.SetDeadline(time.Now().Add(edgetest.Patience))
	must(sender.Write([]byte("lost")))
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = reader.Write([]byte("here"))
		}
	}()
	if _, err := io.Copy(io.Discard, sender); err == nil || !strings.Contains(err.Error(), new(tcpip.ErrTimeout).String()) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestASenderWaitsForAPausedReaderBeyondItsTimeouts(t *testing.T) {
	t.Parallel()
	const size, timeouts = 8 << 20, 3
	var probes atomic.Int32
	reader, sender := download(t, timeouts, func(segment header.TCP) bool {
		if len(segment.Payload()) == 1 {
			probes.Add(1)
		}
		return true
	})
	go func() { _, _ = sender.Write(make([]byte, size)) }()
	for end := time.Now().Add(edgetest.Patience); probes.Load() <= timeouts+1 && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	_ = reader.SetDeadline(time.Now().Add(edgetest.Patience))
	if got, err := io.CopyN(io.Discard, reader, size); err != nil {
		t.Fatalf("got %d bytes: %v", got, err)
	}
}

func TestADownloadNeedsFewTimeoutsAfterAWholeWindowIsLost(t *testing.T) {
	t.Parallel()
	const size, mostTimeouts = 500_000, 10
	var down atomic.Bool
	reader, sender := download(t, 100, func(header.TCP) bool { return !down.Load() })
	_ = reader.SetDeadline(time.Now().Add(edgetest.Patience))
	for round := range 5 { // the first open the window
		before := userspace.Timeouts(sender)
		if round == 4 {
			down.Store(true)
			time.AfterFunc(time.Second, func() { down.Store(false) })
		}
		go func() { _, _ = sender.Write(make([]byte, size)) }()
		if got, err := io.CopyN(io.Discard, reader, size); err != nil || userspace.Timeouts(sender)-before > mostTimeouts {
			t.Fatalf("got %d bytes after %d timeouts: %v", got, userspace.Timeouts(sender)-before, err)
		}
	}
}

func TestEveryDownloadEndsOnceTheLineIsSound(t *testing.T) {
	t.Parallel()
	const downloads, size, scale = 1000, 50_000, 5
	near, far := must(userspace.New()), must(userspace.New())
	must(0, near.SetAddress(server.Prev()))
	must(0, far.SetAddress(server))
	var sound atomic.Bool
	losing := func(seed uint64) func(header.TCP) bool {
		chance := rand.New(rand.NewPCG(seed, 0))
		return func(segment header.TCP) bool {
			if window := int(segment.WindowSize()) << scale; 0 < window && window < tunnel.MTU {
				t.Errorf("a window of %d bytes is offered", window)
			}
			return sound.Load() || segment.Flags().Contains(header.TCPFlagSyn) || chance.IntN(10) > 0
		}
	}
	wire(t, near, far, losing(1))
	wire(t, far, near, losing(2))
	listener := must(far.Listen(echoPort))
	go func() {
		for sender, err := listener.Accept(); err == nil; sender, err = listener.Accept() {
			go func() { _, _ = sender.Write(make([]byte, size)); sender.Close() }()
		}
	}()
	var all sync.WaitGroup
	var readers []net.Conn
	for range downloads {
		reader := must(near.Dial(t.Context(), netip.AddrPortFrom(server, echoPort)))
		readers = append(readers, reader)
		all.Go(func() {
			if got, err := io.Copy(io.Discard, reader); err != nil || got != size {
				t.Errorf("got %d bytes: %v", got, err)
			}
		})
	}
	time.Sleep(time.Second)
	sound.Store(true)
	for _, reader := range readers {
		_ = reader.SetDeadline(time.Now().Add(2 * edgetest.Patience))
	}
	all.Wait()
}
