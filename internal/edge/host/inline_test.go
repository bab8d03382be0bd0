package host

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
)

// A grudging network's streams take only part of each write that will not wait.
type grudging struct{ sockets.OS }

type grudgingConn struct {
	net.Conn
	random *rand.Rand
}

func (n grudging) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	conn, err := n.OS.Dial(ctx, source, address)
	return grudgingConn{conn, rand.New(rand.NewPCG(1, 1))}, err
}

func (c grudgingConn) TryWrite(p []byte) int {
	return sockets.TryWrite(c.Conn, p[:min(len(p), c.random.IntN(2*len(p)))])
}

func TestFramesArriveWholeAndInOrderWhateverTheSocketTakesAtOnce(t *testing.T) {
	server, client := newServer(t, Limits{}), newNode(t, Config{Network: grudging{}, Limits: Limits{Handshake: edgetest.Patience}})
	link, random := client.dial(server), rand.New(rand.NewPCG(2, 2))
	edgetest.Next(t, client.opened)
	for round := range 300 {
		payloads := make([][]byte, 1+random.IntN(3))
		for i := range payloads {
			payloads[i] = bytes.Repeat([]byte{byte(round), byte(i)}, 1<<random.IntN(15))
			client.do(func() { link.Send(frameOf(payloads[i])) })
		}
		for _, want := range payloads {
			if got := edgetest.Next(t, server.received); !bytes.Equal(got, want) {
				t.Fatalf("round %d: %d bytes came for %d", round, len(got), len(want))
			}
		}
	}
}

func TestAnUrgentFrameAndADatagramLeaveBeforeTheirCallbackReturns(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	server.do(func() { server.AcceptProbes(func(_ netip.AddrPort, p []byte) { server.received <- bytes.Clone(p) }) })
	link := client.dial(server)
	edgetest.Next(t, client.opened)
	client.do(func() {
		link.SendFirst(frameOf([]byte("denial")))
		edgetest.Next(t, server.received)
		client.SendProbe(server.Address(), []byte("denial"))
		edgetest.Next(t, server.received)
	})
}

func TestOneDatagramReachesAllAddressesButThoseThatCannotBeSentTo(t *testing.T) {
	client, heard := newClient(t), make(chan int, 8)
	var to []netip.AddrPort
	for i := range cap(heard) {
		n := newServer(t, Limits{})
		n.do(func() { n.AcceptProbes(func(netip.AddrPort, []byte) { heard <- i }) })
		to = append(to, netip.AddrPortFrom(n.Address().Addr(), 0), netip.AddrPort{}, n.Address())
	}
	client.do(func() { client.SendProbes(to, []byte("denial")) })
	got := map[int]bool{}
	for len(got) < cap(heard) {
		got[edgetest.Next(t, heard)] = true
	}
}

func TestADatagramPassesQueuedWorkButAFloodStarvesNone(t *testing.T) {
	server, client, order := newServer(t, Limits{}), newClient(t), make(chan byte, 6)
	server.do(func() {
		server.AcceptProbes(func(netip.AddrPort, []byte) { order <- 'd' })
		for range 3 {
			server.Post(func() { order <- 'w' })
		}
		client.do(func() { client.SendProbes(slices.Repeat([]netip.AddrPort{server.Address()}, 3), []byte{1}) })
		edgetest.Eventually(t, "the datagrams wait", func() bool { return server.waitingProbes() == 3 })
	})
	for _, want := range []byte("dwdwdw") {
		if got := edgetest.Next(t, order); got != want {
			t.Fatalf("%c came in place of %c", got, want)
		}
	}
}

func TestPostedWorkCoversTheDatagramsThatHadArrived(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	client.do(func() { client.SendProbes(slices.Repeat([]netip.AddrPort{server.Address()}, 20), []byte{1}) })
	client.dial(server, nil)
	edgetest.Next(t, server.received) // by when loopback has delivered them
	seen, counts := 0, make(chan int, 1)
	server.do(func() {
		server.AcceptProbes(func(netip.AddrPort, []byte) {
			seen++
			if seen == 1 {
				server.Post(func() { counts <- seen })
			}
		})
	})
	if got := edgetest.Next(t, counts); got != 20 {
		t.Fatalf("the posted work ran after %d of 20 datagrams", got)
	}
}

func TestALinkIsNotSilentWhileItsReaderRunsALongCallback(t *testing.T) {
	const long = 500 * time.Millisecond
	server, client, silences := newServer(t, Limits{}), newClient(t), make(chan time.Duration, 1)
	server.do(func() {
		server.onMessage = func(link node.Link, _ []byte) {
			time.Sleep(long)
			silences <- link.Silence()
		}
	})
	link := client.dial(server)
	edgetest.Next(t, server.opened)
	edgetest.Eventually(t, "the node is idle", func() bool { server.mu.Lock(); defer server.mu.Unlock(); return !server.running })
	client.do(func() { link.Send(frameOf(nil)) })
	if silence := edgetest.Next(t, silences); silence >= long {
		t.Fatalf("silent for %v, though nobody was listening", silence)
	}
}

func TestTimersRingInOrderAndNotEarlyWhicheverAreStopped(t *testing.T) {
	n, random, rung := newClient(t), rand.New(rand.NewPCG(1, 1)), make(chan *timer, 200)
	var kept []*timer
	n.do(func() {
		for range cap(rung) {
			var set *timer
			set = n.After(time.Duration(random.IntN(50))*time.Millisecond, func() {
				if n.Uptime() < set.due {
					t.Error("a timer rang early")
				}
				rung <- set
			}).(*timer)
			kept = append(kept, set)
			if i := random.IntN(2 * len(kept)); i < len(kept) {
				kept[i].Stop()
				kept = slices.Delete(kept, i, i+1)
			}
		}
	})
	var last time.Duration
	for range kept {
		next := edgetest.Next(t, rung)
		if next.due < last || !slices.Contains(kept, next) {
			t.Fatalf("the timer for %v rang after that for %v, or was stopped", next.due, last)
		}
		last = next.due
	}
}
