package host

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/protocol/circuit/lane"
)

func TestARushOfCallsNeitherDelaysNorCrowdsOutAnotherDatagram(t *testing.T) {
	server, client, order := newServer(t, Limits{}), newClient(t), make(chan byte, 2*maxProbes)
	call := append([]byte{byte(lane.Call)}, make([]byte, 99)...)
	server.do(func() {
		server.AcceptProbes(func(_ netip.AddrPort, probe []byte) {
			if order <- probe[0]; probe[0] == 'd' {
				server.PostFirst(func() { order <- 'a' })
			}
		})
		edgetest.Eventually(t, "the Calls fill their room", func() bool {
			client.do(func() { client.SendProbes(slices.Repeat([]netip.AddrPort{server.Address()}, 64), call) })
			return server.waitingProbes() == maxProbes
		})
		client.do(func() { client.SendProbe(server.Address(), []byte{'d'}) })
		edgetest.Eventually(t, "the other datagram waits too", func() bool { return server.waitingProbes() > maxProbes })
	})
	for _, want := range []byte{'d', 'a', call[0]} {
		if got := edgetest.Next(t, order); got != want {
			t.Fatalf("%d came in place of %d", got, want)
		}
	}
}

func TestANodeWithoutAListenerHearsTheAnswerToItsProbe(t *testing.T) {
	server, client, answers := newServer(t, Limits{}), newClient(t), make(chan byte, 1)
	server.do(func() { server.AcceptProbes(func(from netip.AddrPort, _ []byte) { server.SendProbe(from, []byte{2}) }) })
	client.do(func() {
		client.AcceptProbes(func(_ netip.AddrPort, answer []byte) { answers <- answer[0] })
		client.SendProbe(server.Address(), []byte{1})
	})
	if got := edgetest.Next(t, answers); got != 2 {
		t.Fatalf("the answer is %d", got)
	}
}

func TestProbesSentAsideHoldUpNobodyAndAreBounded(t *testing.T) {
	server, client, heard := newServer(t, Limits{}), newClient(t), make(chan byte, 2*maxAside)
	server.do(func() { server.AcceptProbes(func(_ netip.AddrPort, probe []byte) { heard <- probe[0] }) })
	making, proceed, made := make(chan bool, 1), make(chan bool), 0
	client.SendAside(server.Address(), func() []byte {
		making <- true
		<-proceed
		return []byte{1}
	})
	edgetest.Next(t, making)
	client.do(func() {
		for range 2 * maxAside {
			client.SendAside(server.Address(), func() []byte { made++; return []byte{2} })
		}
	})
	close(proceed)
	if first := edgetest.Next(t, heard); first != 1 {
		t.Errorf("probe %d came first", first)
	}
	edgetest.Eventually(t, "the sender ends", func() bool {
		client.aside.mu.Lock()
		defer client.aside.mu.Unlock()
		return !client.aside.sending
	})
	if made != maxAside {
		t.Errorf("%d probes waited, and %d may", made, maxAside)
	}
}
