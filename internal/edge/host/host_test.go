package host

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func TestBothEndsProveTheirKeysAndFramesKeepTheirOrder(t *testing.T) {
	server := newServer(t, Limits{})
	client := newNode(t, Config{Listen: "127.0.0.9:0", Limits: Limits{Handshake: edgetest.Patience}})
	server.do(func() { server.onMessage = func(link node.Link, p []byte) { link.Send(frameOf(p)) } })
	var payloads [][]byte
	for i, size := range []int{1, 100, recordSize - 30, recordSize, 3 << 20, 7, wire.MaxBody - 100, 2} {
		payloads = append(payloads, bytes.Repeat([]byte{byte(i)}, size))
	}
	dialled := client.dial(server, payloads...)

	if link := edgetest.Next(t, client.opened); link != dialled || link.Peer() != server.key() || link.Remote() != server.Address() {
		t.Errorf("the client sees %s at %s", link.Peer(), link.Remote())
	}
	if link := edgetest.Next(t, server.opened); link.Peer() != client.key() || link.Remote().Addr() != client.Address().Addr() {
		t.Errorf("the server sees %s at %s", link.Peer(), link.Remote())
	}
	for i, want := range payloads {
		if got := edgetest.Next(t, client.received); !bytes.Equal(got, want) {
			t.Fatalf("frame %d came back with %d bytes, want %d", i, len(got), len(want))
		}
	}
	edgetest.Eventually(t, "the backlog is empty", func() bool { return dialled.Backlog() == 0 })
	if stats := client.Stats(); stats.Links != 1 || stats.ReceivedBytes < 11<<20 {
		t.Errorf("stats: %+v", stats)
	}
}

func TestAServerWithAnotherKeyGetsNothing(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	client.do(func() { client.Dial(server.Address().String(), client.key(), client).Send(frameOf([]byte("secret"))) })
	if cause := edgetest.Next(t, client.closed); !errors.Is(cause, ErrWrongKey) {
		t.Fatalf("got %v", cause)
	}
	edgetest.Eventually(t, "the server has dropped the link", func() bool { s := server.Stats(); return s.PeakLinks == 1 && s.Links == 0 })
	server.do(func() {})
	if len(client.opened)+len(server.opened)+len(server.received)+len(server.closed) > 0 {
		t.Fatal("a handler heard of the link")
	}
}

func TestC11LinksIgnoreTheClock(t *testing.T) {
	limits := Limits{Handshake: edgetest.Patience}
	server := newNode(t, Config{Listen: "127.0.0.1:0", Limits: limits, Clock: func() time.Time { return time.Unix(0, 0) }})
	client := newNode(t, Config{Limits: limits, Clock: func() time.Time { return time.Now().AddDate(10, 0, 0) }})
	client.dial(server, []byte("hello"))
	if got := edgetest.Next(t, server.received); string(got) != "hello" || server.Now().Unix() != 0 {
		t.Fatalf("got %q at %v", got, server.Now())
	}
}

func TestAFailedDialIsReportedWithItsAddress(t *testing.T) {
	client := newClient(t)
	client.do(func() { client.Dial("127.0.0.1:no-port", trust.PublicKey{}, client) })
	if cause := edgetest.Next(t, client.closed); !strings.Contains(cause.Error(), "127.0.0.1:no-port") {
		t.Fatalf("got %v", cause)
	}
}

func TestCloseSendsWhatIsQueuedAndSilencesTheHandler(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	server.do(func() {
		server.onMessage = func(link node.Link, p []byte) { link.Send(frameOf(p)); server.received <- p }
	})
	link := client.dial(server)
	edgetest.Next(t, client.opened)
	client.do(func() {
		for range 10 {
			link.Send(frameOf(make([]byte, 50_000)))
		}
		link.Close()
		link.Handle(client)
		link.Send(frameOf([]byte("too late")))
	})
	_ = edgetest.Next(t, server.closed)
	edgetest.Eventually(t, "the link is gone", func() bool { return client.Stats().Links == 0 })
	client.do(func() {})
	if len(server.received) != 10 || len(client.received)+len(client.closed) > 0 {
		t.Fatalf("the server got %d frames, and the client %d events", len(server.received), len(client.received)+len(client.closed))
	}
}

