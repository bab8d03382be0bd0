package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func (m *machine) isDoor() bool { return m.node.Up() && !m.node.Paused() && m.Status().Relay.Door }

func doorRanks(depot []*site) (ranks []int) {
	for rank, s := range depot {
		if s.m.isDoor() {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// keepFresh runs a network whose blocks stand in for beacons.
func (w *wan) keepFresh(lasting time.Duration) {
	for range lasting / (5 * time.Second) {
		w.commit()
		w.world.Run(5 * time.Second)
	}
}

// timeDenial has some machines take a denial, and returns how long it takes to reach all of a depot that run.
func (w *wan) timeDenial(from, depot []*site, victim *site) time.Duration {
	w.Helper()
	runs := func(s *site) bool { return s.m.node.Up() && !s.m.node.Paused() }
	began, denial := w.world.Elapsed(), w.denialOf(0, victim.m)
	for _, s := range from {
		if runs(s) {
			must(s.m.Deny(denial))
		}
	}
	w.await(20*time.Second, "the denial", func() bool {
		return !slices.ContainsFunc(depot, func(s *site) bool { return runs(s) && s.m.Blocklist().Refuses(victim.credential()) == nil })
	})
	return w.world.Elapsed() - began
}

// strike freezes a machine or cuts its power. Neither tells anybody.
func (w *wan) strike(s *site) {
	if s.m.flush(); w.world.Rand().IntN(2) == 0 {
		s.m.node.Pause()
	} else {
		s.m.node.PowerOff()
	}
}

// The six are doors, and the two relays are among the three that the depot uses most. No other choice costs more.
func TestLosingSixMachinesAndTwoRelaysDelaysNoDenialOrCallByASecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, size := newWAN(t, seed, 6), []int{25, 25, 25, 140}[seed%4]
			leeds, york := w.hidden("leeds", 4), w.hidden("york", size)
			const calm = 8 * roundTrip
			w.flows(leeds[0], york[size-1], calm, "direct")
			lost := w.world.Rand().Perm(wire.MaxDoors)[:6]
			if seed < 4 {
				lost = []int{0, 1, 2, 3, 4, 5}
			}
			for _, rank := range lost {
				w.strike(york[rank])
			}
			ranked := circuit.Ranked(&w.net.State.Sight, trust.DepotOf("york"))
			for _, i := range w.world.Rand().Perm(circuit.PerDepot)[:2] {
				w.strike(w.relayWith(ranked[i].Machine.Identity))
			}
			if seed%2 == 0 {
				w.replica.PowerOff()
			}
			call := func() { w.flows(leeds[2], york[size-2], calm+time.Second/2, "direct") }
			denial := func() {
				if took := w.timeDenial(w.relays, york, leeds[3]); took > 600*time.Millisecond {
					t.Errorf("the denial took %v", took)
				}
			}
			if seed%3 == 0 { // the first to come may have the tree repaired
				call, denial = denial, call
			}
			call()
			denial()
			if w.hellos > 0 {
				t.Errorf("%d greetings went on links", w.hellos)
			}
		})
	}
}

func TestADepotWhoseRootsBothFreezeIsCalledAndHearsDenials(t *testing.T) {
	w := newWAN(t, 1, 2)
	caller, york := w.leaf("leeds", "easy"), w.hidden("york", 8)
	york[0].m.node.Pause()
	york[1].m.node.Pause()
	must(w.relays[0].m.Deny(w.denialOf(0, york[7].m)))
	if gap := w.stream(caller, york[6], 15*time.Second); gap > time.Second || york[6].m.Blocklist().Len() == 0 {
		t.Errorf("no reply for %v, and the callee has %d denials", gap, york[6].m.Blocklist().Len())
	}
}

func TestACalleeWithoutUDPIsReachedPastDeadRoots(t *testing.T) {
	w := newWAN(t, 1, 3)
	nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, 200}))
	nat.NoSockets = true
	caller, york := w.leaf("leeds", "easy"), w.depot("york", 12, nat)
	w.strike(york[0])
	w.strike(york[1])
	if gap := w.stream(caller, york[11], 5*time.Second); gap > 2*time.Second {
		t.Errorf("no reply for %v", gap)
	}
}

