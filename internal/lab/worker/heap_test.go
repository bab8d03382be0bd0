package worker

import "testing"

func TestACapIsSharedAmongTheWorkersOfAHost(t *testing.T) {
	const megabyte = 1 << 20
	setup := Setup{HeapBytes: 10 * megabyte, HostHeapBytes: 40 * megabyte}
	uncapped := shareOfHost(setup)
	setup.HostHeapCap = 100 * megabyte
	if goal := heapGoal(setup.HeapBytes, shareOfHost(setup)); goal != 25*megabyte {
		t.Errorf("a quarter of the machines may fill %d MB of 100", goal/megabyte)
	}
	setup.HostHeapCap = 8 * uncapped
	if share := shareOfHost(setup); share != uncapped {
		t.Errorf("a cap above the host's memory changed a share from %d to %d", uncapped, share)
	}
}
