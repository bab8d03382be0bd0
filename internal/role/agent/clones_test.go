package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

// takeTurn runs a machine from a copy of a disk that lacks the current key, until it has its slot back.
func (f *fleet) takeTurn(m *machine, from *disktest.Memory) (alarmed bool) {
	f.Helper()
	m.node.PowerOff()
	before := f.net.Credential(m.keys).Generation
	m.restore(from)
	f.await(10*time.Second, "a new key", func() bool { return m.atHead() && m.Status().Credential.Generation == before+1 })
	f.talk(m, f.machines[1])
	return slices.Contains(m.Status().Alarms, agent.AlarmClone)
}

func TestC14ClonesThatRunInTurnRaiseTheAlarmAndKeepTalking(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	idle := m.disk.Clone()
	f.rotate(m)
	for turn := range 8 {
		next := idle
		idle = m.disk.Clone()
		if !f.takeTurn(m, next) {
			t.Fatalf("no alarm at turn %d", turn)
		}
	}
	f.rotate(m)
	m.powerCycle()
	if f.talk(m, f.machines[1]); len(m.Status().Alarms) > 0 {
		t.Fatalf("after a rotation: %v", m.Status().Alarms)
	}
}

func TestARestoreIsReportedUntilItIsAcknowledgedIfItHasLostAKey(t *testing.T) {
	f := newFleet(t, 2, 2)
	m := f.machines[0]
	backup := m.disk.Clone()
	f.churn(3)
	m.restore(backup)
	if f.awaitHead(m); len(m.Status().Alarms) > 0 {
		t.Fatalf("a disk that has its key reports %v", m.Status().Alarms)
	}
	for range 2 {
		f.rotate(m)
		if len(m.Status().Alarms) > 0 || !f.takeTurn(m, backup) {
			t.Fatalf("the alarm does not follow the restore: %v", m.Status().Alarms)
		}
		generation := m.Status().Credential.Generation
		m.flush()
		m.node.Skew += 40 * 24 * time.Hour
		m.powerCycle()
		f.await(time.Hour, "a weekly rotation", func() bool { return m.Status().Credential.Generation > generation })
		if !slices.Contains(m.Status().Alarms, agent.AlarmClone) {
			t.Fatal("time, a restart or a rotation that nobody asked for has ended the alarm")
		}
	}
}

// An agent that stops, or loses its power, closes its tunnel before its last callback has run.
func TestATunnelThatClosesAtAnyStepOfARotationRaisesNoAlarm(t *testing.T) {
	for step := agent.RotationStored; step <= agent.RotationErased; step++ {
		f := newFleet(t, 3, 2)
		m := f.machines[0]
		closed := false
		m.config.Observer.Rotation = func(reached agent.RotationStep, _ *trust.Update) {
			if reached == step && !closed {
				closed, m.tunnel.closed = true, true
			}
		}
		m.powerCycle()
		f.awaitHead(m)
		m.Rotate(func(agent.Rotation, error) {})
		f.world.Run(5 * time.Second)
		if m.powerCycle(); !closed {
			t.Fatalf("step %v never came", step)
		}
		if f.talk(m, f.machines[1]); len(m.alarms) > 0 {
			t.Errorf("step %v: %v", step, m.alarms)
		}
	}
}
