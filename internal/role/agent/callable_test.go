package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func (w *wan) hidden(name string, count int) []*site {
	return w.depot(name, count, sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 3, byte(len(w.machines))})))
}

func nodesOf(sites ...*site) (nodes []*sim.Node) {
	for _, s := range sites {
		nodes = append(nodes, s.m.node)
	}
	return nodes
}

func TestADepotWhoseRootsHaveNoWayOutIsCalledAndHearsDenials(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, blocked int }{{5, 2}, {40, 20}, {135, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWAN(t, 30, 2)
			caller, york := w.leaf("leeds", "easy"), w.hidden("york", c.size)
			w.replica.Crash()
			w.world.Partition(nodesOf(york[:c.blocked]...), nodesOf(w.relays...))
			w.world.Run(10 * time.Second)
			must(w.relays[0].m.Deny(w.denialOf(0, york[c.size-1].m)))
			w.await(15*time.Second, "the denial", func() bool {
				return !slices.ContainsFunc(york, func(s *site) bool { return s.m.Blocklist().Len() == 0 })
			})
			for _, callee := range []*site{york[c.blocked], york[c.size-2]} {
				w.flows(caller, callee, time.Second, "direct")
			}
		})
	}
}

func TestAMachineThatIsCutOffFromItsRootsIsCalled(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 135} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w := newWAN(t, 32, 2)
			caller, york := w.leaf("leeds", "easy"), w.hidden("york", size)
			w.world.Partition(nodesOf(york[:2]...), nodesOf(york[4]))
			w.world.Run(20 * time.Second)
			w.flows(caller, york[4], time.Second, "direct")
		})
	}
}

func TestASiteThatReachesOneOfFourRelaysCallsEveryDepot(t *testing.T) {
	w := newWAN(t, 33, 4)
	shop := w.leaf("shop", "no UDP")
	w.world.Partition(nodesOf(shop), nodesOf(w.relays[1:]...))
	for i := range 24 {
		callee := w.hidden(fmt.Sprint("depot-", i), 1)[0]
		if gap := w.stream(shop, callee, 6*time.Second); gap > 5*time.Second {
			t.Errorf("depot %d sent no reply for %v", i, gap)
		}
	}
}

