package daemon

import "testing"

func TestOnlyTheHeapBesideTheRosterMayDouble(t *testing.T) {
	for _, c := range []struct {
		live, roster int64
		want         int
	}{{0, 0, 100}, {400, 0, 100}, {400, 20, 95}, {28, 21, 25}, {22, 21, leastGrowth}, {4, 21, leastGrowth}} {
		if got := growthPercent(c.live, c.roster); got != c.want {
			t.Errorf("a heap of %d with a roster of %d grows by %d%%, and not %d%%", c.live, c.roster, got, c.want)
		}
	}
}
