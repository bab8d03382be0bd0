package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// part has two machines forget each other, and lets their links to the relays end.
func (w *wan) part(a, b *site) {
	a.events.Idle(b.address)
	b.events.Idle(a.address)
	w.world.Run(time.Minute)
}

func (w *wan) linksToRelays(s *site) (links int) {
	for _, relay := range w.relays {
		if s.m.node.LinkedTo(relay.m.node) {
			links++
		}
	}
	return links
}

// inner returns a machine that is no door, and so has no link to a relay of its own accord.
func (w *wan) inner(depot, kind string) *site {
	nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, byte(len(w.machines))}))
	nat.RandomPorts, nat.NoSockets = kind == "random", kind == "no UDP"
	return w.depot(depot, wire.MaxDoors+1, nat)[wire.MaxDoors]
}

func (w *wan) wantNoContactOnLinks() {
	w.Helper()
	if w.hellos > 0 {
		w.Errorf("%d greetings went on links", w.hellos)
	}
}

func TestAnEndWithoutUDPMakesTheSameContactOnOneLink(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		caller, callee string
		// first is for machines that have yet to find out that they lack UDP.
		first, later time.Duration
	}{
		{"no UDP", "easy", 17, 8}, {"random", "no UDP", 17, 8}, {"no UDP", "no UDP", 28, 10},
	} {
		t.Run(c.caller+" to "+c.callee, func(t *testing.T) {
			w := newWAN(t, 70, 3)
			a, b := w.inner("leeds", c.caller), w.inner("york", c.callee)
			for i := range time.Duration(80) { // a stale machine dials others at random, and may pick a relay
				w.world.After(i*5*time.Second, func() { w.commit() })
			}
			for _, trips := range []time.Duration{c.first, c.later} {
				gap := w.stream(a, b, 5*time.Second)
				if t.Logf("%.1f round trips", float64(gap)/float64(roundTrip)); gap > trips*roundTrip {
					t.Errorf("the first reply took %v", gap)
				}
				if gap := w.stream(b, a, 2*time.Minute); gap > 3*roundTrip {
					t.Errorf("later there was no reply for %v", gap)
				}
				for s, kind := range map[*site]string{a: c.caller, b: c.callee} {
					if links := w.linksToRelays(s); (links == 1) != (kind == "no UDP") || links > 1 {
						t.Errorf("the end behind %q keeps %d links to relays", kind, links)
					}
				}
				if w.part(a, b); w.linksToRelays(a)+w.linksToRelays(b) > 0 {
					t.Error("an idle machine keeps a link to a relay")
				}
			}
			w.wantNoContactOnLinks()
		})
	}
}

func TestAStreamWithoutUDPOutlivesItsRelay(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(relay *sim.Node){"restart": (*sim.Node).Restart, "power cut": (*sim.Node).PowerOff, "freeze": (*sim.Node).Pause} {
		for _, calls := range []bool{true, false} {
			t.Run(fmt.Sprint(name, calls), func(t *testing.T) {
				w := newWAN(t, 71, 3)
				a, b := w.inner("leeds", "no UDP"), w.inner("york", "random")
				if !calls {
					a, b = b, a
				}
				w.stream(a, b, 3*time.Second)
				via, _ := a.m.Via(b.address)
				fault(w.relayWith(via.Relay.Identity).m.node)
				if gap := w.stream(a, b, 10*time.Second); gap > 3*time.Second {
					t.Errorf("no reply for %v", gap)
				}
				w.wantNoContactOnLinks()
			})
		}
	}
}

func TestAnEndThatLacksANewKeyCatchesUpFromItsDepot(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"public", "random", "no UDP"} {
		for _, rotates := range []string{"caller", "callee"} {
			t.Run(kind+" "+rotates, func(t *testing.T) {
				w := newWAN(t, 72, 3)
				a, b := w.leaf("leeds", kind), w.leaf("york", kind)
				w.stream(a, b, 3*time.Second)
				w.part(a, b)
				rotating, other := a, b
				if rotates == "callee" {
					rotating, other = b, a
				}
				w.commit() // this wave holds the next block back for a second
				w.world.Run(2 * roundTrip)
				began := w.world.Elapsed()
				w.rotate(rotating.m)
				if other.m.State().Height() == rotating.m.State().Height() {
					t.Fatal("neither end is behind")
				}
				limit := wave.Every - (w.world.Elapsed() - began) + 2*roundTrip
				if gap := w.stream(a, b, 5*time.Second); gap > limit {
					t.Errorf("no reply for %v, which is as long as the next wave would have taken", gap)
				}
				w.wantNoContactOnLinks()
			})
		}
	}
}

func TestASilentCalleeIsCalledAgainAndNeverDialled(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 73, 3)
	a, b := w.inner("leeds", "easy"), w.inner("york", "easy")
	requests, count, deaf := 0, w.world.Intercept, true
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, rings := m.(wire.Ringer)
		_, signed := m.(*wire.SignedRing)
		return count(from, to, m) && (!deaf || !rings && !signed)
	}
	w.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from == a && lane.TypeOf(datagram) == lane.Request {
			requests++
		}
		return true
	}
	for i := range 60 {
		if i%10 == 0 {
			w.commit() // or the caller would go stale, and dial any machine for news
		}
		if w.stream(a, b, 500*time.Millisecond); w.linksToRelays(a) > 0 {
			t.Fatal("the caller has dialled a relay")
		}
	}
	if requests > 25 {
		t.Errorf("it sent %d requests in 30 s", requests)
	}
	deaf = false
	w.flows(a, b, 4*time.Second, "direct")
	w.wantNoContactOnLinks()
}

