package worker

import "testing"

func TestStolenTimeIsSharedAmongTheCores(t *testing.T) {
	const stat = "cpu  1 2 3 4 5 6 7 30 0 0\ncpu0 1 2 3 4 5 6 7 10 0 0\ncpu1 0 0 0 0 0 0 0 20 0 0\nintr 5\n"
	if got := stolenPerCore(stat); got != 150_000 || stolenPerCore("") != 0 {
		t.Errorf("30 ticks on two cores are %d µs each", got)
	}
}
