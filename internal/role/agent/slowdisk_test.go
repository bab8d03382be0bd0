package agent_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// slowDown makes each sync take 0.5 to 0.7 s, as a shared disk of 20 operations a second does.
func (m *machine) slowDown() {
	m.config.Disk = sim.SlowDisk{Disk: m.disk, Wait: func() {
		m.node.Block(time.Duration(500+m.fleet.world.Rand().IntN(200)) * time.Millisecond)
	}}
}

func newSlowFleet(t *testing.T, seed uint64, machines int) *fleet {
	f := newFleet(t, seed, machines)
	f.world.Network = sim.Network{Delay: 5 * time.Millisecond, Jitter: time.Millisecond}
	for _, m := range f.machines {
		m.slowDown()
		m.node.Restart()
	}
	f.world.Run(10 * time.Second)
	return f
}

// silenceOnSlowDisks has four machines call each other by name for two minutes. Each rotates
// up to pause after its last rotation, and a block of other updates is sealed every second.
func silenceOnSlowDisks(t *testing.T, seed uint64, pause time.Duration) (longest time.Duration, rotations int) {
	f := newSlowFleet(t, seed, 4)
	other := f.net.Enrol(2, "elsewhere", 1)[0]
	for _, m := range f.machines {
		var rotateSoon func()
		rotateSoon = func() {
			m.node.Env().After(time.Duration(f.world.Rand().Int64N(int64(pause))), func() {
				m.Rotate(func(_ agent.Rotation, err error) {
					must(err)
					rotations++
					rotateSoon()
				})
			})
		}
		rotateSoon()
	}
	silence := map[[2]*machine]time.Duration{}
	const step = 100 * time.Millisecond
	for i := range 1200 {
		if i%10 == 0 {
			f.commit(f.net.Rotate(other))
		}
		for _, from := range f.machines {
			for _, to := range f.machines {
				pair := [2]*machine{from, to}
				if from == to || f.send(from, to) {
					silence[pair] = 0
					continue
				}
				if silence[pair] == 0 { // a broken connection is made again
					from.node.Env().Post(func() { from.Find(to.keys.Application.Name, func(*trust.Credential, error) {}) })
				}
				silence[pair] += step
				longest = max(longest, silence[pair])
			}
		}
		f.world.Run(step)
	}
	return longest, rotations
}

func TestRotationsOnSlowDisksLockNobodyOut(t *testing.T) {
	for seed := range uint64(3) {
		for _, pause := range []time.Duration{2 * time.Second, 20 * time.Second} {
			if silence, rotations := silenceOnSlowDisks(t, seed, pause); silence > time.Second || rotations < 20 {
				t.Errorf("seed %d, pauses of up to %v: a silence of %v in %d rotations", seed, pause, silence, rotations)
			}
		}
	}
}

// keepDialling gives a machine a contact that never ends.
func keepDialling(m, gone *machine) {
	address := gone.tunnel.address
	gone.node.PowerOff()
	node.Every(m.node.Env(), time.Millisecond, 2*time.Millisecond, func() { m.tunnel.events.Need(address) })
}

func holdsOnDisk(m *machine, secret [32]byte) bool {
	keys, _ := m.disk.Clone().Read("keys")
	return bytes.Contains(keys, secret[:])
}

func TestARotationOnASlowDiskIsAnsweredAfterTheErasure(t *testing.T) {
	f := newSlowFleet(t, 1, 2)
	m, done := f.machines[0], false
	keepDialling(m, f.machines[1])
	m.Rotate(func(_ agent.Rotation, err error) {
		if done = true; err != nil || holdsOnDisk(m, m.keys.NodeSecret) {
			t.Errorf("it answered %v, and not after erasing the old key", err)
		}
	})
	f.await(5*time.Second, "five syncs", func() bool { return done })
}

func TestPowerCutWhileAnOldKeyWaitsToBeErased(t *testing.T) {
	f := newSlowFleet(t, 1, 3)
	m := f.machines[0]
	keepDialling(m, f.machines[1])
	m.Rotate(func(agent.Rotation, error) {})
	f.await(10*time.Second, "the switch", func() bool { return m.tunnel.key != m.keys.Application.NodeKey })
	f.await(5*time.Second, "the durable head", m.atHead)
	key := m.tunnel.key
	if !holdsOnDisk(m, m.keys.NodeSecret) {
		t.Fatal("the old key is already erased")
	}
	f.replica.PowerOff()
	m.powerCycle()
	if f.world.Run(10 * time.Second); m.tunnel.key != key || holdsOnDisk(m, m.keys.NodeSecret) {
		t.Fatal("the machine is not on its new key alone")
	}
	f.talk(m, f.machines[2])
}

func TestClonesOnSlowDisksRaiseTheAlarm(t *testing.T) {
	f := newSlowFleet(t, 1, 2)
	original := f.machines[0]
	clone := f.add(original.disk.Clone(), netip.AddrPort{})
	clone.slowDown()
	clone.node.Restart()
	keepDialling(original, f.machines[1])
	original.Rotate(func(agent.Rotation, error) {})
	f.await(time.Minute, "one copy giving way", func() bool {
		return len(original.alarms) > 0 && original.is(agent.StandingDisplaced) || len(clone.alarms) > 0 && clone.is(agent.StandingDisplaced)
	})
}

// Each request comes while an earlier one is at another step, and shares or follows its key.
func TestRotationsAmidEndlessContactsBeatTheCommandsTimeout(t *testing.T) {
	const defaultTimeout = 30 * time.Second
	f := newSlowFleet(t, 1, 3)
	m, waiting, longest := f.machines[0], 0, time.Duration(0)
	keepDialling(m, f.machines[1])
	for range 60 {
		f.send(m, f.machines[2])
		m.node.Env().Post(func() {
			asked := f.world.Elapsed()
			waiting++
			m.Rotate(func(_ agent.Rotation, err error) {
				must(err)
				waiting, longest = waiting-1, max(longest, f.world.Elapsed()-asked)
			})
		})
		f.world.Run(time.Second)
	}
	if f.world.Run(defaultTimeout); waiting > 0 || longest > defaultTimeout {
		t.Errorf("%d requests have no answer, and one took %v", waiting, longest)
	}
	t.Log("the slowest took", longest)
}

func TestARevocationEndsARotationAtAnyStep(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Second; delay += time.Second / 3 {
		f := newSlowFleet(t, 1, 2)
		m, answers := f.machines[0], 0
		keepDialling(m, f.machines[1])
		m.Rotate(func(agent.Rotation, error) { answers++ })
		f.world.Run(delay)
		f.commit(f.net.Revoke(0, m.keys))
		f.world.Run(15 * time.Second)
		if answers != 1 || !m.is(agent.StandingDeparted) || holdsOnDisk(m, m.keys.NodeSecret) {
			t.Errorf("revoked after %v, it is %s and gave %d answers, or kept its key", delay, m.Status().Standing, answers)
		}
	}
}
