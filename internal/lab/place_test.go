package lab

import (
	"strconv"
	"testing"
)

func TestRostersSharePagesOnlyIfTheyDoNotFit(t *testing.T) {
	if strconv.IntSize < 64 {
		t.Skip("no such heap fits")
	}
	gibibyte, roster := 1<<30, 40000
	for _, c := range []struct {
		machines, heapCap int
		want              bool
	}{{8000, 0, false}, {40000, 0, true}, {8000, 40 * gibibyte, false}, {8000, 12 * gibibyte, true}, {40000, 1000 * gibibyte, true}} {
		if got := sharesPages(c.machines*roster, c.heapCap); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
