package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// countRequests notes each request that a machine seals for a relay.
func (w *wan) countRequests(caller *site) map[greeting.ID]bool {
	requests := map[greeting.ID]bool{}
	w.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from == caller && lane.TypeOf(datagram) == lane.Request {
			requests[greeting.IDOf(datagram)] = true
		}
		return true
	}
	return requests
}

func TestACalleeThatIsALittleLateIsRungByOneRelay(t *testing.T) {
	w := newWAN(t, 30, 3)
	a, york := w.inner("leeds", "random"), w.hidden("york", 12)
	w.flows(a, york[10], time.Second, "relayed") // from which the relay knows that the depot has UDP
	b, requests := york[11], w.countRequests(a)
	b.m.node.Pause()
	w.world.After(300*time.Millisecond, b.m.node.Resume)
	if w.flows(a, b, time.Second, "relayed"); len(requests) != 1 {
		t.Errorf("%d relays were asked", len(requests))
	}
}

func TestADepotWithPrivateAddressesThatAnswersDirectlyIsCalledWithoutARelay(t *testing.T) {
	w := newWAN(t, 31, 3)
	a, centre := w.leaf("leeds", "easy"), w.depot("centre", 4, nil)
	requests := w.countRequests(a)
	for _, b := range centre {
		w.flows(a, b, 3*roundTrip, "direct")
	}
	if len(requests) != 1 {
		t.Errorf("%d of %d calls went to a relay", len(requests), len(centre))
	}
}

func TestOldCallsToMachinesThatAreOffShareAFixedRate(t *testing.T) {
	const off, lasting = 1500, 15
	w := newWAN(t, 32, 1)
	a := w.leaf("leeds", "easy")
	absent := w.net.Enrol(0, "hull", off)
	w.publish()
	w.keepFresh(10 * time.Second)
	sendToAll := func(seconds int) {
		for range seconds {
			for _, m := range absent {
				a.events.Need(w.net.Credential(m).MeshAddress())
			}
			w.commit()
			w.world.Run(time.Second)
		}
	}
	sendToAll(10)
	requests := w.countRequests(a)
	if sendToAll(lasting); len(requests) > 250*lasting {
		t.Errorf("it sealed %d requests a second", len(requests)/lasting)
	}
}

// The first relay is full, and drops the request. Two of the depot's own three are frozen.
func TestAReceiptFromOneRelayDoesNotSlowTheWayPastSilentOnes(t *testing.T) {
	w := newWAN(t, 33, 6)
	a, b := w.inner("leeds", "random"), w.inner("york", "random")
	var asked []netip.AddrPort
	w.passes = func(from *site, to netip.AddrPort, datagram []byte) bool {
		if from != a || lane.TypeOf(datagram) != lane.Request {
			return true
		}
		if len(asked) == 0 {
			w.world.After(roundTrip, func() { a.events.Datagram(lane.Origin{From: to}, greeting.Receipt(datagram), func() {}) })
		}
		if !slices.Contains(asked, to) {
			asked = append(asked, to)
		}
		return slices.Index(asked, to) == 3
	}
	if gap := w.stream(a, b, 8*time.Second); gap > 3*time.Second {
		t.Errorf("no reply for %v", gap)
	}
}
