package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

func TestC7ThousandRotationsCostNothing(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	size, largest := len(codec.Encode(m.Status().Credential)), 0
	aside := m.sizeOf("journal") + m.sizeOf("reserve") - 8<<10
	for range 1000 {
		f.rotate(m)
		f.talk(peer, m)
		largest = max(largest, m.disk.Size()-aside)
	}
	// The generation needs a second byte from 128.
	if k := m.Status().Credential; k.Generation != 1000 || len(codec.Encode(k)) != size+1 || largest > 192<<10 {
		t.Fatalf("generation %d in %d bytes, from %d; the disk held %d", k.Generation, len(codec.Encode(k)), size, largest)
	}
}

func TestRotationSealedLongAfterACrash(t *testing.T) {
	f := newFleet(t, 2, 2)
	m := f.machines[0]
	f.holding = true
	m.Rotate(func(agent.Rotation, error) {})
	f.world.Run(time.Second)
	for range 3 {
		m.powerCycle()
		f.talk(m, f.machines[1]) // on the old key
	}
	m.node.PowerOff()
	if len(f.held) != 1 {
		t.Fatalf("%d keys were submitted", len(f.held))
	}
	must(f.seal(f.held[0]))
	f.churn(300)
	f.awaitHead(f.machines[1])
	f.replica.PowerOff() // the roster alone must say which key is current
	m.powerCycle()
	f.awaitHead(m)
	f.talk(m, f.machines[1])
	if m.tunnel.key != f.held[0].Claim.NodeKey {
		t.Fatal("the machine is not on the sealed key")
	}
}

func TestLivePeersFollowARotationWithoutWaitingForTheTree(t *testing.T) {
	f := newFleet(t, 8, 1)
	m, peer := f.machines[0], f.enrol(0, "south", 1)[0]
	f.talk(peer, m)
	f.world.Partition([]*sim.Node{f.replica}, []*sim.Node{peer.node})
	f.rotate(m)
	if f.world.Run(100 * time.Millisecond); !f.send(peer, m) {
		t.Fatal("the peer still sends to the old key")
	}
}

func TestRotationAskedForDuringAnotherGetsItsOwnKey(t *testing.T) {
	f := newFleet(t, 3, 1)
	var generations []uint32
	for range 3 {
		f.machines[0].Rotate(func(r agent.Rotation, _ error) { generations = append(generations, r.Credential.Generation) })
	}
	f.await(time.Second, "three answers", func() bool { return len(generations) == 3 })
	if !slices.Equal(generations, []uint32{1, 2, 2}) {
		t.Fatalf("got %v", generations)
	}
}

func TestRestoredDiskRecoversAndIsReportedOnceEachTime(t *testing.T) {
	for _, since := range []int{0, 300} {
		f := newFleet(t, 4, 2)
		m := f.machines[0]
		backup := m.disk.Clone()
		for range 2 {
			f.rotate(m)
			f.rotate(m)
			m.node.PowerOff()
			f.churn(1 + since)
			before := f.net.Credential(m.keys).Generation
			m.restore(backup)
			f.await(10*time.Second, "a new key", func() bool { return m.atHead() && m.Status().Credential.Generation == before+1 })
			f.talk(m, f.machines[1])
		}
		if !slices.Equal(m.alarms, []agent.Alarm{agent.AlarmClone, agent.AlarmClone}) {
			t.Fatalf("alarms: %v", m.alarms)
		}
	}
}

func TestC14ClonesRaiseTheAlarmAndOneKeepsTheSlot(t *testing.T) {
	for seed := range uint64(10) {
		f := newFleet(t, seed, 3)
		f.world.Network = sim.Network{Delay: time.Millisecond, Jitter: 30 * time.Millisecond}
		original := f.machines[0]
		clone := f.add(original.disk.Clone(), netip.AddrPort{})
		clone.node.Restart()
		original.Rotate(func(agent.Rotation, error) {})
		clone.Rotate(func(agent.Rotation, error) {})
		f.world.Run(time.Minute)
		winner, loser := original, clone
		if loser.is(agent.StandingMember) {
			winner, loser = loser, winner
		}
		if !loser.is(agent.StandingDisplaced) || !slices.Contains(loser.Status().Alarms, agent.AlarmClone) {
			t.Fatalf("seed %d: the loser's status is %+v", seed, loser.Status())
		}
		height := f.net.State.Height()
		loser.powerCycle()
		for _, peer := range f.machines[1:3] {
			f.talk(peer, winner)
			f.mute(peer, loser)
		}
		if f.net.State.Height() != height {
			t.Fatalf("seed %d: the copies go on rotating", seed)
		}

		winner.node.PowerOff()
		f.rotate(loser)
		f.talk(loser, f.machines[1])
		if alarms := loser.Status().Alarms; len(alarms) > 0 {
			t.Fatalf("seed %d: still %v", seed, alarms)
		}
	}
}

// Machines here run an hour a day, as laptops might.
func TestWeeklyRotationIsSpreadOverTheWeek(t *testing.T) {
	f := newFleet(t, 6, 8)
	days := map[int]bool{}
	for day := range 15 {
		before := f.net.State.Height()
		f.world.Run(50 * time.Minute)
		if f.net.State.Height() > before {
			days[day%7] = true
		}
		for _, m := range f.machines {
			m.node.PowerOff()
		}
		f.world.Run(24*time.Hour - 50*time.Minute)
		for _, m := range f.machines {
			m.powerCycle()
		}
	}
	for _, m := range f.machines {
		if generation := m.Status().Credential.Generation; generation != 2 {
			t.Errorf("%s rotated %d times in two weeks", m.node.Name, generation)
		}
	}
	if len(days) < 3 {
		t.Errorf("rotations fell on days %v", days)
	}
}

