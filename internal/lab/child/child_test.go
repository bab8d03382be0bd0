package child

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessKeepsOffTheReservedProcessorsButNotAll(t *testing.T) {
	var all, got unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getppid(), &all); err != nil {
		t.Fatal(err)
	}
	for reserved, want := range map[int]int{0: all.Count(), 1: max(1, all.Count()-1), all.Count(): 1} {
		if err := SpreadLeaving(reserved, 0); err != nil {
			t.Fatal(err)
		}
		if err := unix.SchedGetaffinity(0, &got); err != nil || got.Count() != want {
			t.Errorf("leaving %d of %d processors, it has %d: %v", reserved, all.Count(), got.Count(), err)
		}
	}
}
