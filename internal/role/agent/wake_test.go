package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/sim"
)

// missRevocation keeps a revocation from a machine, its parent and the thief. Only
// a distant depot knows of it, and is slower to answer than those are.
func missRevocation(t *testing.T, seed uint64, sleep func(*fleet, *machine), wake func(*machine)) (f *fleet, m, thief *machine) {
	f = newFleet(t, seed, 3)
	parent, thief, m := f.machines[0], f.machines[1], f.machines[2]
	distant := f.enrol(0, "south", 3)
	f.awaitHead(f.machines...)
	f.world.Run(5 * time.Second)
	f.talk(m, thief)
	sleep(f, m)
	f.world.Isolate(m.node, parent.node, thief.node)
	f.commit(f.net.Revoke(0, thief.keys))
	f.awaitHead(distant...)
	f.replica.PowerOff()
	f.world.After(100*time.Millisecond, func() {
		f.world.Heal()
		f.world.Partition([]*sim.Node{parent.node, thief.node}, []*sim.Node{distant[0].node, distant[1].node, distant[2].node})
	})
	wake(m)
	return f, m, thief
}

func TestAMachineThatStartsOrWakesAsksBeforeItLetsAPeerIn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sleep func(*fleet, *machine)
		wake  func(*machine)
	}{
		"a start": {func(_ *fleet, m *machine) { m.node.Crash() }, func(m *machine) { m.node.Restart() }},
		"a freeze": {
			func(f *fleet, m *machine) { m.node.Pause(); f.world.Run(time.Minute) },
			func(m *machine) { m.node.Resume(); m.fleet.world.Run(0) },
		},
		"a suspension": { // the uptime does not count it
			func(*fleet, *machine) {},
			func(m *machine) {
				m.node.Skew += time.Hour
				m.fleet.await(time.Second, "dropping its peers", func() bool { return len(m.tunnel.peers) == 0 })
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				f, m, thief := missRevocation(t, seed, c.sleep, c.wake)
				f.mute(thief, m)
			}
		})
	}
}

func TestTrafficWaitsForTwoAnswersAndForTwoSecondsAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		reachable   []int // besides the peer, of the replica (-1), the parent (0) and another
		least, most time.Duration
	}{
		"nobody":                 {nil, 2 * time.Second, 2100 * time.Millisecond},
		"a replica and a parent": {[]int{-1, 0}, 2 * time.Second, 2100 * time.Millisecond},
		"one other machine":      {[]int{3}, 2 * time.Second, 2100 * time.Millisecond},
		"a parent and one other": {[]int{0, 3}, 0, 400 * time.Millisecond},
	} {
		f := newFleet(t, 1, 5)
		m, peer := f.machines[1], f.machines[4] // the second root follows both a replica and a machine
		f.world.Run(5 * time.Second)
		island := []*sim.Node{m.node, peer.node}
		for _, i := range c.reachable {
			if i < 0 {
				island = append(island, f.replica)
			} else {
				island = append(island, f.machines[i].node)
			}
		}
		f.world.Isolate(island...)
		m.node.Restart()
		began := f.world.Elapsed()
		f.await(c.most, name, func() bool { return f.send(m, peer) })
		if took := f.world.Elapsed() - began; took < c.least {
			t.Errorf("with %s to ask, traffic passed after %v", name, took)
		}
	}
}