func TestARelayThatFreezesBeforeTheConfirmCostsOneMoreHandshake(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 74, 3)
	a, b := w.inner("leeds", "random"), w.inner("york", "random")
	w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool {
		if lane.TypeOf(datagram) == lane.Confirm {
			w.passes = nil
			w.firstRelay(a, b).m.node.Pause()
		}
		return true
	}
	if gap := w.stream(a, b, 6*time.Second); gap > 2500*time.Millisecond {
		t.Errorf("no reply for %v", gap)
	}
	w.wantNoContactOnLinks()
}

func TestADenialEndsTheTrafficOnARelaysLink(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 75, 1)
	thief, victim := w.inner("leeds", "no UDP"), w.inner("york", "no UDP")
	w.stream(thief, victim, 3*time.Second)
	relay := w.relays[0].m
	if victim.got == 0 || relay.Relaying().Circuits == 0 {
		t.Fatal("the two do not talk")
	}
	count := w.world.Intercept
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool { // so only the relay knows
		_, carried := m.(*wire.Carried)
		return count(from, to, m) && (from != relay.node || carried)
	}
	w.replica.Crash()
	must(relay.Deny(w.denialOf(0, thief.m)))
	w.world.Run(oneWay)
	before := victim.got
	if w.stream(thief, victim, 10*time.Second); victim.got > before || relay.Relaying().Circuits > 0 {
		t.Errorf("%d more packets passed, and the relay has %d circuits", victim.got-before, relay.Relaying().Circuits)
	}
}

// A relay that opens requests in the order in which they came would drop the callees' answers with the rest.
func TestARushAtARelayDelaysNoAnswerAndItsCallersHearOfIt(t *testing.T) {
	t.Parallel()
	const rush = 600
	w := newWAN(t, 76, 1)
	relay, a, b := w.relays[0], w.leaf("leeds", "random"), w.leaf("york", "random")
	other := w.net.Enrol(0, "hull", 1)[0]
	w.publish()
	w.world.Run(3 * time.Second)
	party := &greeting.Party{Network: w.net.ID, Identity: other.Identity, Verifier: new(trust.Verifier), Entropy: w.net.Entropy}
	socket, got := w.outsider()
	var servedBeforeAnswer uint64
	w.passes = func(from *site, to netip.AddrPort, datagram []byte) bool {
		switch {
		case from == b && lane.TypeOf(datagram) == lane.Request: // the answer arrives in the middle of the rush
			for i := range rush {
				if i == rush/2 {
					b.socket.Send(to, datagram)
				}
				call := party.Call(greeting.Caller{}, [16]byte{})
				socket.Send(to, party.SealRequest(&greeting.Request{Credential: *w.net.Credential(other), Callee: w.net.Credential(other).Slot, Datagram: call.Call}, relay.m.node.Key))
			}
			return false
		case from == relay && servedBeforeAnswer == 0 && len(datagram) > greeting.CallSize/2:
			servedBeforeAnswer = relay.m.Relaying().Calls
		}
		return true
	}
	w.flows(a, b, 8*roundTrip, "relayed")
	receipts := len(slices.DeleteFunc(*got, func(d []byte) bool { return !greeting.IsReceipt(d) }))
	if servedBeforeAnswer == 0 || servedBeforeAnswer > rush/10 || receipts < rush*9/10 {
		t.Errorf("the answer waited for %d calls, and %d of %d callers had a receipt", servedBeforeAnswer, receipts, rush)
	}
}

func TestACalleeWhoseUDPWorksOnlyOutwardsIsReached(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 77, 2)
	router := netip.AddrFrom4([4]byte{192, 0, 2, 200})
	a, b := w.inner("leeds", "easy"), w.depot("york", 3, sim.NewNAT(router))[2]
	w.passes = func(_ *site, to netip.AddrPort, _ []byte) bool { return to.Addr() != router }
	if gap := w.stream(a, b, 10*time.Second); gap > 2500*time.Millisecond {
		t.Errorf("no reply for %v", gap)
	}
	w.wantNoContactOnLinks()
}

func TestACalleeWithoutUDPIsReachedThroughTheOneRelayThatRingsIt(t *testing.T) {
	t.Parallel()
	for live := range 4 {
		t.Run(fmt.Sprint(live), func(t *testing.T) {
			w := newWAN(t, 78, 4)
			a, b := w.inner("leeds", "no UDP"), w.inner("york", "no UDP")
			for _, relay := range slices.Delete(slices.Clone(w.relays), live, live+1) {
				relay.m.node.Pause()
			}
			if gap := w.stream(a, b, 15*time.Second); gap > 4500*time.Millisecond {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}

func TestACalleeThatDropsCallsIsReachedWithTheRelaysDown(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 79, 2)
	a, b := w.leaf("leeds", "public"), w.leaf("york", "public")
	for _, relay := range w.relays {
		relay.m.node.PowerOff()
	}
	w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool { return lane.TypeOf(datagram) != lane.Call }
	w.flows(a, b, 4*time.Second, "direct")
}

func TestACallThatGotNoCopiesStillTriesTheRelaysBeforeADirectLink(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 80, 2, trusttest.ThirdRules) // with agents of 0.9.1, a link follows the deadline
	a, b := w.inner("leeds", "no UDP"), w.leaf("york", "public")
	for _, off := range w.hidden("hull", 12) { // their calls use up the copies
		off.m.node.PowerOff()
		a.sendPacket(off)
	}
	if gap := w.stream(a, b, 10*time.Second); gap > 3*time.Second {
		t.Errorf("no reply for %v", gap)
	}
}
