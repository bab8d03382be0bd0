package confirm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust/trusttest"
)

// canvassOf begins one, an hour after its start, in a network with depots of these sizes.
func canvassOf(sizes ...int) *Canvass {
	n, c := trusttest.New(1, 1), new(Canvass)
	for depot, size := range sizes {
		n.Enrol(0, fmt.Sprint("depot", depot), size)
	}
	c.Follow(n.State, rand.New(rand.NewPCG(1, 1)), time.Hour)
	return c
}

func (c *Canvass) depotOf(slot uint32) roster.Depot { return c.head.Roster.Entry(slot).Depot }

func TestMostDepotsMustVouchUpToThree(t *testing.T) {
	for depots, want := range []int{0, 1, 2, 2, 3, 3, 3, 3, 3} {
		if got := canvassOf(slices.Repeat([]int{1}, depots)...).Lacking(); got != want {
			t.Errorf("of %d depots, %d must answer, want %d", depots, got, want)
		}
	}
}

func TestTheSampleIsSpreadEvenlyOverTheDepots(t *testing.T) {
	for name, c := range map[string]struct {
		sizes               []int
		asked, depots, most int
	}{
		"a small fleet":        {[]int{1, 5, 60}, 66, 3, 60},
		"many small depots":    {slices.Repeat([]int{2}, 150), 100, 100, 1},
		"two large, one small": {[]int{300, 2, 200}, 100, 3, 49},
	} {
		canvass, asked, most := canvassOf(c.sizes...), map[roster.Depot]int{}, 0
		sample := slices.Compact(slices.Sorted(slices.Values(canvass.Unanswered())))
		for _, slot := range sample {
			asked[canvass.depotOf(slot)]++
			most = max(most, asked[canvass.depotOf(slot)])
		}
		if len(sample) != c.asked || len(asked) != c.depots || most != c.most {
			t.Errorf("%s: %d machines are asked in %d depots, and up to %d in one", name, len(sample), len(asked), most)
		}
	}
}

func TestHowLongACanvassListens(t *testing.T) {
	const silent, refused, answers, reportsMore = 0, 1, 2, 3
	for name, c := range map[string]struct {
		machines  []int
		age, want time.Duration
	}{
		"a new network":                {nil, 0, 0},
		"an old one with no machines":  {nil, time.Hour, dialIn},
		"the same, by a clock far off": {nil, -time.Hour, dialIn},
		"all answer":                   {[]int{answers, answers}, 0, shortListen},
		"all of an old roster answer":  {[]int{answers, answers}, time.Hour, dialIn},
		"one is silent":                {[]int{answers, answers, answers, silent}, 0, dialIn},
		"a few refuse":                 {[]int{answers, answers, refused}, 0, shortListen},
		"half refuse, as NATs may":     {[]int{answers, refused}, 0, dialIn},
		"a replica passes on a claim":  {[]int{answers, reportsMore}, 0, dialIn},
	} {
		canvass := canvassOf(len(c.machines))
		for i, does := range c.machines {
			slot := canvass.sample[i]
			switch canvass.Dialled(slot, time.Hour); does {
			case refused:
				canvass.Refused(slot)
			case answers:
				canvass.Add(slot, canvass.depotOf(slot), 1)
			case reportsMore:
				canvass.AddRelayed(slot, canvass.depotOf(slot), 9)
			}
		}
		var waited time.Duration
		for waited < time.Minute && canvass.Listening(time.Hour+waited, time.UnixMilli(int64(canvass.head.Header.Time)).Add(c.age)) {
			waited += 100 * time.Millisecond
		}
		if waited != c.want {
			t.Errorf("%s: waited %v, want %v", name, waited, c.want)
		}
	}
}

func TestADepotWhoseTurnsTakeHoursHoldsTheSignersUpForAMinute(t *testing.T) {
	c := canvassOf(300)
	c.Widen(true)
	var waited time.Duration
	for ; c.Listening(time.Hour+waited, time.UnixMilli(int64(c.head.Header.Time))) && len(c.Undialled()) > 0; waited += 5 * time.Second {
		c.Dialled(c.Undialled()[0], time.Hour+waited)
	}
	if waited != time.Minute {
		t.Errorf("it listened for %v", waited)
	}
}
