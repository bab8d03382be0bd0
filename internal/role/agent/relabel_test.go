package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

func (f *fleet) awaitLabel(m *machine, name, depot string) {
	f.Helper()
	f.await(30*time.Second, "the new name and depot", func() bool {
		status := m.Status()
		return m.atHead() && m.is(agent.StandingMember) && status.Credential.Name == name && status.Credential.Depot == depot
	})
}

func TestARenamedAndMovedMachineKeepsItsPeers(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, other := f.machines[0], f.machines[1]
	f.enrol(0, "south", 2)
	f.talk(m, other)
	first := f.net.Credential(m.keys).Name
	other.Find(first, func(_ *trust.Credential, err error) { must(err) })
	f.commit(f.net.Amend(1, f.net.Relabel(m.keys, "renamed", "south")))
	f.awaitLabel(m, "renamed", "south")
	f.awaitHead(other)
	if !other.hasPeer(m) || !m.hasPeer(other) {
		t.Fatal("the rename has ended their session")
	}
	if k := other.Remembered(first); k != nil {
		t.Errorf("the old name still leads to slot %d", k.Slot)
	}
	f.churn(3)
	f.awaitHead(f.machines...)
	m.powerCycle()
	f.awaitLabel(m, "renamed", "south")
	f.talk(other, m)
}

func TestAMachineThatWasOffLearnsItsNewNameFromAnyMachine(t *testing.T) {
	for _, missed := range []int{1, 300} {
		f := newFleet(t, 1, 2)
		m, other := f.machines[0], f.machines[1]
		depot := f.net.Credential(m.keys).Depot
		rotation := f.loseInMidRotation(m)
		must(f.seal(rotation))
		f.commit(f.net.Amend(1, f.net.Relabel(m.keys, "first", "")))
		f.commit(f.net.Amendment(f.net.Relabel(m.keys, "second", "")))
		f.churn(missed)
		f.awaitHead(other)
		f.replica.PowerOff()
		other.powerCycle()
		m.powerCycle()
		f.awaitLabel(m, "second", depot)
		f.talk(m, other)
	}
}

// doubts-22
func TestAMachineThatWasOffDuringALargeMoveLearnsItsDepotFromAnyMachine(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	other, crowd := f.machines[0], f.net.Enrol(0, "york", 600)
	m := f.enrol(0, "york", 1)[0]
	crowd = append(append(crowd, m.keys), f.net.Enrol(0, "york", 100)...)
	f.publish()
	f.awaitHead(other, m)
	m.node.PowerOff()
	for part := range slices.Chunk(crowd, 300) {
		var moves []trust.Amend
		for _, moved := range part {
			moves = append(moves, f.net.Relabel(moved, "", "leeds"))
		}
		f.commit(f.net.Amendment(moves...))
	}
	f.churn(300)
	f.awaitHead(other)
	f.replica.PowerOff()
	m.node.Restart()
	f.awaitLabel(m, f.net.Credential(m.keys).Name, "leeds")
	f.talk(m, other)
}
