package agent_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

var chaosSeeds = flag.Uint64("seeds", 30, "how many seeds TestRandomFaults runs")

// upset does one random thing to one random machine, or to the coordinator.
func (f *fleet) upset(backups map[*machine]*disktest.Memory) {
	random := f.world.Rand()
	m, other := f.machines[random.IntN(len(f.machines))], f.machines[random.IntN(len(f.machines))]
	rotate := func() {
		if m.node.Up() {
			m.Rotate(func(agent.Rotation, error) {})
		}
	}
	upsets := []func(){
		rotate, rotate, rotate, m.powerCycle, m.node.Restart, m.node.ResetLinks,
		func() { m.disk.CutPowerAt(1+random.IntN(8), m.node.PowerOff); rotate() },
		func() { m.disk.FailAt(1+random.IntN(8), random.IntN(2) == 0); rotate() },
		func() { m.disk.SetCapacity([]int{-1, -1, m.disk.Size()}[random.IntN(3)]) },
		func() { backups[m] = m.disk.Clone() },
		func() {
			if backups[m] != nil && m.keys != nil {
				m.restore(backups[m])
			}
		},
		func() { m.node.Move(f.spareAddress()); m.node.Restart() },
		func() { m.node.Skew = time.Duration(random.Int64N(1<<58) - 1<<57) },
		func() { f.world.Isolate(m.node, other.node) },
		func() { f.send(m, other) }, func() { f.send(m, other) }, func() { f.send(m, other) },
		f.world.Heal, f.world.Heal, f.replica.PowerOff, f.replica.Restart, f.replica.Restart,
		func() { f.churn(1 + random.IntN(12)) },
		func() { f.holding = true },
		func() {
			for _, update := range f.held {
				_ = f.seal(update) // its generation may be gone by now
			}
			f.holding, f.held = false, nil
		},
	}
	upsets[random.IntN(len(upsets))]()
}

// hasFalseAlarm allows only the report of a restore, by a machine that was restored.
func (m *machine) hasFalseAlarm() bool {
	return slices.ContainsFunc(m.alarms, func(alarm agent.Alarm) bool { return alarm != agent.AlarmClone || !m.restored })
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	seeds := []uint64{180, 379} // a move in mid-join; an older head stored after a newer was enforced
	for seed := range *chaosSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, seed, 4)
			f.newcomer(f.token(1), "new").node.Restart()
			f.world.Network = sim.Network{Delay: time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.02, Reset: 0.005}
			backups := map[*machine]*disktest.Memory{}
			for range 100 {
				f.upset(backups)
				f.world.Run(time.Duration(f.world.Rand().IntN(1<<f.world.Rand().IntN(12))) * time.Millisecond)
			}

			f.world.Network.Loss, f.world.Network.Reset, f.holding = 0, 0, false
			f.world.Heal()
			f.replica.Restart()
			for _, m := range f.machines {
				m.disk.FailAt(-1, false)
				if m.disk.SetCapacity(-1); !m.node.Up() {
					m.powerCycle()
				}
			}
			f.world.Run(40 * time.Second)
			f.awaitHead(f.machines...)
			for i, m := range f.machines {
				if s := m.Status(); m.hasFalseAlarm() || s.DiskError != nil || s.Damage != nil || s.Rotating || s.Credential.Address != m.node.Address() {
					t.Fatalf("%s: %+v", m.node.Name, s)
				}
				for _, other := range f.machines[:i] {
					f.talk(m, other)
				}
			}
		})
	}
}
