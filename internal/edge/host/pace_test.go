package host

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/edgetest"
)

func TestEachAddressHasAPaceOfItsOwnThatIsForgotten(t *testing.T) {
	p, a := pace{}, netip.MustParseAddr("127.0.0.1")
	if first, second, other := p.delay(a, pacedBytes, 0), p.delay(a, pacedBytes/2, 0), p.delay(a.Next(), pacedBytes, 0); first != 0 || second != time.Second/2 || other != 0 {
		t.Errorf("waits of %v and %v, and %v for another address", first, second, other)
	}
	if p.delay(a.Next().Next(), 1, time.Minute); len(p) != 1 {
		t.Errorf("%d addresses are remembered", len(p))
	}
}

func TestOnlyAStrangersLargeFramesArePaced(t *testing.T) {
	for _, favoured := range []bool{false, true} {
		server, began := newServer(t, Limits{}), time.Now()
		server.Favour(func(trust.PublicKey) bool { return favoured })
		stream, frame := rawClient(t, server), frameOf(make([]byte, pacedBytes/16))
		for range 24 {
			write(t, stream, frame)
			edgetest.Next(t, server.received)
		}
		server.mu.Lock()
		charged := len(server.pace) > 0
		server.mu.Unlock()
		if took := time.Since(began); charged == favoured || charged && took < time.Second/4 {
			t.Errorf("favoured %v: charged %v, and took %v", favoured, charged, took)
		}
	}
}

func TestAStrangersSmallFramesCountTowardsItsPace(t *testing.T) {
	server := newServer(t, Limits{})
	stream := rawClient(t, server)
	for range pacedFrame/frameOverhead + 2 {
		write(t, stream, frameOf([]byte{1}))
		edgetest.Next(t, server.received)
	}
	server.mu.Lock()
	defer server.mu.Unlock()
	if len(server.pace) == 0 {
		t.Error("it was not charged")
	}
}
