package confirm

import (
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust/trusttest"
)

func TestMostDepotsMustVouchUpToThree(t *testing.T) {
	all := []roster.Depot{1, 2, 3, 4, 5, 6, 7, 8}
	for depots, want := range []int{0, 1, 2, 2, 3, 3, 3, 3, 3} {
		if got := new(Canvass).Lacking(all[:depots], 1); got != want {
			t.Errorf("of %d depots, %d must answer, want %d", depots, got, want)
		}
	}
}

func TestHowLongACanvassListens(t *testing.T) {
	n := trusttest.New(1, 1)
	n.Enrol(0, "oslo", 1)
	for name, c := range map[string]struct {
		depots  []roster.Depot
		answers []uint64
		age     time.Duration
		want    time.Duration
	}{
		"a new network":                {nil, nil, 0, 0},
		"an old one with no machines":  {nil, nil, time.Hour, dialIn},
		"the same, by a clock far off": {nil, nil, -time.Hour, dialIn},
		"an answer":                    {[]roster.Depot{1}, []uint64{1}, time.Hour, lateAnswers},
		"and a claim of more":          {[]roster.Depot{1}, []uint64{9, 1}, time.Hour, proofPatience},
	} {
		var canvass Canvass
		for _, height := range c.answers {
			canvass.Add(1, height)
		}
		var waited time.Duration
		for waited < time.Minute && !canvass.Done(n.State, c.depots, time.Hour+waited, time.UnixMilli(0).Add(c.age)) {
			waited += 100 * time.Millisecond
		}
		if waited != c.want {
			t.Errorf("%s: waited %v, want %v", name, waited, c.want)
		}
	}
}
