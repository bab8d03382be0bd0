package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// idleMachine returns one that has stood idle, a neighbour, and a member that does not run.
// Its clock is behind the time of the tests' blocks, so none seems late.
func idleMachine(t *testing.T) (f *fleet, idle, neighbour *machine, stranger *trusttest.Machine) {
	f = newFleet(t, 1, 2)
	idle, neighbour, stranger = f.machines[0], f.machines[1], f.net.Enrol(2, "elsewhere", 1)[0]
	f.publish()
	idle.node.Skew = -time.Duration(sim.Epoch.UnixNano()) - time.Hour
	f.world.Run(6 * time.Minute)
	return f, idle, neighbour, stranger
}

func TestAnIdleMachineWritesRoutineBlocksTogetherWithinAMinute(t *testing.T) {
	f, idle, _, stranger := idleMachine(t)
	const blocks, every = 70, 8640 * time.Millisecond // 10,000 a day
	var heights []uint64
	stored := map[uint64]bool{}
	for range blocks {
		f.commit(f.net.Rotate(stranger))
		f.world.Run(every)
		heights, stored[idle.reported] = append(heights, f.net.State.Height()), true
		if due := len(heights) - 6; due >= 0 && idle.reported < heights[due] {
			t.Fatalf("block %d is not stored after %v", heights[due], 6*every)
		}
	}
	if len(stored) > blocks/5 {
		t.Errorf("%d blocks took %d writes", blocks, len(stored))
	}
	reported := idle.reported
	idle.powerCycle()
	if s := idle.Status(); s.Head.Height != reported || s.DiskError != nil {
		t.Errorf("it came back at height %d (%v): want %d", s.Head.Height, s.DiskError, reported)
	}
}

func TestAnIdleMachineStoresAHeadBeforeItMatters(t *testing.T) {
	for name, use := range map[string]func(f *fleet, idle, neighbour *machine, stranger *trusttest.Machine){
		"a revocation": func(f *fleet, _, _ *machine, stranger *trusttest.Machine) { f.commit(f.net.Revoke(2, stranger)) },
		"its rotation": func(f *fleet, idle, _ *machine, _ *trusttest.Machine) { f.rotate(idle) },
		"a call":       func(f *fleet, idle, neighbour *machine, _ *trusttest.Machine) { f.talk(neighbour, idle) },
		"a status":     func(_ *fleet, idle, _ *machine, _ *trusttest.Machine) { idle.StoreWaiting(func() {}) },
		"a stop":       func(_ *fleet, idle, _ *machine, _ *trusttest.Machine) { idle.flush() },
		"a late block": func(f *fleet, idle, _ *machine, stranger *trusttest.Machine) {
			idle.node.Skew += 2 * time.Hour
			f.commit(f.net.Rotate(stranger))
		},
		"a poll": func(f *fleet, idle, _ *machine, _ *trusttest.Machine) {
			if report := f.poll(idle); report == nil || report.Height != f.net.State.Height() || report.Conditions&wire.KnowsMore != 0 {
				f.Errorf("it reported %+v", report)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, idle, neighbour, stranger := idleMachine(t)
			f.commit(f.net.Rotate(stranger))
			if f.world.Run(2 * time.Second); idle.atHead() || idle.State().Height() != f.net.State.Height() {
				t.Fatal("the block does not wait")
			}
			use(f, idle, neighbour, stranger)
			f.await(2*time.Second, "the stored head", idle.atHead)
		})
	}
}

func TestAnIdleMachineStoresAPeersRotationAtOnce(t *testing.T) {
	f, idle, neighbour, _ := idleMachine(t)
	f.talk(neighbour, idle)
	f.world.Run(6 * time.Minute)
	f.commit(f.net.Rotate(neighbour.keys))
	f.await(2*time.Second, "the stored head", idle.atHead)
}

func TestAnIdleMachineStillRefusesAReplacedKeyAfterAPowerCut(t *testing.T) {
	f, idle, neighbour, stranger := idleMachine(t)
	old := f.net.Credential(stranger)
	f.commit(f.net.Rotate(stranger))
	if f.world.Run(2 * time.Second); idle.atHead() {
		t.Fatal("the block does not wait")
	}
	f.replica.Crash()
	neighbour.node.Crash()
	for _, when := range []string{"before", "after"} {
		if f.call(idle, stranger.Identity.Public(), old, 0).welcomed {
			t.Errorf("the old key is welcome %s the power cut", when)
		}
		f.world.Run(time.Second)
		idle.powerCycle()
		f.world.Run(time.Minute)
	}
}
