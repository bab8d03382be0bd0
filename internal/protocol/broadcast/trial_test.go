package broadcast_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim"
)

var compare = flag.Bool("compare", false, "measure the design that MESHLOCK_TRIAL selects")

func roomy(a *trust.Authority) { a.Policy.Budget = 64 }

func (f *fleet) sample(revocations int) (p50, p99, p999, most time.Duration) {
	var began time.Duration
	var took []time.Duration
	for _, n := range f.machines {
		n.Feed.WatchDenials(func(*trust.Denial) { took = append(took, f.Elapsed()-began) })
	}
	for i := range revocations {
		began = f.Elapsed()
		f.revoke(1500*time.Millisecond, len(f.machines)-1-i)
	}
	slices.Sort(took)
	return took[len(took)/2], took[len(took)*99/100], took[len(took)*999/1000], took[len(took)-1]
}

func TestCompareTheWaysIntoDepots(t *testing.T) {
	if !*compare {
		t.Skip("needs -compare")
	}
	for _, depots := range []int{300, 3000} {
		f := newFleet(t, 1, slices.Repeat([]int{2}, depots), []func(*trust.Authority){roomy})
		f.Run(30 * time.Second)
		messages, bytes := 0, 0
		f.Meter = func(from, to *sim.Node, kind sim.Traffic, size int) {
			if from == f.signer.Node || to == f.signer.Node {
				// A frame has the headers of TLS, TCP and IP, and draws an acknowledgement.
				messages, bytes = messages+1, bytes+size+map[sim.Traffic]int{sim.Probe: 28, sim.Frame: 22 + 2*52, sim.Handshake: 3000}[kind]
			}
		}
		for range 18 {
			f.Commit(f.Rotate(f.keys[0]))
			for _, n := range append(f.replicas[:3:3], f.signer) {
				if err := n.Feed.Offer(f.Blocks[len(f.Blocks)-1:]); err != nil {
					t.Fatal(err)
				}
			}
			f.Run(5 * time.Second)
		}
		t.Logf("%d depots, idle: %d messages and %d bytes a second", depots, messages/90, bytes/90)
		if depots == 300 {
			f.World.Network = sim.Network{Delay: 30 * time.Millisecond, Loss: 0.02}
			t.Log(f.sample(40))
		}
	}
}

func TestCompareTheSecondCopies(t *testing.T) {
	if !*compare {
		t.Skip("needs -compare")
	}
	f := newFleet(t, 1, []int{600}, nil)
	for _, frozen := range []int{0, 2, 5} {
		f.machines[frozen].Pause()
	}
	t.Log(f.sample(3))
}
