package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestASlowCalleeCostsItsRelaysNoLink(t *testing.T) {
	w := newWAN(t, 1, 3)
	callee := w.leaf("york", "random")
	for i := range 3 { // the relays get to know the depot
		w.passes = func(from *site, to netip.AddrPort, datagram []byte) bool {
			if from != callee || lane.TypeOf(datagram) != lane.Request {
				return true
			}
			w.world.After(1500*time.Millisecond, func() { callee.socket.Send(to, datagram) })
			return false
		}
		caller := w.leaf(fmt.Sprint("leeds-", i), "random")
		w.hellos = 0
		w.flows(caller, callee, 2500*time.Millisecond, "relayed")
	}
	if w.hellos > 0 {
		t.Errorf("the last call sent %d greetings on links", w.hellos)
	}
}

func TestARelayLearnsWhichDepotHasNoUDP(t *testing.T) {
	w := newWAN(t, 2, 1)
	nat := sim.NewNAT(netip.MustParseAddr("192.0.2.200"))
	nat.NoSockets = true
	caller, york := w.leaf("leeds", "easy"), w.depot("york", 4, nat)
	first := w.stream(caller, york[2], 3*time.Second)
	second := w.stream(caller, york[3], 3*time.Second)
	t.Logf("the first reply took %d round trips, and then %d", first/roundTrip, second/roundTrip)
	if second > first-6*roundTrip {
		t.Error("the second call also waited for datagrams")
	}
}

func TestCallsThatNeedLinksPassTwoFrozenRelays(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]string{{"no UDP", "easy"}, {"easy", "no UDP"}, {"random", "random"}} {
		for alive := range 3 {
			t.Run(fmt.Sprint(kinds, alive), func(t *testing.T) {
				w := newWAN(t, 3, 3)
				a, b := w.leaf("leeds", kinds[0]), w.leaf("york", kinds[1])
				for i, relay := range w.relays {
					if i != alive {
						relay.m.node.Pause()
					}
				}
				if kinds[0] == "random" {
					w.rotate(a.m)
				}
				if gap := w.stream(a, b, 6*time.Second); gap > 2500*time.Millisecond {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}

func TestANewcomerTakesItsPageFromTheReplicaWhileItsDepotIsBehind(t *testing.T) {
	f := newWideFleet(t, 4, 4, 5)
	depot, rosters := slices.Clone(f.machines), 0
	f.drop = func(from, to *sim.Node, m wire.Message) bool {
		if _, offer := m.(*wire.PullManifest); from == f.replica && isFill(m) || to == f.replica && offer {
			rosters++
		}
		_, blocks := m.(*wire.Blocks)
		return blocks && slices.ContainsFunc(depot, func(member *machine) bool { return member.node == to })
	}
	m := f.newcomer(f.token(1), "till")
	m.node.Restart()
	began := f.world.Elapsed()
	must(f.joined(m))
	if took := f.world.Elapsed() - began; took > 2*time.Second || rosters > 0 {
		t.Errorf("the join took %v, and the replica was asked for %d rosters", took, rosters)
	}
}

func TestOneCallersProofHoldsUpNoOtherCaller(t *testing.T) {
	f := newWideFleet(t, 5, 4, 5)
	callee, rotated, other := f.machines[1], f.machines[2], f.machines[3]
	f.starve(callee, func(from *sim.Node, m wire.Message) bool {
		_, front := m.(*wire.Front)
		return front && (from != rotated.node || !callee.Head().Known.Whole())
	})
	for range 20 {
		f.commit(f.net.Rotate(f.beside[3]))
	}
	f.rotate(rotated)
	f.talk(rotated, callee)
	if callee.Head().Known.Knows(f.slotOf(other)) {
		t.Fatal("the callee has the page already")
	}
	began := f.world.Elapsed()
	must(f.reach(other, callee.Status().Address))
	if took := f.world.Elapsed() - began; took > 500*time.Millisecond {
		t.Errorf("the contact took %v", took)
	}
}

func TestACallOutlivesARelayThatFreezesAtAnyMomentOfIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"random", "no UDP"} {
		for moment := oneWay; moment < 24*roundTrip; moment += 3 * oneWay {
			t.Run(fmt.Sprint(kind, "/", moment), func(t *testing.T) {
				w := newWAN(t, 6, 3)
				a, b := w.leaf("leeds", "random"), w.leaf("york", kind)
				w.world.After(moment, w.firstRelay(b).m.node.Pause)
				if gap := w.stream(a, b, 8*time.Second); gap > 4*time.Second {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}

func TestRepliesGoOnWhileAPairLeavesASlowCircuit(t *testing.T) {
	w := newWAN(t, 7, 1)
	a, b := w.leaf("leeds", "random"), w.leaf("york", "random")
	w.world.Network.Delay = 3 * oneWay // so the contact's link is kept for the first exchange
	w.passes = func(*site, netip.AddrPort, []byte) bool { return len(a.peers) > 0 }
	for a.got == 0 && w.world.Elapsed() < time.Minute {
		w.stream(a, b, 4*oneWay)
	}
	if gap := w.stream(a, b, 6*time.Second); gap > 500*time.Millisecond {
		t.Errorf("no reply for %v", gap)
	}
}
