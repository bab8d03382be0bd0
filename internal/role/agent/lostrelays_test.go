package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// hubs names relays that each follow the replica, and returns them in the order in which a depot uses them.
func (w *wan) hubs(count int, depot string) (ranked []*site) {
	for i := range count {
		w.relays = append(w.relays, w.depot(fmt.Sprint("hub-", i), 1, nil)...)
	}
	w.name(w.relays...)
	for _, r := range circuit.Ranked(&w.net.State.Sight, trust.DepotOf(depot)) {
		ranked = append(ranked, w.relayWith(r.Machine.Identity))
	}
	return ranked
}

func TestAMobileMachineThatLosesTwoRelaysGetsDenialsAndCallsAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(18) {
		lost := [][2]int{{0, 1}, {0, 2}, {1, 2}}[seed%3]
		roams := seed%2 == 0
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWAN(t, seed, 0)
			relays, caller := w.hubs(6, "york"), w.leaf("leeds", "easy")
			van, york := w.driver(4)
			w.keepFresh(30*time.Second + time.Duration(seed)*5*time.Second)
			w.strike(relays[lost[0]])
			w.strike(relays[lost[1]])
			callLimit := 10*roundTrip + time.Second
			if roams { // its traffic then waits for a second relay's word, or for the end of its survey
				van.roam()
				callLimit += time.Second
			}
			if took := w.timeDenial(relays, []*site{van}, york[2]); took > time.Second {
				t.Errorf("a denial took %v", took)
			}
			w.flows(caller, van, callLimit, "relayed")
		})
	}
}

func TestTheSparesOfAMobileMachineRestWhileItHasTraffic(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWAN(t, seed, 0)
			relays, server, caller := w.hubs(3, "york"), w.leaf("centre", "public"), w.leaf("leeds", "easy")
			van, _ := w.driver(4)
			w.stream(van, server, 3*time.Second)
			marks, spares := 0, nodesOf(relays[1:]...)
			w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				onSpare := from == van.m.node && slices.Contains(spares, to) || to == van.m.node && slices.Contains(spares, from)
				if _, is := m.(*wire.Have); is && onSpare {
					marks++
				}
				return true
			}
			for range 20 + seed {
				w.commit()
				if w.stream(van, server, time.Second); van.m.State().Height() < w.net.State.Height() {
					t.Fatal("it has missed a wave")
				}
			}
			if marks > 4*len(spares) { // one each way, for two pulses at most
				t.Errorf("its spares carried %d marks", marks)
			}

			relays[0].m.node.Pause()
			w.rotate(caller.m)
			w.flows(caller, van, time.Second, "relayed") // only a spare can bring the caller's new key
			w.keepFresh(25 * time.Second)
			if live := van.m.Status().Relay.Relays; live != len(spares) {
				t.Errorf("a pulse later it counts %d relays", live)
			}
		})
	}
}

// introductions counts the links that a machine opens to some others from now on.
func (w *wan) introductions(of *site, to []*site) *int {
	count, nodes := new(int), nodesOf(to...)
	w.world.Intercept = func(from, at *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Introduce); is && from == of.m.node && slices.Contains(nodes, at) {
			*count++
		}
		return true
	}
	return count
}

func TestAMobileMachineReplacesLostRelaysOnlyToKeepTwo(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= circuit.PerDepot; lost++ {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			w := newWAN(t, uint64(lost), 0)
			relays := w.hubs(6, "york")
			van, _ := w.driver(4)
			w.keepFresh(30 * time.Second)
			w.strikeAll(relays[:lost])
			w.keepFresh(2 * time.Minute)
			if live := van.m.Status().Relay.Relays; live != 2 {
				t.Errorf("it has links to %d relays", live)
			}
			for _, r := range relays[:lost] {
				r.m.node.Restart()
			}
			w.keepFresh(2 * time.Minute)
			if live := van.m.Status().Relay.Relays; live != circuit.PerDepot {
				t.Errorf("with its own relays back, it has links to %d", live)
			}
		})
	}
}

func TestAMobileMachineKeepsItsLinkToARelayThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	for slow := range circuit.PerDepot {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			w := newWAN(t, uint64(slow), 0)
			relays, server := w.hubs(circuit.PerDepot, "york"), w.leaf("centre", "public")
			van, _ := w.driver(4)
			w.keepFresh(40 * time.Second)
			dials := w.introductions(van, relays)
			relays[slow].m.node.Pause()
			w.stream(van, server, 4*time.Second)
			relays[slow].m.node.Resume()
			w.keepFresh(5 * time.Second)
			if live := van.m.Status().Relay.Relays; *dials > 0 || live != circuit.PerDepot {
				t.Errorf("it has dialled %d times, and has links to %d relays", *dials, live)
			}
		})
	}
}
