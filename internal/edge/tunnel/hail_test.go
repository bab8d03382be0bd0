package tunnel_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func TestAPeerThatSendsTrafficIsHailedOnce(t *testing.T) {
	t.Parallel()
	till, office := connected(t)
	hailed := make(chan netip.Addr, 10)
	office.SetEvents(tunnel.Events{Hailed: func(a netip.Addr) { hailed <- a }})
	exchange(office, till)
	if len(hailed) > 0 {
		t.Fatal("it was hailed for no reason")
	}
	till.SetHailing(true)
	for range 3 {
		exchange(office, till)
	}
	if got := edgetest.Next(t, hailed); got != till.Peer.Address || len(hailed) > 0 {
		t.Errorf("it was hailed by %s, and %d times more", got, len(hailed))
	}
}

func TestAHailIsReportedAtBothEndsThoughOnlyEchoesComeBack(t *testing.T) {
	t.Parallel()
	till, office := connected(t)
	hailed := make(chan netip.Addr, 10)
	for _, m := range []*machine{till, office} {
		m.SetEvents(tunnel.Events{Hailed: func(a netip.Addr) { hailed <- a }})
	}
	till.SetHailing(true)
	if _, err := till.Ping(t.Context(), office.Peer.Address); err != nil {
		t.Fatal(err)
	}
	if first, second := edgetest.Next(t, hailed), edgetest.Next(t, hailed); first == second {
		t.Errorf("both reports were of %s", first)
	}
}

func TestTheKeepAliveOfAnOpenConnectionIsNoHail(t *testing.T) {
	t.Parallel()
	a, b, _ := newWaiting(t, 0, true)
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	hailed := make(chan netip.Addr, 10)
	b.SetEvents(tunnel.Events{Hailed: func(a netip.Addr) { hailed <- a }})
	since := time.Now()
	edgetest.Eventually(t, "a keep-alive", func() bool {
		return time.Since(since) > time.Second && b.HeardWithin(a.Peer.Address, time.Since(since)-time.Second)
	})
	if exchange(a, b); len(hailed) > 0 {
		t.Error("it was taken for a hail")
	}
}

func TestAWordReachesItsPeerAndAFloodOfThemDoesNot(t *testing.T) {
	t.Parallel()
	till, office := connected(t)
	told := make(chan uint64, 10)
	for _, m := range []*machine{till, office} {
		m.SetEvents(tunnel.Events{Told: func(_ netip.Addr, word uint64) { told <- word }})
	}
	exchange(office, till)
	for range 3 {
		till.Tell(office.Peer.Address, 1<<63-2)
	}
	if exchange(till, office); edgetest.Next(t, told) != 1<<63-2 || len(told) > 0 {
		t.Errorf("the word was changed, or %d more came", len(told))
	}
}
