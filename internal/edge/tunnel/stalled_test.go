package tunnel_test

import (
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func TestAQuickHandshakeCorrectsASlowContact(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	b.Peer.RoundTrip = time.Minute
	began := time.Now()
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	if took, believed := time.Since(began), a.RoundTripTo(b.Peer.Address); believed > took {
		t.Errorf("after a first exchange of %v it takes the round trip for %v", took, believed)
	}
	b.Close()
	a.send(b, "unanswered")
	edgetest.Next(t, a.silent)
}

func TestOneUnansweredPacketOnASlowPathHasThePeerCalledSilent(t *testing.T) {
	t.Parallel()
	const roundTrip = 1500 * time.Millisecond
	a, b := newMachine(t, 1, tunnel.Config{Network: slowPath{delay: roundTrip}}), newMachine(t, 2, tunnel.Config{})
	b.Peer.RoundTrip = roundTrip
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	b.Close()
	time.Sleep(50 * time.Millisecond)
	for range 2 { // a busy host may sleep through a packet's last half second
		a.send(b, "unanswered")
		select {
		case <-a.silent:
			return
		case <-time.After(tunnel.LongestSilence + time.Second):
		}
	}
	t.Error("the packet was dropped, and nobody was told")
}

// Pings that leave before any answer could have come only add to the load that has made the path slow.
func TestAPeerOnASlowPathIsPingedOnlyOnceItsAnswerIsOverdue(t *testing.T) {
	t.Parallel()
	const roundTrip = time.Second
	a, b := newMachine(t, 1, tunnel.Config{Network: slowPath{delay: roundTrip}}), newMachine(t, 2, tunnel.Config{})
	b.Peer.RoundTrip = roundTrip
	tunneltest.Contact(a.End, b.End)
	exchange(a, b)
	b.Close()
	time.Sleep(50 * time.Millisecond)
	sent := time.Now()
	edgetest.Eventually(t, "a ping", func() bool {
		a.send(b, "unanswered")
		return a.LastProbeOf(b.Peer.Address).After(sent)
	})
	if after := a.LastProbeOf(b.Peer.Address).Sub(sent); after < roundTrip {
		t.Errorf("it was pinged after %v", after)
	}
}
