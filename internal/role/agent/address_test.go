package agent_test

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// The caller was off while one machine went and another took its slot, so at first its head leads each address to the wrong place.
func TestG7TrafficForAGoneMachineNeverReachesItsSlotsNextMachine(t *testing.T) {
	for _, since := range []int{0, 300} {
		f := newFleet(t, 1, 3)
		caller, gone := f.machines[0], f.net.Credential(f.machines[1].keys)
		f.talk(caller, f.machines[1])
		caller.node.PowerOff()
		f.commit(f.net.Revoke(0, f.machines[1].keys))
		next := f.enrol(0, "north", 1)[0]
		f.churn(since)
		f.awaitHead(next)
		k := f.net.Credential(next.keys)
		if k.Slot != gone.Slot || k.MeshAddress() == gone.MeshAddress() {
			t.Fatalf("the next machine has slot %d and %v", k.Slot, k.MeshAddress())
		}
		caller.node.Restart()
		if err := f.reach(caller, k.MeshAddress()); err != nil {
			t.Fatalf("%d blocks later, the new address gives %v", since, err)
		}
		if err := f.reach(caller, gone.MeshAddress()); !errors.Is(err, trust.ErrNoSuchMachine) {
			t.Fatalf("%d blocks later, the old address gives %v", since, err)
		}
		f.talk(caller, next)
	}
}

func TestAMachineWithAnOldDiskTakesItsSlotBackAfterARecovery(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	f.tamper = func(k *trust.Credential) *trust.Credential {
		if k.StandsIn() { // a replica hands out none
			return nil
		}
		return k
	}
	backup := m.disk.Clone()
	f.rotate(m)
	f.rotate(m)
	m.node.PowerOff()
	f.churn(300)
	f.commit(f.net.Recover())
	m.restore(backup)
	f.await(10*time.Second, "a new key", func() bool { return m.atHead() && m.Status().Credential.Generation == trust.ReclaimLeap })
	f.talk(m, f.machines[1])
	f.rotate(m)
	m.powerCycle()
	f.talk(f.machines[1], m)
}
