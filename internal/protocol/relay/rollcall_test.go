package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// wipe starts machines again with only the genesis.
func (f *fleet) wipe(machines ...int) {
	for _, i := range machines {
		f.machines[i].Crash()
		f.machines[i].Store = feedtest.Store{Head: f.network.Begin()}
		f.machines[i].Restart()
	}
}

func (f *fleet) expectRosterWithTraffic(what string, machine int, limit time.Duration) {
	f.t.Helper()
	for end := f.Elapsed() + limit; f.machines[machine].Height() == 0; f.Run(100 * time.Millisecond) {
		if f.relays[machine].Hurry(); f.Elapsed() >= end {
			f.t.Fatalf("%s: machine %d has no roster after %v", what, machine, limit)
		}
	}
}

func TestAMachineWithOnlyItsKeysIsCalledWhateverTheReplicasDo(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*fleet, *feedtest.Node){
		"dead":   func(_ *fleet, replica *feedtest.Node) { replica.Crash() },
		"frozen": func(_ *fleet, replica *feedtest.Node) { replica.Pause() },
		"empty": func(f *fleet, replica *feedtest.Node) {
			replica.Store = feedtest.Store{Head: f.network.Begin()}
			replica.Restart()
			f.Intercept = func(_, to *sim.Node, m wire.Message) bool {
				_, blocks := m.(*wire.Blocks)
				return !blocks || !slices.ContainsFunc(f.replicas, func(n *feedtest.Node) bool { return n.Node == to })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, false, func(f *fleet) {
				for _, replica := range f.replicas {
					fail(f, replica)
				}
				for _, machine := range []int{0, 1, 2, 65, 66, 129, 130, 149, 150, 151, 159} {
					f.wipe(machine)
					f.expectRosterWithTraffic("alone", machine, 2200*time.Millisecond)
					f.Run(time.Second)
				}
				f.wipe(160, 161, 162, 163, 164, 165, 166, 167, 168, 169)
				f.expectRosterWithTraffic("in an empty depot", 169, 3*time.Second)
			})
		})
	}
}

func TestAMachineWhoseParentIsOffIsCalledByAnother(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		off   []int
		wiped int
	}{{[]int{0}, 30}, {[]int{1}, 100}, {[]int{0, 1}, 100}, {[]int{2}, 140}, {[]int{150, 152, 153, 154, 155, 156, 157, 158}, 159}} {
		t.Run(fmt.Sprint(c.off), func(t *testing.T) {
			eachSeed(t, false, func(f *fleet) {
				for _, off := range c.off {
					f.machines[off].PowerOff()
				}
				f.Run(time.Minute)
				for _, replica := range f.replicas {
					replica.Crash()
				}
				for range 5 {
					f.wipe(c.wiped)
					f.expectRosterWithTraffic("with its parent off", c.wiped, 2200*time.Millisecond)
					f.Run(10 * time.Second)
				}
			})
		})
	}
}

func TestCallsEndOnceTheTreeHasFollowedTheRanks(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.seal(f.replicas, f.keys[0], f.keys[40], f.keys[150])
		for _, gone := range []int{0, 40, 150} {
			f.machines[gone].Crash()
		}
		f.Run(80 * time.Second)
		received := map[[2]*sim.Node]int{}
		f.Meter = func(from, to *sim.Node, kind sim.Traffic, _ int) {
			if kind == sim.Probe {
				received[[2]*sim.Node{from, to}]++
			}
		}
		// Gossip brings a stale leaf about 120 probes in this time, from all over. Calls would add 170 from one machine.
		f.Run(5 * time.Minute)
		leaves, probes := 0, 0
		for i, n := range f.machines {
			if status := f.relays[i].Status(); status.Followers > 0 || status.FromReplica || i <= 4 {
				continue
			}
			leaves++
			before := probes
			for _, from := range slices.Concat(f.replicas, f.machines) {
				count := received[[2]*sim.Node{from.Node, n.Node}]
				if probes += count; count > 30 {
					f.t.Errorf("machine %d got %d probes from %s", i, count, from.Name)
				}
			}
			if probes-before > 150 {
				f.t.Errorf("machine %d got %d probes", i, probes-before)
			}
		}
		if probes > 130*leaves {
			f.t.Errorf("%d leaves got %d probes", leaves, probes)
		}
		f.seal(f.replicas) // stale machines visit replicas
		f.Run(7 * time.Second)
		f.expectTree("afterwards")
	})
}
