package host

import (
	"bytes"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
)

func TestAFloodFromOneAddressTakesTurnsWithOthers(t *testing.T) {
	const links, each = 20, 500
	server, other := newServer(t, Limits{}), newNode(t, Config{Source: netip.MustParseAddr("127.0.0.2"), Limits: Limits{Handshake: edgetest.Patience}})
	var handled atomic.Int64
	var over atomic.Bool
	seen := map[node.Link]int{}
	server.do(func() {
		server.onMessage = func(link node.Link, payload []byte) {
			if len(payload) == 0 {
				server.received <- nil
				return
			}
			if int(payload[0]) != seen[link]%2 {
				t.Error("a link's messages came out of order")
			}
			seen[link]++
			if handled.Add(1); !over.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	for range links {
		stream := rawClient(t, server)
		write(t, stream, bytes.Repeat(append(frameOf([]byte{0}), frameOf([]byte{1})...), each/2))
		if err := stream.CloseWrite(); err != nil {
			t.Fatal(err)
		}
	}
	other.dial(server, nil)
	edgetest.Next(t, server.received)
	if ahead := handled.Load(); ahead > links*each/2 {
		t.Errorf("%d of the flood's messages went first", ahead)
	}
	over.Store(true)
	for range links {
		_ = edgetest.Next(t, server.closed)
	}
	if got := handled.Load(); got != links*each {
		t.Errorf("%d messages were handled before their links closed, of %d", got, links*each)
	}
}
