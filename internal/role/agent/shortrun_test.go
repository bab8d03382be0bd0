package agent_test

import (
	"errors"
	"testing"

	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

func TestG6EvenTheShortestRunOnAReadOnlyDiskLeavesItsDoubt(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	f.talk(m, f.machines[1])
	f.replica.PowerOff()
	m.node.Crash()
	m.config.Volatile = disktest.NewMemory()
	for _, readOnly := range []bool{true, false} {
		last := m.Agent
		m.disk.SetReadOnly(readOnly)
		m.node.Restart()
		if !f.world.RunUntil(0, func() bool { return m.Agent != last }) {
			t.Fatal("the agent has not started")
		}
	}
	f.mute(m, f.machines[1])
	if !errors.Is(m.Status().NoTraffic, agent.ErrLostState) {
		t.Errorf("its status is %+v", m.Status())
	}
}