// The fault strikes a quiet network, at several moments between its signs of life.
func TestADepotWhoseNATForgetsItsLinksStaysCallable(t *testing.T) {
	t.Parallel()
	for moment := range 8 {
		for _, replica := range []bool{true, false} {
			t.Run(fmt.Sprint(moment, replica), func(t *testing.T) {
				w := newWAN(t, uint64(moment), 3)
				caller, callee := w.leaf("leeds", "easy"), w.leaf("york", "random")
				if !replica {
					w.replica.Crash()
					w.world.Run(10 * time.Second)
				}
				w.world.Run(time.Duration(moment) * 1300 * time.Millisecond)
				callee.nat.ChangeLine()
				if gap := w.stream(caller, callee, 10*time.Second); gap > 5*time.Second {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}

func TestADepotIsCallableSoonAfterTheRelaysHaveLostPower(t *testing.T) {
	t.Parallel()
	for moment := range 6 {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			w := newWAN(t, uint64(moment), 2)
			caller, callee := w.leaf("leeds", "easy"), w.leaf("york", "random")
			w.world.Run(time.Duration(moment) * 700 * time.Millisecond)
			for _, relay := range w.relays {
				relay.m.flush()
				relay.m.node.PowerOff()
			}
			w.world.Run(3 * time.Second)
			for _, relay := range w.relays {
				relay.m.node.Restart()
			}
			if gap := w.stream(caller, callee, 10*time.Second); gap > 5*time.Second {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}

func TestANameIsFoundThroughARelayWithoutTheCoordinator(t *testing.T) {
	w := newWAN(t, 34, 1)
	sought := w.hidden("york", 1)[0].credential()
	caller := w.hidden("leeds", 1)[0] // has seen no name in a block
	w.replica.PowerOff()
	w.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		_, names := m.(*wire.NameAt)
		return !names || from != w.relays[0].m.node // in a large fleet it knows few names
	}
	if found, err := w.find(caller.m, sought.Name); err != nil || *found != *sought {
		t.Fatalf("it found %v: %v", found, err)
	}
}

func TestWhoeverKeepsADepotCallableNoticesThatTheRelayHasLostPower(t *testing.T) {
	t.Parallel()
	for name, rank := range map[string]int{"second root": 1, "third": 2, "alone at home": 16} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 35, 1)
			caller, york, hub := w.leaf("leeds", "easy"), w.hidden("york", rank+1), w.relays[0]
			if name == "alone at home" {
				w.world.Partition(nodesOf(york[:rank]...), nodesOf(york[rank]))
			} else {
				w.shutIn(york[:rank])
			}
			w.world.Run(time.Minute)
			w.churn(1)
			w.world.Run(2 * time.Second)
			hub.m.flush()
			hub.m.node.PowerOff()
			w.world.Run(time.Second)
			hub.m.node.Restart()
			w.await(8*time.Second, "a new link", func() bool { return hub.m.node.LinkedTo(york[rank].m.node) })
			w.flows(caller, york[rank], 2*time.Second, "direct")
		})
	}
}

// shutIn leaves machines no way to the replica or the relays.
func (w *wan) shutIn(sites []*site) {
	w.world.Partition(nodesOf(sites...), append(nodesOf(w.relays...), w.replica))
}

func TestADepotsOnlyWayOutIsFoundAndRemembered(t *testing.T) {
	t.Parallel()
	for size, limit := range map[int]time.Duration{24: 45 * time.Second, 140: 90 * time.Second} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w := newWAN(t, 36, 1)
			york := w.hidden("york", size)
			office := york[size-5].m
			w.shutIn(slices.Delete(york, size-5, size-4))
			w.await(limit, "the search", office.isDoor)
			for _, off := range []time.Duration{time.Second, 25 * time.Second} {
				w.world.Run(time.Second)
				office.flush()
				office.node.PowerOff()
				w.world.Run(off)
				office.node.Restart()
				w.await(3*time.Second, "the door's return", office.isDoor)
			}
		})
	}
}

func TestASmallDepotThatFollowsAnotherStaysCallableWhenItChangesItsLine(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 14, 2)
	for i := range 66 {
		w.start(fmt.Sprint("centre-", i), 1, nil)
	}
	caller, shop := w.leaf("leeds", "easy"), w.hidden("shop", 1)[0]
	for moment := range 4 {
		w.keepFresh(40 * time.Second)
		if shop.m.Status().Relay.FromReplica {
			t.Fatal("it follows a replica")
		}
		w.world.Run(time.Duration(moment) * 800 * time.Millisecond)
		shop.nat.ChangeLine()
		if gap := w.stream(caller, shop, 10*time.Second); gap > 5*time.Second {
			t.Errorf("no reply for %v", gap)
		}
	}
}

func TestASmallDepotIsCallableSoonAfterTheRelaysHaveLostPower(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 1, 2)
	for i := range 65 {
		w.start(fmt.Sprint("open-", i), 1, nil)
	}
	caller, callee := w.leaf("leeds", "public"), w.hidden("york", 1)[0]
	for moment := range 6 {
		w.keepFresh(40 * time.Second) // without heads, the depot would go back to a replica
		if callee.m.Status().Relay.FromReplica {
			t.Fatal("it follows a replica")
		}
		w.world.Run(time.Duration(moment) * 700 * time.Millisecond)
		for _, relay := range w.relays {
			relay.m.flush()
			relay.m.node.PowerOff()
		}
		w.world.Run(3 * time.Second)
		for _, relay := range w.relays {
			relay.m.node.Restart()
		}
		if gap := w.stream(caller, callee, 10*time.Second); gap > 5*time.Second {
			t.Errorf("no reply for %v", gap)
		}
		caller.events.Idle(callee.address)
		callee.events.Idle(caller.address)
	}
}
