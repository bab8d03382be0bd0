package blocklist_test

import (
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
)

// A node's disk can have a denial, and a head from before the denied machine joined.
func TestADenialOfAMachineAboveTheHeadNamesNoOtherMachine(t *testing.T) {
	f := newFixture(t, 2)
	old := f.State.Sight
	f.commit(f.Revoke(0, f.machines[1]))
	f.newEpoch()
	f.machines = append(f.machines, f.Enrol(0, "oslo", 2)...)
	for _, machine := range []int{2, 3} {
		list := blocklist.New(&old)
		list.Restore([]trust.Denial{f.Denial(f.Order(f.machines[machine]))})
		if trouble := list.Trouble(); trouble.Any() {
			t.Errorf("before it has caught up, it reports %+v", trouble)
		}
		if list.Advance(&f.State.Sight); list.Refuses(f.Credential(f.machines[machine])) == nil {
			t.Error("once it has caught up, it lets the machine in")
		}
	}
}
