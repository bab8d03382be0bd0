package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// manyHubs names relays that share one depot, so that most of them are no roots.
func (w *wan) manyHubs(count int) {
	w.relays = w.depot("hub", count, nil)
	w.name(w.relays...)
}

func (w *wan) relaysOf(depot string) (ranked []*site) {
	for _, r := range circuit.Ranked(&w.net.State.Sight, trust.DepotOf(depot)) {
		ranked = append(ranked, w.relayWith(r.Machine.Identity))
	}
	return ranked
}

func TestMoreRelaysTakeLoadOffEachAndGiveNoMachineMoreLinks(t *testing.T) {
	t.Parallel()
	type load struct{ relayLinks, relayFrames, machineLinks int }
	measure := func(relays int) (most load) {
		w := newWAN(t, 7, 0)
		w.manyHubs(relays)
		var depots [][]*site
		centre := w.start("centre", 40, nil) // for the roots' spares to other depots
		for i := range 40 {
			depots = append(depots, w.start(fmt.Sprint("depot-", i), 4, sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}))))
		}
		w.keepFresh(15 * time.Second)
		machines, frames := slices.Concat(depots...), map[*sim.Node]int{}
		links := func(s *site, others []*site) int {
			return len(slices.DeleteFunc(slices.Clone(others), func(o *site) bool { return !s.m.node.LinkedTo(o.m.node) }))
		}
		for _, s := range machines {
			most.machineLinks = max(most.machineLinks, links(s, slices.Concat(w.relays, centre)))
		}
		w.world.Intercept = func(from, to *sim.Node, _ wire.Message) bool {
			frames[from]++
			frames[to]++
			return true
		}
		for i, depot := range depots {
			if i%8 == 0 {
				w.commit()
			}
			if gap := w.stream(depots[(i+1)%len(depots)][3], depot[3], 13*roundTrip); gap > 12*roundTrip {
				t.Errorf("with %d relays, depot %d sent no reply for %v", relays, i, gap)
			}
		}
		for _, r := range w.relays[wire.MaxDoors/2:] { // the first also supply their own depot
			most.relayLinks, most.relayFrames = max(most.relayLinks, links(r, machines)), max(most.relayFrames, frames[r.m.node])
		}
		t.Logf("%d relays: %+v", relays, most)
		return most
	}
	last := measure(circuit.PerRoot)
	for _, relays := range []int{18, trust.MaxRelays} {
		next := measure(relays)
		if next.machineLinks > last.machineLinks || 3*next.relayLinks > 2*last.relayLinks || next.relayFrames >= last.relayFrames {
			t.Errorf("%d relays bring %+v, and fewer %+v", relays, next, last)
		}
		last = next
	}
}

// In the second case the callee's depot reaches none of its first relays, and so links to the others.
func TestASiteThatReachesOnlyADepotsLastRelayCallsIt(t *testing.T) {
	t.Parallel()
	for _, blocked := range []int{0, 9, 17} {
		t.Run(fmt.Sprint(blocked), func(t *testing.T) {
			w := newWAN(t, 3, 0)
			w.manyHubs(18)
			relays, shop, york := w.relaysOf("york"), w.leaf("shop", "easy"), w.hidden("york", 4)
			w.world.Partition(nodesOf(shop), nodesOf(relays[:17]...))
			w.world.Partition(nodesOf(york...), nodesOf(relays[:blocked]...))
			w.keepFresh(90 * time.Second)
			if gap := w.stream(shop, york[3], time.Minute); gap > 50*time.Second {
				t.Errorf("no reply for %v", gap)
			} else {
				t.Log(gap)
			}
		})
	}
}

func TestALateRelayRingsPastSixMachinesAndTwoRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWAN(t, seed, 0)
			w.manyHubs(18)
			relays, leeds := w.relaysOf("york"), w.hidden("leeds", 18)
			van, york := w.driver(11)
			caller := leeds[slices.IndexFunc(leeds, func(s *site) bool { return w.firstRelay(s, van) == relays[10+seed] })]
			w.strikeAll(york[:6])
			w.strikeAll([]*site{relays[seed%3], relays[(seed+1)%3]})
			w.flows(caller, york[10], 8*roundTrip+time.Second/2, "direct")
			w.flows(caller, van, 10*roundTrip+time.Second, "relayed")
		})
	}
}

// relayDials counts the links that some machines begin to the relays from now on.
func (w *wan) relayDials(of []*site) *int {
	count, nodes := new(int), nodesOf(of...)
	w.world.Dialled = func(from *sim.Node, to string) {
		if slices.Contains(nodes, from) && slices.ContainsFunc(w.relays, func(r *site) bool { return strings.HasPrefix(to, r.m.node.Address().String()) }) {
			*count++
		}
	}
	return count
}

