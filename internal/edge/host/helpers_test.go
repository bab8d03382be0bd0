package host

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A testNode is a Host whose handler reports every event on a channel.
type testNode struct {
	*Host
	t         testing.TB
	opened    chan node.Link
	received  chan []byte
	closed    chan error
	onMessage func(link node.Link, payload []byte) // replaces received
}

func (n *testNode) Opened(link node.Link)           { n.opened <- link }
func (n *testNode) Closed(_ node.Link, cause error) { n.closed <- cause }

func (n *testNode) Received(link node.Link, message wire.Message) {
	if payload := message.(*wire.Raft).Message; n.onMessage != nil {
		n.onMessage(link, payload)
	} else {
		n.received <- payload
	}
}

func newNode(t testing.TB, config Config) *testNode {
	t.Helper()
	config.Key = trust.GenerateKey(rand.Reader)
	h, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Stop)
	const room = 4096
	n := &testNode{Host: h, t: t, opened: make(chan node.Link, room), received: make(chan []byte, room), closed: make(chan error, room)}
	n.do(func() { h.Accept(n) })
	return n
}

// newServer and newClient never give up on a busy machine, unless asked to.
func newServer(t testing.TB, limits Limits) *testNode {
	if limits.Handshake == 0 {
		limits.Handshake = edgetest.Patience
	}
	return newNode(t, Config{Listen: "127.0.0.1:0", Limits: limits})
}

func newClient(t testing.TB) *testNode {
	return newNode(t, Config{Limits: Limits{Handshake: edgetest.Patience}})
}

func (n *testNode) do(f func()) {
	n.t.Helper()
	if err := n.Do(f); err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNode) key() trust.PublicKey { return n.config.Key.Public() }

// dial opens a link and sends payloads without waiting for it.
func (n *testNode) dial(to *testNode, payloads ...[]byte) (link node.Link) {
	n.do(func() {
		link = n.Dial(to.Address().String(), to.key(), n)
		for _, payload := range payloads {
			link.Send(frameOf(payload))
		}
	})
	return link
}

func frameOf(payload []byte) wire.Frame { return wire.Encode(&wire.Raft{Message: payload}) }

// headOf is the start of a frame that claims a size.
func headOf(size int) []byte {
	return binary.AppendUvarint([]byte{byte(new(wire.Raft).Kind())}, uint64(size))
}

// A rawStream sends each write as a chunk of ordinary bytes, and reports nothing read.
type rawStream struct{ *tls.Conn }

func (s rawStream) Write(p []byte) (int, error) {
	_, err := s.Conn.Write(append(chunkHead(chunkOrdinary, len(p)), p...))
	return len(p), err
}

// rawClient finishes a handshake, and leaves the stream to the test.
func rawClient(t *testing.T, to *testNode) rawStream { return rawClientAt(t, to, "127.0.0.1") }

func rawClientAt(t *testing.T, to *testNode, source string) rawStream {
	t.Helper()
	config, err := (&identity{key: trust.GenerateKey(rand.Reader)}).tlsConfig(to.key())
	if err != nil {
		t.Fatal(err)
	}
	stream := tls.Client(plainClient(t, to, source), config)
	if err := stream.Handshake(); err != nil {
		t.Fatal(err)
	}
	return rawStream{stream}
}

func plainClient(t *testing.T, to *testNode, source string) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	conn, err := dialer.Dial("tcp", to.Address().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(edgetest.Patience))
	return conn
}

func write(t *testing.T, conn net.Conn, data []byte) {
	t.Helper()
	if _, err := conn.Write(data); err != nil {
		t.Fatal(err)
	}
}
