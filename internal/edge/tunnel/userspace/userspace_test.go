package userspace_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
	"meshlock/internal/edge/tunnel/userspace"
)

const echoPort = 7

var server = netip.MustParseAddr("100.64.0.2")

func locateServer(context.Context) (netip.Addr, error) { return server, nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

func dial(t *testing.T, listener net.Listener) net.Conn {
	conn := must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

// newMesh returns a machine whose peer exposes a local echo server. They make
// contact at the first packet.
func newMesh(t *testing.T) (near *userspace.Stack, echo net.Listener) {
	near, far := must(userspace.New()), must(userspace.New())
	a, b := tunneltest.New(t, 1, tunnel.Config{Device: near}), tunneltest.New(t, 2, tunnel.Config{Device: far})
	a.SetEvents(tunnel.Events{Need: func(netip.Addr) { tunneltest.Contact(a, b) }})
	echo = listen(t)
	go func() {
		for {
			conn, err := echo.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	if err := far.Expose(echoPort, echo.Addr().String()); err != nil {
		t.Fatal(err)
	}
	return near, echo
}

func TestAForwardedPortCarriesEveryByteAndTheHalfClose(t *testing.T) {
	near, _ := newMesh(t)
	listener := listen(t)
	near.Forward(listener, echoPort, locateServer)
	conn, want := dial(t, listener), make([]byte, 4<<20)
	rand.Read(want)
	go func() {
		_, _ = conn.Write(want)
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d of %d bytes back: %v", len(got), len(want), err)
	}
}

func TestACutConnectionIsAnErrorNotAnEnd(t *testing.T) {
	near, _ := newMesh(t)
	listener := listen(t)
	near.Forward(listener, echoPort, locateServer)
	conn := dial(t, listener)
	must(conn.Write([]byte("x")))
	must(conn.Read(make([]byte, 1)))
	near.Close()
	if _, err := io.ReadAll(conn); err == nil {
		t.Fatal("the stream ended as if it were complete")
	}
}

func TestSOCKSReachesAMachineByAddressOrName(t *testing.T) {
	near, _ := newMesh(t)
	listener := listen(t)
	near.ServeSOCKS(listener, func(_ context.Context, name string) (netip.Addr, error) {
		if name != "web" {
			return netip.Addr{}, errors.New("unknown")
		}
		return server, nil
	})
	dialer := must(proxy.SOCKS5("tcp", listener.Addr().String(), nil, nil))
	for _, target := range []string{"100.64.0.2:7", "web:7"} {
		conn := must(dialer.Dial("tcp", target))
		must(conn.Write([]byte("hello")))
		got := make([]byte, 5)
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != "hello" {
			t.Errorf("%s: got %q, %v", target, got, err)
		}
		conn.Close()
	}
}

func TestSOCKSRefusals(t *testing.T) {
	near, echo := newMesh(t)
	listener := listen(t)
	near.ServeSOCKS(listener, nil)
	port := echo.Addr().(*net.TCPAddr).Port
	echoesPort := string([]byte{byte(port >> 8), byte(port)})
	refusal := func(code string) string { return "\x05\x00\x05" + code + "\x00\x01\x00\x00\x00\x00\x00\x00" }
	const hello = "\x05\x01\x00"
	for name, c := range map[string]struct{ request, want string }{
		"outside the mesh":   {hello + "\x05\x01\x00\x01\x7f\x00\x00\x01" + echoesPort, refusal("\x03")},
		"a port not exposed": {hello + "\x05\x01\x00\x01\x64\x40\x00\x02" + echoesPort, refusal("\x05")},
		"a name from DNS":    {hello + "\x05\x01\x00\x03\x09localhost" + echoesPort, refusal("\x04")},
		"BIND":               {hello + "\x05\x02\x00\x01\x64\x40\x00\x02\x00\x07", refusal("\x07")},
		"a strange address":  {hello + "\x05\x01\x00\x09", refusal("\x08")},
		"only a password":    {"\x05\x01\x02", "\x05\xff"},
		"SOCKS4":             {"\x04", ""},
	} {
		conn := dial(t, listener)
		must(conn.Write([]byte(c.request)))
		if got, _ := io.ReadAll(conn); string(got) != c.want {
			t.Errorf("%s: got %x, want %x", name, got, c.want)
		}
	}
}

func TestAListenersPortIsFreeOnceTheStackIsClosed(t *testing.T) {
	near, _ := newMesh(t)
	listener := listen(t)
	near.ServeSOCKS(listener, nil)
	near.Close()
	must(net.Listen("tcp", listener.Addr().String())).Close()
}
