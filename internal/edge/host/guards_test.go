package host

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func awaitHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the host kept the connection open")
	}
}

func TestOnlyAProvedKeyOpensALink(t *testing.T) {
	server := newServer(t, Limits{})
	honest, other := &identity{key: newClient(t).config.Key}, &identity{key: newClient(t).config.Key}
	for name, spoil := range map[string]func(*tls.Config){
		"no certificate": func(c *tls.Config) { c.Certificates = nil },
		"no ALPN":        func(c *tls.Config) { c.NextProtos, c.VerifyConnection = nil, nil },
		"0.5.0's ALPN":   func(c *tls.Config) { c.NextProtos, c.VerifyConnection = []string{"meshlock/1"}, nil },
		"TLS 1.2":        func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"another's certificate": func(c *tls.Config) {
			c.Certificates = []tls.Certificate{{Certificate: c.Certificates[0].Certificate, PrivateKey: other}}
		},
	} {
		config, err := honest.tlsConfig(trust.PublicKey{})
		if err != nil {
			t.Fatal(err)
		}
		spoil(config)
		awaitHangUp(t, tls.Client(plainClient(t, server, "127.0.0.1"), config))
		if server.do(func() {}); len(server.opened) > 0 {
			t.Fatalf("%s: the link opened", name)
		}
	}
}

func TestSilenceAndGarbageEndAHandshake(t *testing.T) {
	server := newServer(t, Limits{Handshake: 100 * time.Millisecond})
	awaitHangUp(t, plainClient(t, server, "127.0.0.1"))
	garbage := plainClient(t, server, "127.0.0.1")
	write(t, garbage, []byte("GET / HTTP/1.1\r\n\r\n"))
	awaitHangUp(t, garbage)

	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	server.do(func() { server.Dial(mute.Addr().String(), trust.PublicKey{}, server) })
	var timeout net.Error
	if cause := edgetest.Next(t, server.closed); !errors.As(cause, &timeout) || !timeout.Timeout() {
		t.Fatalf("got %v", cause)
	}
}

func TestBadFramesCloseTheLinkWithTheirCause(t *testing.T) {
	good := frameOf([]byte("good"))
	for name, c := range map[string]struct {
		input []byte
		want  error
	}{
		"oversized": {headOf(wire.MaxBody + 1), wire.ErrTooLarge},
		"malformed": {append(headOf(1), 0xff), codec.ErrMalformed},
		"half sent": {good[:len(good)-1], ErrStalled},
	} {
		server := newServer(t, Limits{Stall: 2 * time.Second})
		unknown := []byte{255, 2, 0, 0}
		write(t, rawClient(t, server), append(append(unknown, good...), c.input...))
		if cause := edgetest.Next(t, server.closed); !errors.Is(cause, c.want) || len(server.received) != 1 {
			t.Errorf("%s: got %v after %d messages", name, cause, len(server.received))
		}
	}
}

func TestAnAcceptedLinkMustSpeakOnceAndMayThenIdle(t *testing.T) {
	server := newServer(t, Limits{Stall: time.Second})
	idle := rawClient(t, server)
	write(t, idle, frameOf(make([]byte, 100_000)))
	edgetest.Next(t, server.received)
	awaitHangUp(t, rawClient(t, server)) // so more than Stall has passed
	if cause := edgetest.Next(t, server.closed); !errors.Is(cause, ErrStalled) {
		t.Fatalf("got %v", cause)
	}
	write(t, idle, frameOf(make([]byte, 100_000)))
	edgetest.Next(t, server.received)
}

func TestAPeerThatDoesNotReadIsDropped(t *testing.T) {
	for want, limits := range map[error]Limits{
		ErrBacklog: {Backlog: 4 << 20, Stall: edgetest.Patience},
		ErrStalled: {Backlog: 1 << 30, Stall: time.Second},
	} {
		server := newServer(t, limits)
		write(t, rawClient(t, server), frameOf(nil))
		link, frame := edgetest.Next(t, server.opened), frameOf(make([]byte, 1<<20))
		server.do(func() {
			for range 200 {
				link.Send(frame)
			}
		})
		if cause := edgetest.Next(t, server.closed); !errors.Is(cause, want) || link.Backlog() != 0 {
			t.Errorf("got %v with a backlog of %d, want %v", cause, link.Backlog(), want)
		}
	}
}

