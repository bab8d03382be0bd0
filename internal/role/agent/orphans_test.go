package agent_test

import (
	"fmt"
	"testing"
	"time"
)

// While the tree grows back, the doors have parents again and other machines have none.
func TestEachDenialAfterAPowerCutReachesTheWholeDepotInASecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWAN(t, seed, 3)
			victims, york := w.hidden("leeds", 16), w.hidden("york", 90)
			w.replica.PowerOff() // or it would serve those that have given up on their parents
			for rank, s := range york {
				if rank < 2+int(seed%6) || rank != 7 && w.world.Rand().IntN(2) == 0 {
					s.m.flush()
					s.m.node.PowerOff()
				}
			}
			for i, victim := range victims {
				if took := w.timeDenial(w.relays, york, victim); took > time.Second {
					t.Errorf("denial %d took %v", i, took)
				}
				w.world.Run(500 * time.Millisecond)
			}
		})
	}
}
