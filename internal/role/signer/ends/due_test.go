package ends

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/roll"
)

var depots = flag.Int("depots", 15, "the depots of TestTheDefaultRateKeepsUpWithTheBrief; the brief has 300")

// A twentieth of the machines are scrapped each day, and the limit is 30 days. Half of the depots have 25 machines, and the others 242.
func TestTheDefaultRateKeepsUpWithTheBrief(t *testing.T) {
	const day, limit = 24 * time.Hour, 30 * 24 * time.Hour
	random, settings := rand.New(rand.NewPCG(1, 1)), new(trust.Settings)
	g := &register{expired: map[roster.Depot]float64{}}
	for depot := range roster.Depot(*depots) {
		g.machines = append(g.machines, slices.Repeat([]machine{{depot: depot + 1}}, []int{25, 242}[depot%2])...)
	}
	running, ended, latest := len(g.machines), 0, time.Duration(0)
	for round := range 90 * day / roll.Slowest {
		var due []uint32
		for slot, m := range g.all {
			if int(slot) < running {
				continue
			} else if m.silent += roll.Slowest; m.silent >= limit {
				due, latest = append(due, slot), max(latest, m.silent-limit)
			}
		}
		g.drain(settings, roll.Slowest)
		for _, slot := range g.withinRate(settings, due, time.Unix(0, 0).Add(round*roll.Slowest)) {
			m := &g.machines[slot]
			g.expired[m.depot]++
			ended, *m = ended+1, machine{}
		}
		for slot := range running {
			if random.Float64() < 0.05*float64(roll.Slowest)/float64(day) {
				g.machines = append(g.machines, machine{depot: g.machines[slot].depot})
			}
		}
	}
	if t.Logf("of %d machines, %d ended in 60 days, the latest %v after its limit", running, ended, latest); ended == 0 || latest > 2*day {
		t.Error("the rate holds housekeeping up")
	}
}

func TestBallotsForOneDepotNeverAddUpToMoreThanItsRate(t *testing.T) {
	g := &register{machines: slices.Repeat([]machine{{depot: 1}}, 40), expired: map[roster.Depot]float64{1: 1}}
	g.machines[9].term.Idle = 600
	// The rate is 4, of which one is used, and an ephemeral machine does not count. Signers agree, whatever silences they have counted.
	chosen := map[uint32]bool{}
	for day := range 30 {
		now := time.Unix(0, 0).AddDate(0, 0, day)
		first := g.withinRate(new(trust.Settings), []uint32{1, 2, 3, 5, 7, 9}, now)
		g.machines[day%8].silent += time.Duration(day) * time.Hour
		if again := g.withinRate(new(trust.Settings), []uint32{9, 7, 5, 3, 2, 1}, now.Add(time.Hour)); len(first) != 4 || !slices.Contains(first, 9) || !slices.Equal(first, again) {
			t.Errorf("it would end %v, and then %v", first, again)
		}
		for _, slot := range first {
			chosen[slot] = true
		}
	}
	if len(chosen) != 6 {
		t.Errorf("only %v ever have a turn", chosen)
	}
}