func TestJumpingClockCostsOneRotationADay(t *testing.T) {
	f := newFleet(t, 7, 1)
	for range 12 {
		f.world.Run(time.Hour)
		f.machines[0].node.Skew += 30 * 24 * time.Hour
	}
	if generation := f.machines[0].Status().Credential.Generation; generation != 1 {
		t.Fatalf("%d rotations", generation)
	}
}

// A real tunnel needs the same two keys at both ends for two round trips: a
// handshake, and a packet with its reply.
func TestRotatingWithoutPauseAcrossAWANLocksNobodyOut(t *testing.T) {
	for seed := uint64(30); seed < 90; seed++ {
		rotateWithoutPause(t, seed, time.Duration(1+seed/2%6)*30*time.Millisecond)
	}
	for seed := uint64(3040); seed < 3060; seed++ { // here a run of rotations only just fits
		rotateWithoutPause(t, seed, time.Duration(21+seed/2%2)*10*time.Millisecond)
	}
}

func rotateWithoutPause(t *testing.T, seed uint64, delay time.Duration) {
	t.Helper()
	f := newFleet(t, seed, 1)
	m, peer := f.machines[0], f.enrol(0, "south", 1)[0]
	f.world.Network = sim.Network{Delay: delay}
	var again func(agent.Rotation, error)
	again = func(agent.Rotation, error) { m.Rotate(again) }
	m.Rotate(again)
	from, to := m, peer
	if seed%2 == 1 {
		from, to = peer, m
	}
	for range 10 {
		f.world.Run(time.Duration(f.world.Rand().Int64N(int64(3 * time.Second))))
		key, since := m.tunnel.key, f.world.Elapsed()
		f.await(5*time.Second, fmt.Sprint("an exchange at a delay of ", delay), func() bool {
			if !f.send(from, to) || m.tunnel.key != key {
				key, since = m.tunnel.key, f.world.Elapsed()
			}
			return f.world.Elapsed()-since >= 4*delay
		})
		m.tunnel.events.Idle(peer.Status().Address)
		peer.tunnel.events.Idle(m.Status().Address)
	}
	if generation := m.Status().Credential.Generation; generation < 10 {
		t.Errorf("seed %d: only %d rotations", seed, generation)
	}
}

func TestUnreachablePeerHoldsUpARotationOnlyBriefly(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	address := peer.Status().Address
	peer.node.PowerOff()
	for _, limit := range []time.Duration{100 * time.Millisecond, 5100 * time.Millisecond} {
		done := false
		m.Reach(address, func(agent.Peer, error) {})
		m.Rotate(func(agent.Rotation, error) { done = true })
		f.await(limit, "the rotation", func() bool {
			m.tunnel.events.Need(address)
			return done
		})
	}
}

func TestAKeySwitchDuringASlowFirstExchangeLocksNobodyOut(t *testing.T) {
	const delay = 300 * time.Millisecond
	for _, rotatorDials := range []bool{false, true} {
		var slowest time.Duration
		for sealAt := time.Duration(0); sealAt < 3*time.Second; sealAt += 100 * time.Millisecond {
			f := newFleet(t, 1, 1)
			m, peer := f.machines[0], f.enrol(0, "south", 1)[0]
			f.holding = true
			m.Rotate(func(agent.Rotation, error) {})
			f.world.Run(3 * time.Second)
			f.world.Partition([]*sim.Node{f.replica}, []*sim.Node{peer.node}) // as if its wave came late
			f.world.Network = sim.Network{Delay: delay}
			f.world.After(sealAt, func() { must(f.seal(f.held[0])) })
			from, to := peer, m
			if rotatorDials {
				from, to = m, peer
			}
			began, key := f.world.Elapsed(), m.tunnel.key
			since := began
			f.await(10*time.Second, "an exchange", func() bool {
				if !f.send(from, to) || m.tunnel.key != key {
					key, since = m.tunnel.key, f.world.Elapsed()
				}
				return f.world.Elapsed()-since >= 4*delay
			})
			slowest = max(slowest, f.world.Elapsed()-began)
		}
		// The simulation's dial is half a round trip shorter than TCP's and TLS's.
		if slowest+delay > 5*time.Second {
			t.Errorf("the rotating machine dials: %t; an exchange took %v of simulated time", rotatorDials, slowest)
		}
	}
}

func TestRotationsThatWaitInLineShareARest(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, peer := f.machines[0], f.enrol(0, "south", 1)[0]
	f.world.Network = sim.Network{Delay: 75 * time.Millisecond}
	f.await(5*time.Second, "a first exchange", func() bool { return f.send(m, peer) })
	left := 30
	var again func(agent.Rotation, error)
	again = func(agent.Rotation, error) {
		if left--; left > 0 {
			m.Rotate(again)
		}
	}
	m.Rotate(again)
	f.await(15*time.Second, "30 rotations", func() bool { return left == 0 })
	f.await(5*time.Second, "an exchange with the last key", func() bool { return f.send(peer, m) })
}
