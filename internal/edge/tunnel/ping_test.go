package tunnel_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
)

func TestAPingOutlastsTheLossOfItsFirstEcho(t *testing.T) {
	a, b := connected(t)
	b.RemovePeer(a.Peer.Address)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	before, _ := a.wire.counts()
	answered := make(chan error, 1)
	go func() {
		_, err := a.KeepPinging(ctx, b.Peer.Address)
		answered <- err
	}()
	edgetest.Eventually(t, "an echo has left", func() bool { sent, _ := a.wire.counts(); return sent > before })
	a.Part(netip.PrefixFrom(b.Peer.Address, 32)) // so that no copy is held
	a.RemovePeer(b.Peer.Address)
	b.Add(a.End)
	a.Add(b.End)
	if err := <-answered; err != nil {
		t.Error(err)
	}
}

func TestAPromptReplyDrawsNoPingButALaterPacketDoes(t *testing.T) {
	t.Parallel()
	var a, b *machine
	edgetest.Eventually(t, "a reply is prompt", func() bool {
		a, b = connected(t)
		return !b.AwaitsAnswer(a.Peer.Address)
	})
	a.Close()
	time.Sleep(50 * time.Millisecond)
	b.send(a, "news")
	edgetest.Next(t, b.silent)
}