func TestPostedWorkCoversTheWholeBurst(t *testing.T) {
	server := newServer(t, Limits{})
	seen, counts := 0, make(chan int, 1)
	server.do(func() {
		server.onMessage = func(node.Link, []byte) {
			if seen++; seen == 1 {
				server.Post(func() { counts <- seen })
			}
		}
	})
	write(t, rawClient(t, server), bytes.Repeat(frameOf([]byte("x")), 100))
	if got := edgetest.Next(t, counts); got != 100 {
		t.Fatalf("the posted work ran after %d of 100 messages", got)
	}
}

func TestCallbacksRunOneAtATime(t *testing.T) {
	n := newClient(t)
	count := 0
	var all sync.WaitGroup
	all.Add(8 * 500)
	for range 8 {
		go func() {
			for range 500 {
				n.Post(func() { n.After(0, func() { count++; all.Done() }) })
			}
		}()
	}
	all.Wait()
	if count != 8*500 {
		t.Fatalf("counted %d", count)
	}
}

func TestAStoppedTimerNeverFiresEvenIfItWasDue(t *testing.T) {
	n := newClient(t)
	later := make(chan struct{})
	n.do(func() {
		due := n.After(0, func() { t.Error("it fired") })
		edgetest.Eventually(t, "it is queued", func() bool { n.mu.Lock(); defer n.mu.Unlock(); return len(n.queue) > 0 })
		due.Stop()
		n.After(time.Millisecond, func() { close(later) })
	})
	edgetest.Next(t, later)
}

func TestFailEndsEverything(t *testing.T) {
	server, client := newServer(t, Limits{}), newClient(t)
	client.dial(server)
	edgetest.Next(t, server.opened)
	broken := errors.New("disk broken")
	server.do(func() {
		server.Post(func() { t.Error("a callback ran after Fail") })
		server.After(time.Hour, func() {})
		server.Fail(broken)
		server.After(0, func() { t.Error("a timer ran after Fail") }).Stop()
		server.Dial("127.0.0.1:1", trust.PublicKey{}, server).Send(frameOf(nil))
		select {
		case <-server.Done():
			t.Error("done while a callback runs")
		default:
		}
	})
	edgetest.Next(t, server.Done())
	_ = edgetest.Next(t, client.closed)
	if err := server.Do(func() { t.Error("Do ran after Fail") }); !errors.Is(err, broken) || len(server.closed) > 0 {
		t.Fatalf("got %v, and %d Closed events", err, len(server.closed))
	}
	newNode(t, Config{Listen: server.Address().String()}) // both ports are free
}

func TestABusyPortIsNamed(t *testing.T) {
	first := newServer(t, Limits{})
	_, err := New(Config{Key: first.config.Key, Listen: first.Address().String()})
	if err == nil || !strings.Contains(err.Error(), "cannot listen on "+first.Address().String()) {
		t.Fatalf("got %v", err)
	}
}

func TestProbesUseTheListenersPortAndHaveALimit(t *testing.T) {
	server := newServer(t, Limits{})
	client := newNode(t, Config{Source: netip.MustParseAddr("127.0.0.1")})
	server.do(func() { server.AcceptProbes(func(_ netip.AddrPort, p []byte) { server.received <- bytes.Clone(p) }) })
	if _, err := client.probeSocket().WriteToUDPAddrPort(make([]byte, node.MaxProbe+1), server.Address()); err != nil {
		t.Fatal(err)
	}
	want := bytes.Repeat([]byte{7}, node.MaxProbe)
	client.do(func() { client.SendProbe(server.Address(), want) })
	if got := edgetest.Next(t, server.received); !bytes.Equal(got, want) {
		t.Fatalf("got %x", got)
	}
}

func TestAStormOfDialsAllGetThrough(t *testing.T) {
	const links = 300
	server, client := newServer(t, Limits{}), newClient(t)
	for i := range links {
		client.dial(server, fmt.Append(nil, i))
	}
	distinct := map[string]bool{}
	for range links {
		distinct[string(edgetest.Next(t, server.received))] = true
	}
	if len(distinct) != links {
		t.Fatalf("got %d distinct messages", len(distinct))
	}
}

func TestAKnockFindsAListenerAndOpensNoLink(t *testing.T) {
	server, client, answers := newServer(t, Limits{}), newClient(t), make(chan bool)
	for _, want := range []bool{true, false} {
		client.do(func() { client.Knock(server.Address().String(), func(listening bool) { answers <- listening }) })
		if got := edgetest.Next(t, answers); got != want || len(server.opened) > 0 {
			t.Fatalf("listening is %v, want %v; %d links opened", got, want, len(server.opened))
		}
		server.Stop()
	}
}