func TestADepotKeepsItsFirstEightRunningMachinesAsDoors(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 2, 4)
	york := w.hidden("york", 140)
	expect := func(when string, ranks ...int) {
		t.Helper()
		w.keepFresh(80 * time.Second)
		if got := doorRanks(york); !slices.Equal(got, ranks) {
			t.Errorf("%s the doors are %v", when, got)
		}
		for i, rank := range ranks {
			status, want := york[rank].m.Status().Relay, circuit.PerDepot
			if i < 2 || status.FromReplica {
				want = len(w.relays)
			}
			if status.Relays != want {
				t.Errorf("%s the door of rank %d has %d links to relays, and not %d", when, rank, status.Relays, want)
			}
		}
	}
	expect("at first", 0, 1, 2, 3, 4, 5, 6, 7)
	w.strike(york[1])
	w.strike(york[5])
	expect("without two", 0, 2, 3, 4, 6, 7, 8, 9)
	york[1].m.node.Restart()
	york[5].m.node.Restart()
	expect("after their return", 0, 1, 2, 3, 4, 5, 6, 7)
	w.world.Partition(nodesOf(york[:3]...), nodesOf(w.relays...))
	expect("while three have no way out", 3, 4, 5, 6, 7, 8, 9, 10)
	w.world.Heal()
	expect("once they have", 0, 1, 2, 3, 4, 5, 6, 7)
	for _, s := range york[2:130] {
		s.m.node.Crash()
	}
	expect("at night", 0, 1, 130, 131, 132, 133, 134, 135)
}

func TestAnIdleMachinePaysNothingForTheDoorsAndHeadsPassNoQuietLink(t *testing.T) {
	w := newWAN(t, 3, 3)
	york := w.hidden("york", 25)
	w.keepFresh(30 * time.Second)
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Door, *wire.Doors, *wire.DoorsBelow:
			if idle := nodesOf(york[wire.MaxDoors:]...); slices.Contains(idle, from) || slices.Contains(idle, to) {
				t.Errorf("%s sent %s a %T", from, to, m)
			}
		default:
			if slices.Contains(nodesOf(york[2:]...), to) && slices.Contains(nodesOf(w.relays...), from) {
				t.Errorf("a relay sent %s a %T", to, m)
			}
		}
		return true
	}
	w.keepFresh(2 * time.Minute)
}

func TestNoDoorShoutsWhileTheTreeWorks(t *testing.T) {
	w := newWAN(t, 4, 3)
	york := w.hidden("york", 25)
	w.world.Meter = func(from, to *sim.Node, kind sim.Traffic, size int) {
		if kind == sim.Probe && size > 64 && to == york[24].m.node && slices.Contains(nodesOf(york[2:]...), from) {
			t.Errorf("%s shouted", from)
		}
	}
	w.timeDenial(w.relays, york, york[12])
	w.world.Run(2 * time.Second)
}

// A dialSpy notes when its machine last dialled a relay.
type dialSpy struct {
	node.Env
	dialled func()
}

func (e dialSpy) Dial(address string, peer trust.PublicKey, h node.Handler) node.Link {
	if to, err := netip.ParseAddrPort(address); err == nil && to.Port() == relayPort {
		e.dialled()
	}
	return e.Env.Dial(address, peer, h)
}

func TestFewMachinesDialRelaysThatAreDown(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 37, 1)
	york, dialling := w.hidden("york", 40), map[*site]bool{}
	for _, s := range york[wire.MaxDoors:] {
		s.m.wrap = func(env node.Env) node.Env { return dialSpy{env, func() { dialling[s] = true }} }
		s.m.node.Restart()
	}
	staysFew := func(when string) {
		for range 12 {
			clear(dialling)
			if w.world.Run(5 * time.Second); len(dialling) > 4 {
				t.Fatalf("%s %d machines besides the first eight dial", when, len(dialling))
			}
		}
	}
	w.relays[0].m.node.PowerOff()
	staysFew("while the roots have a replica")
	w.replica.PowerOff()
	w.world.Run(time.Minute)
	if len(dialling) < len(york)-wire.MaxDoors {
		t.Errorf("only %d machines of a depot that is shut in have looked for a way out", len(dialling))
	}
	staysFew("after each machine has had a turn")
}

func TestOnlyARelaysOwnRingIsTakenFromADatagram(t *testing.T) {
	w := newWAN(t, 5, 1)
	york, relay := w.hidden("york", 10), w.relays[0]
	callee, tag := york[9], wire.RingTag(w.net.ID)
	answers := func(key trust.PrivateKey, ticket uint64, edit func(*wire.Ring)) bool {
		ring := &wire.Ring{Relay: relay.credential().Slot, Callee: callee.credential().Slot, Ticket: ticket}
		signed, before := &wire.SignedRing{Ringer: ring}, w.hellos
		signed.Signature = key.Sign(signed.Statement(w.net.ID))
		edit(ring)
		york[8].m.node.Env().SendProbe(callee.m.node.Address(), codec.Append(tag[:], signed))
		w.world.Run(400 * time.Millisecond)
		return w.hellos > before
	}
	same := func(*wire.Ring) {}
	if answers(york[8].m.keys.Identity, 1, same) || answers(relay.m.keys.Identity, 2, func(r *wire.Ring) { r.Ticket = 1 }) {
		t.Error("a forged ring was answered")
	}
	if answers(york[8].m.keys.Identity, 1, func(r *wire.Ring) { r.Relay = york[8].credential().Slot }) {
		t.Error("the ring of a machine that is no relay was answered")
	}
	if !answers(relay.m.keys.Identity, 1, same) {
		t.Error("the relay's ring was not answered")
	}
}

