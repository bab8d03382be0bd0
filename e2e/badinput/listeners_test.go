package badinput

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"meshlock/e2e/harness"
)

// A listener is a way in, and what a request on it begins with.
type listener struct {
	name string
	open func(context.Context) (net.Conn, error)
	// begun is the start of a good request, and endless that of one with no end.
	begun, endless []byte
}

func (w *target) listeners(t *testing.T) (all []listener) {
	plain := func(network, address string) func(context.Context) (net.Conn, error) {
		return func(ctx context.Context) (net.Conn, error) { return w.dial(ctx, network, address) }
	}
	for name, address := range map[string]string{"replica": w.Replicas[0].Listen(), "agent": w.machine.Listen(), "token port": w.signer.At(permitPort)} {
		link := func(ctx context.Context) (net.Conn, error) { return w.link(ctx, address) }
		all = append(all,
			listener{name + " before TLS", plain("tcp", address), []byte{22, 3, 1, 2, 0, 1}, []byte{22, 3, 1, 0x40, 0, 1, 0xff, 0xff, 0xff}},
			listener{name, link, []byte{3, 200, 1, 0}, binary.AppendUvarint([]byte{3}, 1<<40)})
	}
	dir := harness.Must(os.Open(string(w.signer.Dir)))(t) // its own path can be too long for a socket's
	t.Cleanup(func() { dir.Close() })
	header, body := []byte("GET /metrics HTTP/1.1\r\nHost: localhost\r\nX: "), []byte("POST /v1/revoke HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999\r\n\r\n\"")
	return append(all,
		listener{"control socket", plain("unix", fmt.Sprintf("/proc/self/fd/%d/control.sock", dir.Fd())), header, body},
		listener{"metrics", plain("tcp", w.signer.At(metricsPort)), header, header},
		listener{"dashboard", plain("tcp", w.dashboard(t)), header, header},
		listener{"SOCKS", plain("tcp", w.machine.At(socksPort)), []byte{5, 1, 0, 5, 1, 0, 3, 200}, []byte{5, 1, 0, 5, 1, 0, 3, 255}})
}

func noise(seed byte) io.Reader { return rand.NewChaCha8([32]byte{seed}) }

type letters struct{}

func (letters) Read(p []byte) (int, error) { return copy(p, bytes.Repeat([]byte{'a'}, len(p))), nil }

// abuses write to a connection. A write that fails has been refused.
var abuses = map[string]func(ctx context.Context, conn net.Conn, l listener){
	"noise": func(_ context.Context, conn net.Conn, _ listener) { _, _ = io.Copy(conn, noise(1)) },
	"oversized": func(_ context.Context, conn net.Conn, l listener) {
		_, _ = io.Copy(conn, io.MultiReader(bytes.NewReader(l.endless), letters{}))
	},
	"truncated": func(_ context.Context, conn net.Conn, l listener) {
		_, _ = conn.Write(l.begun)
		_ = conn.(interface{ CloseWrite() error }).CloseWrite()
	},
	"silent": func(context.Context, net.Conn, listener) {},
	"slow": func(ctx context.Context, conn net.Conn, l listener) {
		for next := l.begun; ctx.Err() == nil; next = []byte{'a'} {
			_, _ = conn.Write(next)
			time.Sleep(time.Second)
		}
	},
}

func TestEveryListenerHangsUpOnBadInput(t *testing.T) {
	t.Parallel()
	w := newTarget(t)
	var group sync.WaitGroup
	defer group.Wait()
	for _, l := range w.listeners(t) {
		for how, abuse := range abuses {
			conn := harness.Must(l.open(harness.Context(t)))(t)
			group.Go(func() {
				defer conn.Close()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				group.Go(func() { abuse(ctx, conn, l) })
				began := time.Now()
				_ = conn.SetReadDeadline(began.Add(promised)) // it fails only if closed
				if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s, %s: still open after %v", l.name, how, promised)
				}
				t.Logf("%s, %s: closed after %v", l.name, how, time.Since(began).Round(100*time.Millisecond))
			})
		}
	}
	w.stillWorks(t)
	group.Wait()
	w.unharmed(t)
}
