package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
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

// stale-4. The links that the machine had bring nothing more, as when TCP has backed off.
func TestMA4AMachineAsksAfterAnySleepOfThreeQuartersOfASecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		for _, sleep := range []time.Duration{750 * time.Millisecond, 2 * time.Second, 5 * time.Second, 7 * time.Second} {
			t.Run(fmt.Sprint(seed, sleep), func(t *testing.T) {
				f := newFleet(t, seed, 4)
				m, thief := f.machines[3], f.enrol(0, "south", 1)[0]
				f.awaitHead(f.machines...)
				f.world.Run(5*time.Second + time.Duration(seed)*1100*time.Millisecond)
				redialled := map[*sim.Node]bool{}
				f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
					_, introduces := message.(*wire.Introduce)
					redialled[to] = redialled[to] || from == m.node && introduces
					_, blocks := message.(*wire.Blocks)
					return to != thief.node && (to != m.node || redialled[from]) || to == thief.node && (from == m.node && !blocks)
				}
				m.node.Pause()
				f.commit(f.net.Revoke(0, thief.keys))
				f.world.Run(sleep)
				m.node.Resume()
				f.mute(thief, m)
			})
		}
	}
}

// drowsy-2. The machine's source is in another depot, and sleeps with it.
func TestMA4SleepersOfTwoDepotsDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newFleet(t, seed, 4)
		m, thief := f.enrol(0, "solo", 1)[0], f.enrol(0, "south", 1)[0]
		f.awaitHead(f.machines...)
		f.world.Run(10 * time.Second)
		type pair struct{ from, to *sim.Node }
		redialled := map[pair]bool{}
		f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
			if _, introduces := message.(*wire.Introduce); introduces {
				redialled[pair{from, to}] = true
			}
			_, blocks := message.(*wire.Blocks)
			return to == thief.node && from == m.node && !blocks || to != thief.node && (from != f.replica || redialled[pair{to, from}])
		}
		sleepers := append(f.machines[:4:4], m)
		for _, s := range sleepers {
			s.node.Pause()
		}
		f.commit(f.net.Revoke(0, thief.keys))
		f.world.Run(2 * time.Second)
		for _, s := range sleepers {
			s.node.Resume()
		}
		f.mute(thief, m)
	}
}

func TestAHostThatKeepsStallingKeepsItsPeersAndLinksAndLetsNewPeersIn(t *testing.T) {
	f := newFleet(t, 1, 6)
	m, live := f.machines[5], f.machines[4]
	f.world.Run(5 * time.Second)
	f.talk(m, live)
	f.world.Run(5 * time.Second)
	dials := 0
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if _, introduces := message.(*wire.Introduce); introduces && from == m.node && to != f.replica { // which it asks once to dial it back
			dials++
		}
		return true
	}
	stall := func() {
		m.node.Pause()
		f.world.Run(1200 * time.Millisecond)
		m.node.Resume()
		if f.world.Run(100 * time.Millisecond); !f.send(m, live) {
			t.Fatal("a live peer was dropped")
		}
	}
	for range 4 {
		f.beacon(f.replica.Env().Now())
		for range 5 {
			stall()
		}
	}
	if dials > 0 {
		t.Errorf("it has dialled %d times", dials)
	}
	f.await(200*time.Millisecond, "a new peer", func() bool { return f.send(f.machines[3], m) })
}

// A starved host that dialled all its links again would stay starved.
func TestAMachineKeepsTheLinksThatOutlastALongGap(t *testing.T) {
	f := newFleet(t, 1, 6)
	m, peer := f.machines[5], f.machines[4]
	f.world.Run(5 * time.Second)
	f.talk(m, peer)
	f.world.Run(5 * time.Second)
	f.beacon(f.replica.Env().Now())
	dials := 0
	f.world.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		if _, introduces := message.(*wire.Introduce); introduces && from == m.node && to != f.replica && to != peer.node {
			dials++
		}
		return true
	}
	m.node.Pause()
	f.world.Run(6 * time.Second)
	m.node.Resume()
	f.world.Run(time.Millisecond)
	f.await(200*time.Millisecond, "its peer", func() bool { return f.send(m, peer) })
	if f.world.Run(time.Second); dials > 0 {
		t.Errorf("it has dialled %d times", dials)
	}
}

func TestAnOverloadedServerThatStallsSendsNoCallerToALink(t *testing.T) {
	t.Parallel()
	const fits, lasting = 22, 12 * time.Second
	c := newCrowd(t, 4, 130, sim.NewNAT(netip.MustParseAddr("192.0.2.200")))
	c.slowDown(60, c.server)
	server := func() *site { return c.server }
	c.load(time.Second, 3*fits, server)
	c.links = 0
	for at := time.Duration(0); at < lasting; at += 2 * time.Second {
		c.world.After(at, c.server.m.node.Pause)
		c.world.After(at+800*time.Millisecond, c.server.m.node.Resume)
	}
	made := c.load(lasting, 2*fits, server)
	c.world.Run(inTime)
	if served := within(inTime, made); c.links > 0 || served < 12*fits/3 {
		t.Errorf("%d calls were in time, and %d links were opened", served, c.links)
	}
}

// ledgerman-6. A block has reached the sleeper's socket before its network went.
func TestMA4OldDataInASocketDoesNotStartTheTimeForAnswers(t *testing.T) {
	t.Parallel()
	for _, sleep := range []time.Duration{time.Second, 6 * time.Second} {
		f := newFleet(t, 1, 4)
		m, thief := f.machines[3], f.enrol(0, "south", 1)[0]
		f.awaitHead(f.machines...)
		f.world.Run(5 * time.Second)
		m.node.Pause()
		f.churn(1)
		f.world.Run(sleep)
		f.world.Partition([]*sim.Node{m.node, thief.node}, []*sim.Node{f.machines[0].node, f.machines[1].node, f.machines[2].node, f.replica})
		f.commit(f.net.Revoke(0, thief.keys))
		f.world.Run(time.Second)
		f.world.Isolate(m.node)
		m.node.Resume()
		f.world.Run(3300 * time.Millisecond)
		f.world.Heal()
		f.world.Isolate(m.node, thief.node)
		f.world.After(time.Second, func() {
			f.world.Heal()
			f.world.Isolate(thief.node)
		})
		f.mute(thief, m)
	}
}
