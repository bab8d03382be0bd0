package agent_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A machine often rotates again while a relay still waits for the block that has its last key.
func TestTwoHiddenMachinesThatRotateTogetherKeepTalking(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWAN(t, seed, 2), rand.New(rand.NewPCG(seed, 0))
			a, b := w.depot("york", 1, sim.NewNAT(w.spareAddress().Addr()))[0], w.leaf("leeds", "easy")
			w.world.Network = sim.Network{Delay: time.Millisecond, Jitter: time.Duration(1+seed%4*5) * time.Millisecond}
			for _, s := range []*site{a, b} {
				var again func(agent.Rotation, error)
				again = func(agent.Rotation, error) {
					w.world.After(time.Duration(random.Int64N(int64(50*time.Millisecond<<random.IntN(8)))), func() { s.m.Rotate(again) })
				}
				again(agent.Rotation{}, nil)
			}
			if gap := w.stream(a, b, time.Minute); gap > 5*time.Second {
				t.Errorf("no reply for %v", gap)
			}
		})
	}
}
