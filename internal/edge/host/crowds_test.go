package host

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/node"
)

// crowd opens one link from each of many addresses.
func crowd(t *testing.T, to *testNode, size int) (streams []rawStream) {
	for i := range size {
		streams = append(streams, rawClientAt(t, to, fmt.Sprint("127.0.", 1+i/250, ".", 1+i%250)))
	}
	return streams
}

func TestManyAddressesShareOnePaceAndASmallSenderIsNotHeldUp(t *testing.T) {
	p, source, sent := pace{}, netip.MustParseAddr("127.0.0.1"), 0
	const addresses, frame, seconds = 200, 1 << 20, 100
	var next [addresses]time.Duration
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		for i := range next {
			if next[i] <= now {
				sent, next[i] = sent+frame, now+p.delay(netip.AddrFrom4([4]byte{127, 0, 1, byte(i)}), frame, now)
			}
		}
	}
	if rate := sent / seconds; rate > 3*pacedBytes || rate < pacedBytes {
		t.Errorf("they sent %d MiB a second", rate>>20)
	}
	if wait := p.delay(source, 2*pacedFrame, seconds*time.Second); wait > 0 {
		t.Errorf("one small frame waited %v", wait)
	}
}

func TestUnreadAnswersToManyAddressesAreBoundedAndAReaderGetsItsOwn(t *testing.T) {
	const askers, answer, backlog = 24, 6 << 20, 8 << 20
	for _, later := range []bool{false, true} {
		server := newServer(t, Limits{Backlog: backlog, Stall: edgetest.Patience})
		server.do(func() {
			server.onMessage = func(link node.Link, _ []byte) {
				send := func() { link.Send(frameOf(make([]byte, answer))); server.received <- nil }
				if later {
					server.Post(send)
				} else {
					send()
				}
			}
		})
		for _, stream := range crowd(t, server, askers) {
			write(t, stream, frameOf(nil))
			edgetest.Next(t, server.received)
		}
		for range askers - 4*backlog/answer {
			if cause := edgetest.Next(t, server.closed); !errors.Is(cause, ErrBacklog) {
				t.Fatalf("got %v", cause)
			}
		}
		reader := newClient(t)
		reader.dial(server, nil)
		if got := edgetest.Next(t, reader.received); len(got) != answer {
			t.Errorf("got %d bytes", len(got))
		}
	}
}

func TestAFrameForManyLinksCountsOnce(t *testing.T) {
	const followers = 24
	server := newServer(t, Limits{Backlog: 8 << 20, Stall: edgetest.Patience})
	var links []node.Link
	for range crowd(t, server, followers) {
		links = append(links, edgetest.Next(t, server.opened))
	}
	frame := frameOf(make([]byte, 6<<20))
	server.do(func() {
		for _, link := range links {
			link.Send(frame)
		}
	})
	if open := server.Stats().Links; open != followers {
		t.Errorf("%d links are left", open)
	}
}

func TestAFloodFromManyAddressesDelaysNoFavouriteAndNoLightUser(t *testing.T) {
	const addresses, exchanges = 100, 5
	for _, favoured := range []bool{false, true} {
		server, other := newServer(t, Limits{}), newClient(t)
		server.Favour(func(key trust.PublicKey) bool { return favoured && key == other.key() })
		link := other.dial(server, nil)
		edgetest.Next(t, server.received)
		var handled atomic.Int64
		server.do(func() {
			server.onMessage = func(_ node.Link, payload []byte) {
				if len(payload) > 0 || favoured { // a favourite may be as dear as the flood
					time.Sleep(3 * time.Millisecond)
				}
				if len(payload) > 0 {
					handled.Add(1)
				} else {
					server.received <- nil
				}
			}
		})
		for _, stream := range crowd(t, server, addresses) {
			write(t, stream, bytes.Repeat(frameOf([]byte{1}), 1000))
		}
		from := handled.Load()
		edgetest.Eventually(t, "each has had a turn", func() bool { return handled.Load() > from+3*addresses })
		from = handled.Load()
		for range exchanges {
			// It arrives behind other work, and so has to wait for a turn.
			server.do(func() {
				server.Post(func() { time.Sleep(2 * slice) })
				other.do(func() { link.Send(frameOf(nil)) })
				time.Sleep(slice)
			})
			edgetest.Next(t, server.received)
		}
		if ahead := handled.Load() - from; ahead > exchanges*addresses/2 {
			t.Errorf("favoured %v: %d of the flood's messages went first", favoured, ahead)
		}
		server.Stop()
	}
}

func TestAFullIntakeHoldsBackNoFavouritesLargeFrame(t *testing.T) {
	server, favourite := newServer(t, Limits{Intake: 1 << 20}), newClient(t)
	server.Favour(func(key trust.PublicKey) bool { return key == favourite.key() })
	link, streams := favourite.dial(server, nil), crowd(t, server, 16)
	edgetest.Next(t, server.received)
	waiting := func() int { server.mu.Lock(); defer server.mu.Unlock(); return server.intake.waiting }
	server.do(func() {
		server.onMessage = func(node.Link, []byte) {}
		for _, stream := range streams {
			go func() { _, _ = stream.Write(bytes.Repeat(frameOf(make([]byte, 10_000)), 20)) }()
		}
		edgetest.Eventually(t, "the intake is full", func() bool { return waiting() > 1<<20 })
		favourite.do(func() { link.Send(frameOf(make([]byte, 900<<10))) })
		edgetest.Eventually(t, "the favourite's frame is read", func() bool {
			server.mu.Lock()
			defer server.mu.Unlock()
			return server.intake.bySource[netip.MustParseAddr("127.0.0.1")] > 900<<10
		})
	})
}
