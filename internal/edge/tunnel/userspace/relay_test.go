package userspace_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
	"meshlock/internal/edge/tunnel/userspace"
)

type machine struct {
	*tunneltest.End
	stack *userspace.Stack
}

func newMachine(t *testing.T, n byte, connections int, probeEvery time.Duration) machine {
	stack := must(userspace.New())
	stack.Shrink(connections, probeEvery)
	return machine{tunneltest.New(t, n, tunnel.Config{Device: stack}), stack}
}

func (m machine) awaitSessions(t *testing.T, n int) {
	t.Helper()
	edgetest.Eventually(t, "the relays are freed", func() bool { return m.stack.Sessions() == n })
}

// A path leads from programs on near to a service that far exposes.
type path struct {
	t                       *testing.T
	near, far               machine
	forward, socks, service net.Listener
}

const never = time.Hour

func newPath(t *testing.T, connections int, probeEvery time.Duration) *path {
	p := &path{t: t, far: newMachine(t, 2, connections, probeEvery), service: listen(t)}
	if err := p.far.stack.Expose(echoPort, p.service.Addr().String()); err != nil {
		t.Fatal(err)
	}
	return p.from(newMachine(t, 1, 100, never))
}

func (p path) from(near machine) *path {
	p.near, p.forward, p.socks = near, listen(p.t), listen(p.t)
	tunneltest.Contact(near.End, p.far.End)
	near.stack.Forward(p.forward, echoPort, locateServer)
	near.stack.ServeSOCKS(p.socks, nil)
	return &p
}

// answer returns both programs' connections, once a byte has gone each way.
func (p *path) answer(caller net.Conn) (client, service *net.TCPConn) {
	client, service = caller.(*net.TCPConn), must(p.service.Accept()).(*net.TCPConn)
	for _, way := range [][2]net.Conn{{client, service}, {service, client}} {
		p.t.Cleanup(func() { way[0].Close() })
		_ = way[1].SetDeadline(time.Now().Add(edgetest.Patience))
		must(way[0].Write([]byte("x")))
		must(way[1].Read(make([]byte, 1)))
	}
	return client, service
}

func (p *path) connect() (client, service *net.TCPConn) { return p.answer(dial(p.t, p.forward)) }

func (p *path) connectBySOCKS() (client, service *net.TCPConn) {
	return p.answer(must(must(proxy.SOCKS5("tcp", p.socks.Addr().String(), nil, nil)).Dial("tcp", "100.64.0.2:7")))
}

func abort(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	conn.Close()
}

func expectReset(t *testing.T, conns ...net.Conn) {
	t.Helper()
	for _, conn := range conns {
		if _, err := io.Copy(io.Discard, conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the stream ended with %v, and not with a reset", err)
		}
	}
}

func only(m machine) netip.Prefix { return netip.PrefixFrom(m.Peer.Address, 32) }

func TestEveryCutReachesTheProgramsAsAReset(t *testing.T) {
	cuts := map[string]func(p *path, client, service *net.TCPConn){
		"the service aborts":   func(p *path, client, service *net.TCPConn) { abort(service); expectReset(p.t, client) },
		"the client aborts":    func(p *path, client, service *net.TCPConn) { abort(client); expectReset(p.t, service) },
		"the near agent stops": func(p *path, client, service *net.TCPConn) { p.near.Close(); expectReset(p.t, client, service) },
		"the far agent stops":  func(p *path, client, service *net.TCPConn) { p.far.Close(); expectReset(p.t, client, service) },
		"each revokes the other": func(p *path, client, service *net.TCPConn) {
			p.near.RemovePeer(p.far.Peer.Address)
			p.far.RemovePeer(p.near.Peer.Address)
			p.near.stack.Cut(only(p.far))
			p.far.stack.Cut(only(p.near))
			expectReset(p.t, client, service)
		},
	}
	for name, cut := range cuts {
		for way, connect := range map[string]func(*path) (_, _ *net.TCPConn){"forward": (*path).connect, "SOCKS": (*path).connectBySOCKS} {
			t.Run(name+"/"+way, func(t *testing.T) {
				p := newPath(t, 100, never)
				client, service := connect(p)
				cut(p, client, service)
				p.near.awaitSessions(t, 0)
				p.far.awaitSessions(t, 0)
			})
		}
	}
}

// The reset then reaches a relay's writer as often as its reader.
func TestAResetDuringAnUploadIsNoEnd(t *testing.T) {
	p := newPath(t, 100, never)
	for range 30 {
		client, service := p.connect()
		failed := make(chan error)
		go func() {
			var err error
			for chunk := make([]byte, 4096); err == nil; {
				_, err = client.Write(chunk)
			}
			failed <- err
		}()
		must(io.CopyN(io.Discard, service, 100_000))
		abort(service)
		// Linux says "broken pipe" if a clean end came before the reset.
		if err := edgetest.Next(t, failed); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("the upload ended with %v", err)
		}
	}
}

func TestACleanEndLosesNothing(t *testing.T) {
	p := newPath(t, 100, never)
	client, service := p.connect()
	p.near.stack.Cut(netip.MustParsePrefix("100.64.0.3/32"))
	p.far.stack.Cut(netip.MustParsePrefix("100.64.0.3/32"))
	_ = client.CloseWrite()
	must(io.ReadAll(service))
	want := bytes.Repeat([]byte("reply"), 40_000)
	must(service.Write(want))
	service.Close()
	p.far.awaitSessions(t, 0) // with the reply still unread
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(want), err)
	}
}

func TestAnExposedPortDropsTheConnectionsOfAVanishedPeer(t *testing.T) {
	p := newPath(t, 2, 100*time.Millisecond)
	_, quiet := p.connect()
	client, halfClosed := p.connect()
	_ = client.CloseWrite()
	must(io.ReadAll(halfClosed))
	p.near.RemovePeer(server)
	expectReset(t, quiet)
	p.far.awaitSessions(t, 0)
	tunneltest.Contact(p.near.End, p.far.End)
	p.connect()
}

func TestAFullPortRefusesItsHeaviestCallerAndServesAnother(t *testing.T) {
	p := newPath(t, 3, never)
	oldest, _ := p.connect()
	p.connect()
	p.connect()
	if conn, err := net.Dial("tcp", p.forward.Addr().String()); !errors.Is(err, syscall.ECONNRESET) { // the reset can overtake the dial
		defer must(conn, err).Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		expectReset(t, conn)
	}
	p.from(newMachine(t, 3, 100, never)).connect()
	expectReset(t, oldest)
	p.far.awaitSessions(t, 3)
}
