package userspace_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel/tunneltest"
)

// direct returns a way to open connections between two stacks, with no relay at either end.
func direct(t *testing.T) (connect func() (near, far net.Conn)) {
	a, b := newMachine(t, 1, 100, never), newMachine(t, 2, 100, never)
	tunneltest.Contact(a.End, b.End)
	listener := must(b.stack.Listen(echoPort))
	return func() (near, far net.Conn) {
		return must(a.stack.Dial(t.Context(), netip.AddrPortFrom(server, echoPort))), must(listener.Accept())
	}
}

// A sender whose segments are dropped doubles its pause each time, so it would be silent for most of as long again.
func TestAStreamOfSmallWritesGoesOnWhenItsReaderDoes(t *testing.T) {
	t.Parallel()
	const pause, lines = 30 * time.Second, 6000
	line := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 300) }
	connect := direct(t)
	var readers sync.WaitGroup
	for range 8 {
		near, far := connect()
		go func() {
			for i := range lines {
				_, _ = far.Write(line(i))
				time.Sleep(100 * time.Microsecond)
			}
		}()
		readers.Go(func() {
			time.Sleep(pause)
			for i, got := 0, line(0); i < lines; i++ {
				_ = near.SetDeadline(time.Now().Add(pause / 3))
				if _, err := io.ReadFull(near, got); err != nil || !bytes.Equal(got, line(i)) {
					t.Errorf("line %d: %v", i, err)
					return
				}
			}
		})
	}
	readers.Wait()
}

func TestReadersThatTakeNothingHoldBoundedMemory(t *testing.T) {
	const readers = 400
	connect := direct(t)
	var taken atomic.Int64
	for range readers {
		_, far := connect()
		go func() {
			for chunk, err := make([]byte, 16<<10), error(nil); err == nil; taken.Add(int64(len(chunk))) {
				_, err = far.Write(chunk)
			}
		}()
	}
	edgetest.Eventually(t, "the buffers are full", func() bool {
		before := taken.Load()
		time.Sleep(time.Second)
		return taken.Load() == before
	})
	if held := taken.Load(); held > 2*96<<20+readers*80<<10 {
		t.Errorf("the two stacks hold %d MiB", held>>20)
	}
	near, far := connect()
	go func() { _, _ = far.Write(make([]byte, 4<<20)) }()
	must(io.CopyN(io.Discard, near, 4<<20))
}

func TestACallerThatHasRestartedCanUseItsOldPorts(t *testing.T) {
	t.Parallel()
	far := newMachine(t, 2, 100, never)
	listener := must(far.stack.Listen(echoPort))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close() // first, so this end waits
		}
	}()
	for range 8 {
		near := newMachine(t, 1, 100, never)
		near.stack.UsePorts(40000, 40003)
		tunneltest.Contact(near.End, far.End)
		var conns []net.Conn
		for range 4 {
			conns = append(conns, must(dialWithin(t, near, 10*time.Second)))
		}
		for _, conn := range conns {
			must(io.ReadAll(conn))
			conn.Close()
		}
		must(near.Ping(t.Context(), server))
		near.Close()
	}
}

func dialWithin(t *testing.T, from machine, limit time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return from.stack.Dial(ctx, netip.AddrPortFrom(server, echoPort))
}