func TestABusyNodeHoldsAFloodBackAndStillHearsOthers(t *testing.T) {
	server := newServer(t, Limits{Intake: 128 << 10})
	flood, quiet := rawClient(t, server), rawClient(t, server)
	var flooded, floodedFirst atomic.Int64
	server.do(func() {
		server.onMessage = func(_ node.Link, p []byte) {
			if len(p) > 10 {
				flooded.Add(1)
			} else {
				floodedFirst.Store(flooded.Load())
			}
		}
	})
	const frames = 2000
	waiting := func() int { server.mu.Lock(); defer server.mu.Unlock(); return server.intake.waiting }
	server.do(func() {
		go func() {
			for range frames {
				_, _ = flood.Write(frameOf(make([]byte, 10_000)))
			}
		}()
		edgetest.Eventually(t, "the intake is full", func() bool { return waiting() > 128<<10 })
		time.Sleep(100 * time.Millisecond) // time to overflow, if it would
		full := waiting()
		if full > 256<<10 {
			t.Errorf("%d bytes wait", full)
		}
		write(t, quiet, frameOf([]byte("revoke")))
		edgetest.Eventually(t, "the quiet link is read", func() bool { return waiting() > full })
	})
	edgetest.Eventually(t, "nothing was lost", func() bool { return flooded.Load() == frames && waiting() == 0 })
	if n := floodedFirst.Load(); n == 0 || n > 30 {
		t.Fatalf("the quiet link waited behind %d frames", n)
	}
}

func TestUnfinishedFramesGiveWayToOneThatFinishes(t *testing.T) {
	const limit = 4 << 20
	server := newServer(t, Limits{Intake: limit, Stall: edgetest.Patience})
	for range 20 {
		_, _ = rawClient(t, server).Write(append(headOf(wire.MaxBody), make([]byte, 200<<10)...))
	}
	for range 12 { // each holds 512 KiB, so eight fit
		if cause := edgetest.Next(t, server.closed); !errors.Is(cause, ErrCrowded) {
			t.Fatalf("got %v", cause)
		}
	}
	newClient(t).dial(server, make([]byte, 2<<20))
	if got := edgetest.Next(t, server.received); len(got) != 2<<20 {
		t.Fatalf("got %d bytes", len(got))
	}
}

func TestOneAddressCannotTakeEveryLink(t *testing.T) {
	server := newServer(t, Limits{Links: 10})
	for range 10 {
		plainClient(t, server, "127.0.0.7")
	}
	awaitHangUp(t, plainClient(t, server, "127.0.0.7"))
	newClient(t).dial(server, []byte("revoke"))
	edgetest.Next(t, server.received)
	if stats := server.Stats(); stats.PeakLinks != 10 || stats.Refused != 2 {
		t.Fatalf("stats: %+v", stats)
	}
}

// exhausted is a network whose listener is out of file descriptors at first.
type exhausted struct {
	sockets.OS
	net.Listener
	failures int
}

func (e *exhausted) Listen(address string) (_ net.Listener, err error) {
	e.Listener, err = e.OS.Listen(address)
	return e, err
}

func (e *exhausted) Accept() (net.Conn, error) {
	if e.failures--; e.failures >= 0 {
		return nil, os.NewSyscallError("accept4", syscall.EMFILE)
	}
	return e.Listener.Accept()
}

func TestAcceptingOutlastsALackOfFileDescriptors(t *testing.T) {
	server := newNode(t, Config{Listen: "127.0.0.1:0", Network: &exhausted{failures: 5}, Limits: Limits{Handshake: edgetest.Patience}})
	newClient(t).dial(server, []byte("hello"))
	if got := edgetest.Next(t, server.received); string(got) != "hello" {
		t.Fatalf("got %q", got)
	}
}