func TestLinksToRelaysThatStandStillAreKept(t *testing.T) {
	t.Parallel()
	// With all of them silent, only a dial can show that the links are not lost.
	for frozen, mostDials := range map[int]int{1: 0, 3: 6} {
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			w := newWAN(t, 5, 0)
			relays := w.hubs(3, "york")
			van, york := w.driver(11)
			w.keepFresh(40 * time.Second)
			dials := w.relayDials([]*site{van})
			for _, r := range relays[:frozen] {
				r.m.node.Pause()
			}
			w.keepFresh(30 * time.Second)
			for _, r := range relays[:frozen] {
				r.m.node.Resume()
			}
			w.world.Run(3 * roundTrip) // too short for a handshake
			if root, mobile := york[0].m.Status().Relay.Relays, van.m.Status().Relay.Relays; root != 3 || mobile != 3 || *dials > mostDials {
				t.Errorf("the root has %d relays, and the mobile machine has %d after %d dials", root, mobile, *dials)
			}
		})
	}
}

func TestALinkToOneRelayThatStaysSilentIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 6, 0)
	relays, york := w.hubs(3, "york"), w.hidden("york", 4)
	w.keepFresh(20 * time.Second)
	dials := w.relayDials(york[:1])
	relays[0].m.node.Pause()
	if w.keepFresh(time.Minute); *dials == 0 {
		t.Error("it has dialled no successor")
	}
	w.keepFresh(time.Minute)
	relays[0].m.node.Resume()
	if w.keepFresh(15 * time.Second); york[0].m.Status().Relay.Relays != 3 {
		t.Error("it has no link to the relay that is back")
	}
}

// A lateLoop takes up each batch of opened requests late, as a loop with thousands of links does.
type lateLoop struct{ node.Env }

func (e lateLoop) Apart(work, done func()) {
	e.Env.Apart(work, func() { e.After(40*time.Millisecond, done) })
}

func TestARelayWhoseLoopIsLateOpensAsManyRequests(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 4, 20, nil)
	for _, s := range c.relays {
		s.m.wrap = func(env node.Env) node.Env { return lateLoop{env} }
		s.m.node.Restart()
	}
	c.keepFresh(40 * time.Second)
	made := c.load(3*time.Second, 150, c.anyone)
	if c.world.Run(inTime); within(time.Second, made) < len(made) {
		t.Errorf("%d of %d calls took a second at most", within(time.Second, made), len(made))
	}
}

func TestAMobileMachineTellsItsSparesOfHeadsOnlyWithItsPulses(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 8, 0)
	relays, server := w.hubs(3, "york"), w.leaf("centre", "public")
	spares := nodesOf(relays[1:]...)
	van, york := w.driver(4)
	w.stream(van, server, 3*time.Second)
	marks, pulses := 0, 0
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if from == van.m.node && slices.Contains(spares, to) {
			switch m.(type) {
			case *wire.Have:
				marks++
			case *wire.Pulse:
				pulses++
			}
		}
		return true
	}
	for range 8 { // the blocks are late, as those of a turn are
		relays[0].m.node.Block(3 * time.Second)
		w.commit()
		w.stream(van, server, 4*time.Second)
	}
	if marks > pulses || pulses == 0 || van.m.State().Height()+1 < york[0].m.State().Height() {
		t.Errorf("it sent %d marks with %d pulses", marks, pulses)
	}
}

func TestARootTellsOnlyItsFirstThreeRelaysOfHeads(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 9, 0)
	later, root := nodesOf(w.hubs(circuit.PerRoot, "york")[circuit.PerDepot:]...), w.hidden("york", 4)[0]
	w.keepFresh(20 * time.Second)
	marks := map[*sim.Node]bool{}
	w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Have); is && from == root.m.node && slices.Contains(later, to) {
			marks[to] = true
		}
		return true
	}
	// Two may be its spares to other depots.
	if w.keepFresh(20 * time.Second); len(marks) > 2 || root.m.Status().Relay.Relays != circuit.PerRoot {
		t.Errorf("it told %d later relays, and has links to %d", len(marks), root.m.Status().Relay.Relays)
	}
}

func TestARootLinksToARelayThatCannotPassItsRingsOn(t *testing.T) {
	t.Parallel()
	for _, why := range []string{"the others cannot dial it", "it is of 0.10.0"} {
		t.Run(why, func(t *testing.T) {
			w := newWAN(t, 10, 0)
			w.relays = w.depot("hub", 10, nil)
			w.name(w.relays...)
			relays, shop, york := w.relaysOf("york"), w.leaf("shop", "easy"), w.hidden("york", 4)
			last := relays[9]
			w.world.Partition(nodesOf(shop), nodesOf(relays[:9]...))
			if why == "it is of 0.10.0" {
				w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
					_, onward := m.(*wire.Onward)
					_, ring := m.(wire.Ringer)
					return from != last.m.node || !onward && (!ring || !slices.Contains(nodesOf(relays...), to))
				}
				last.m.node.Restart()
			} else {
				w.world.Partition(nodesOf(last), nodesOf(relays[:9]...))
			}
			w.keepFresh(2 * time.Minute)
			if gap := w.stream(shop, york[3], 20*time.Second); gap > 10*time.Second {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}

func TestALinkToARelayThatHasLostPowerIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 6, 0)
	relays, york := w.hubs(3, "york"), w.hidden("york", 4)
	w.keepFresh(20 * time.Second)
	dials := w.relayDials(york[:1])
	relays[0].m.node.PowerOff()
	if w.keepFresh(15 * time.Second); *dials == 0 {
		t.Error("it has dialled no successor")
	}
}