// Programs of 0.9.1 skip the doors' messages.
func TestDoorsWorkBesideOlderRelaysAndRoots(t *testing.T) {
	t.Parallel()
	for _, older := range []string{"relays", "roots"} {
		t.Run(older, func(t *testing.T) {
			w := newWAN(t, 6, 2, trusttest.ThirdRules)
			leeds, york := w.hidden("leeds", 3), w.hidden("york", 12)
			old := map[string][]*sim.Node{"relays": nodesOf(w.relays...), "roots": nodesOf(york[:2]...)}[older]
			w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				switch m.(type) {
				case *wire.Door, *wire.Doors, *wire.DoorsBelow, *wire.SignedRing, *wire.RingTaken:
					return !slices.Contains(old, from) && !slices.Contains(old, to)
				}
				return true
			}
			for _, s := range york {
				s.m.node.Restart()
			}
			w.keepFresh(time.Minute)
			if got := doorRanks(york); len(got) != wire.MaxDoors {
				t.Errorf("the doors are %v", got)
			}
			w.flows(leeds[0], york[11], 8*roundTrip, "direct")
			w.strike(york[0])
			w.strike(york[1])
			if took := w.timeDenial(w.relays, york, leeds[2]); took > 250*time.Millisecond {
				t.Errorf("the denial took %v", took)
			}
		})
	}
}

func TestWithoutRelaysAHiddenDepotsDoorsLinkToOtherDepots(t *testing.T) {
	w := newWAN(t, 7, 0)
	open, york := w.depot("centre", 12, nil), w.hidden("york", 25)
	w.keepFresh(30 * time.Second)
	if hidden, public := doorRanks(york), doorRanks(open); len(hidden) != wire.MaxDoors || len(public) > 0 {
		t.Errorf("the doors are %v behind NAT, and %v in the open", hidden, public)
	}
	for _, s := range york[:6] {
		w.strike(s)
	}
	if took := w.timeDenial(open[:1], york, open[11]); took > 250*time.Millisecond {
		t.Errorf("the denial took %v", took)
	}
}

func TestAPollReachesTheDoorsOfADepotWhoseRootsAreDead(t *testing.T) {
	w := newWAN(t, 8, 3)
	york := w.hidden("york", 12)
	w.commit()
	w.world.Run(2 * time.Second)
	w.strike(york[0])
	w.strike(york[1])
	answered := map[uint32]bool{}
	w.feed.Poll(wire.Poll{Nonce: [16]byte{1}}, func(reports []wire.Report) {
		for _, r := range reports {
			answered[r.Slot] = true
		}
	})
	w.world.Run(time.Second)
	for rank, s := range york[2:wire.MaxDoors] {
		if !answered[s.credential().Slot] {
			t.Errorf("the door of rank %d gave no report", rank+2)
		}
	}
}

// In a starved fleet every answer is late, and a link for each call would keep it so.
func TestACalleeThatIsOnlySlowIsNotDialled(t *testing.T) {
	w := newWAN(t, 9, 3)
	leeds, york := w.hidden("leeds", 3), w.hidden("york", 10)
	for _, relay := range w.relays { // each learns that both depots have UDP
		w.world.Partition(nodesOf(york[0]), nodesOf(slices.DeleteFunc(slices.Clone(w.relays), func(r *site) bool { return r == relay })...))
		york[0].m.node.Restart()
		w.stream(york[0], leeds[0], 3*time.Second)
		w.world.Heal()
	}
	w.keepFresh(10 * time.Second)
	before := w.hellos
	york[9].m.node.Block(1100 * time.Millisecond)
	if w.flows(leeds[2], york[9], 1500*time.Millisecond, "direct"); w.hellos > before {
		t.Errorf("%d greetings went on links", w.hellos-before)
	}
}

func TestForgedShoutsDoNotCloseADoor(t *testing.T) {
	w := newWAN(t, 10, 1)
	york := w.hidden("york", 4)
	w.strike(york[0])
	w.strike(york[1])
	forged := w.denialOf(1, york[0].m)
	datagram := broadcast.Datagrams(w.net.ID, wire.ShoutAtHome, []trust.Denial{forged})[0]
	datagram[len(datagram)/2] ^= 1
	node.Every(york[3].m.node.Env(), time.Millisecond, 2*time.Millisecond, func() {
		york[3].m.node.Env().SendProbe(york[2].m.node.Address(), datagram)
	})
	w.world.Run(500 * time.Millisecond)
	if took := w.timeDenial(w.relays, york[2:3], york[1]); took > oneWay+10*time.Millisecond {
		t.Errorf("the denial took %v", took)
	}
}
