package heap

import "testing"

func TestACapIsSharedAmongTheWorkersOfAHost(t *testing.T) {
	const megabyte = 1 << 20
	plan := Plan{Own: 10 * megabyte, Host: 40 * megabyte}
	uncapped := shareOfHost(plan)
	plan.Cap = 100 * megabyte
	if goal := heapGoal(plan.Own, shareOfHost(plan)); goal != 25*megabyte {
		t.Errorf("a quarter of the machines may fill %d MB of 100", goal/megabyte)
	}
	plan.Cap = 8 * uncapped
	if share := shareOfHost(plan); share != uncapped {
		t.Errorf("a cap above the host's memory changed a share from %d to %d", uncapped, share)
	}
}
