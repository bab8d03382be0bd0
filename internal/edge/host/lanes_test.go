package host

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// waitingProbes counts what waits outside the ordinary queue.
func (h *Host) waitingProbes() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.first.len() + h.arrived.len() + h.last.len()
}

func expectOrder(t *testing.T, order chan byte, want string) {
	t.Helper()
	got := make([]byte, len(want))
	for i := range got {
		got[i] = edgetest.Next(t, order)
	}
	if string(got) != want {
		t.Fatalf("the order was %s, and not %s", got, want)
	}
}

func TestDenialsGoFirstAndCallsLast(t *testing.T) {
	server, client, order := newServer(t, Limits{}), newClient(t), make(chan byte, 16)
	server.do(func() {
		server.PreferProbes([]byte("d"))
		server.AcceptProbes(func(_ netip.AddrPort, probe []byte) {
			if order <- probe[1]; probe[0] == 'd' {
				server.PostFirst(func() { order <- 'v' })
			}
		})
		server.PostLast(func() { order <- 'l' })
		server.Post(func() { order <- 'h' })
		server.Post(func() { order <- 'h' })
		server.Urgently(func() {}, func() { order <- 's' })
		edgetest.Eventually(t, "the write is done", func() bool { return server.waitingProbes() == 2 })
		client.do(func() {
			for _, probe := range [][]byte{append([]byte{byte(lane.Call), 'c'}, make([]byte, 98)...), []byte("dd"), []byte("dd")} {
				client.SendProbe(server.Address(), probe)
			}
		})
		edgetest.Eventually(t, "the datagrams wait", func() bool { return server.waitingProbes() == 5 })
	})
	expectOrder(t, order, "sddvvhhlc")
}

// A kindTeller reports each message as a denial or a head.
type kindTeller struct {
	*testNode
	order chan byte
}

func (k kindTeller) Received(_ node.Link, message wire.Message) {
	k.order <- map[bool]byte{true: 'd', false: 'h'}[message.Kind().Denies()]
}

func TestADenialPassesItsLinksMessagesOnceADialledLinkHasSpoken(t *testing.T) {
	server, client, order := newServer(t, Limits{}), newClient(t), make(chan byte, 16)
	var dialled node.Link
	server.do(func() { server.Accept(kindTeller{server, order}) })
	client.do(func() { dialled = client.Dial(server.Address().String(), server.key(), kindTeller{client, order}) })
	accepted := edgetest.Next(t, server.opened)
	send := func(from *testNode, on node.Link, want string) {
		t.Helper()
		from.do(func() {
			on.Send(frameOf(nil))
			on.Send(frameOf(nil))
			on.Send(wire.Encode(&wire.Denial{Denial: new(trust.Hold)}))
		})
		expectOrder(t, order, want)
	}
	send(server, accepted, "hhd")
	edgetest.Eventually(t, "those are handled", dialled.(*link).trusted.Load)
	send(server, accepted, "dhh")
	for range 2 { // a stranger's take their turn
		send(client, dialled, "hhd")
	}
}

func TestNoKindStarvesAnother(t *testing.T) {
	n := newClient(t)
	posts := []func(func()){n.PostFirst, n.Post, n.PostLast}
	counts := make([]int, len(posts))
	for i, post := range posts {
		var again func()
		again = func() {
			time.Sleep(time.Millisecond)
			counts[i]++
			post(again)
		}
		post(again)
	}
	edgetest.Eventually(t, "each has had its turns", func() (all bool) {
		n.do(func() { all = min(counts[0], counts[1], counts[2]) > 20 })
		return all
	})
}

func TestArrivedCountsTheWaitForTheNode(t *testing.T) {
	const busy = 20 * time.Millisecond
	server, client, waits := newServer(t, Limits{}), newClient(t), make(chan time.Duration, 1)
	server.do(func() {
		server.AcceptProbes(func(netip.AddrPort, []byte) { waits <- server.Uptime() - server.Arrived() })
		client.do(func() { client.SendProbe(server.Address(), []byte{1}) })
		edgetest.Eventually(t, "the datagram waits", func() bool { return server.waitingProbes() == 1 })
		time.Sleep(busy)
	})
	if wait := edgetest.Next(t, waits); wait < busy {
		t.Fatalf("a datagram that waited for %v is %v old", busy, wait)
	}
}
