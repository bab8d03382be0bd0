package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/disk"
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
		if alarmed := f.takeTurn(m, next); alarmed != (turn >= 4) { // each copy's third turn
			t.Fatalf("turn %d: alarm %t", turn, alarmed)
		}
	}
	f.rotate(m)
	m.powerCycle()
	if f.talk(m, f.machines[1]); len(m.Status().Alarms) > 0 {
		t.Fatalf("after a rotation: %v", m.Status().Alarms)
	}
}

func TestOneBackupRestoredAgainAndAgainRaisesNoAlarm(t *testing.T) {
	for _, keysOnly := range []bool{false, true} {
		f := newFleet(t, 2, 2)
		m := f.machines[0]
		backup := m.disk.Clone()
		for range 6 {
			for range 4 {
				f.rotate(m)
			}
			from := backup.Clone()
			if count, err := m.disk.Read("displacements"); err == nil && keysOnly {
				if err := disk.Replace(from, "displacements", count); err != nil {
					t.Fatal(err)
				}
			}
			if f.takeTurn(m, from) {
				t.Fatalf("an alarm; the count outlives the restore: %t", keysOnly)
			}
		}
	}
}

func TestRestoresFromSuccessiveBackupsAreForgottenAfterAMonth(t *testing.T) {
	f := newFleet(t, 3, 2)
	m := f.machines[0]
	for i := range 6 {
		backup := m.disk.Clone()
		f.rotate(m)
		m.node.Skew += 16 * 24 * time.Hour
		if f.takeTurn(m, backup) {
			t.Fatalf("an alarm at restore %d", i)
		}
	}
}
