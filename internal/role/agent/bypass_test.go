package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// joinPastFrozen freezes a depot's first machines, and then has a machine join elsewhere.
func (w *wan) joinPastFrozen(depot []*site, frozen int) (newcomer *site) {
	w.keepFresh(10 * time.Second)
	for _, s := range depot[:frozen] {
		s.m.node.Pause()
	}
	newcomer = w.start("hull", 1, nil)[0]
	w.world.Run(2 * time.Second)
	if last := depot[len(depot)-1]; last.m.Head().Height() == w.net.State.Height() {
		w.Fatal("the depot is not behind")
	}
	return newcomer
}

func TestACallWithANewcomerPassesFrozenRoots(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{0, 3} {
		for _, c := range []struct{ size, frozen int }{{5, 2}, {12, 2}, {12, 6}, {140, 2}, {140, 6}} {
			for _, behind := range []string{"caller", "callee"} {
				t.Run(fmt.Sprint(relays, " relays, ", c, ", ", behind, " behind"), func(t *testing.T) {
					w := newWAN(t, 1, relays)
					var york []*site
					if relays > 0 {
						york = w.hidden("york", c.size)
					} else {
						york = w.depot("york", c.size, nil)
					}
					from, to := york[c.size-1], w.joinPastFrozen(york, c.frozen)
					if behind == "callee" {
						from, to = to, from
					}
					gap := w.stream(from, to, 15*time.Second)
					if t.Log(gap); gap > 2500*time.Millisecond {
						t.Errorf("no reply for %v", gap)
					}
				})
			}
		}
	}
}

func TestOnlyDoorsFetchFromOutsideWhenAWholeDepotCallsPastFrozenRoots(t *testing.T) {
	t.Parallel()
	for _, relays := range []int{0, 3} {
		for _, frozen := range []int{2, 6} {
			t.Run(fmt.Sprint(relays, " relays, ", frozen, " frozen"), func(t *testing.T) {
				w := newWAN(t, 1, relays)
				york := w.hidden("york", 200)
				newcomer, inside, fetchers := w.joinPastFrozen(york, frozen), nodesOf(york...), map[*sim.Node]bool{}
				w.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
					if _, marks := m.(*wire.Have); marks && slices.Contains(inside, from) && !slices.Contains(inside, to) {
						fetchers[from] = true
					}
					return true
				}
				began := w.world.Elapsed()
				for waiting := slices.Clone(york[frozen:]); len(waiting) > 0; w.world.Run(100 * time.Millisecond) {
					if w.world.Elapsed()-began > 5*time.Second {
						t.Fatalf("%d callers still wait", len(waiting))
					}
					waiting = slices.DeleteFunc(waiting, func(s *site) bool {
						s.sendPacket(newcomer)
						_, met := s.peers[newcomer.address]
						return met
					})
				}
				if t.Log(w.world.Elapsed()-began, len(fetchers)); len(fetchers) == 0 || len(fetchers) > wire.MaxDoors { // a routine ping may also find the head
					t.Errorf("%d machines have asked the outside", len(fetchers))
				}
			})
		}
	}
}

func TestACallToAReinstatedMachinePassesFrozenRoots(t *testing.T) {
	t.Parallel()
	for _, frozen := range []int{2, 6} {
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			w := newWAN(t, 1, 3)
			york, callee := w.hidden("york", 12), w.leaf("hull", "easy")
			revoked := w.revokeAndWait(callee.m)
			w.keepFresh(10 * time.Second)
			for _, s := range york[:frozen] {
				s.m.node.Pause()
			}
			w.commit(w.net.Reinstate(0, revoked))
			w.await(3*time.Second, "the comeback", func() bool { return callee.m.Head().Height() == w.net.State.Height() })
			gap := w.stream(york[11], callee, 15*time.Second)
			if t.Log(gap); gap > 2500*time.Millisecond {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}
