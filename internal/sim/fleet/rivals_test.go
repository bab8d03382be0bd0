package fleet

import (
	"fmt"
	"testing"
)

// Few random storms leave hijackers the rounds that it takes to commit one block and then its rival.
func TestReplicasThatStayHijackedSealNoRival(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+20**cases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := play(seed, nil, func(f *fleet) {
				f.await("progress", f.recovered)
				restart := func(hijacked bool) {
					for _, r := range f.replicas {
						r.hijacked = hijacked
						r.Restart()
					}
				}
				for range 6 {
					restart(true) // which renews their moves
					f.run(hijackerMoves * hijackerPace)
				}
				restart(false)
			})
			if result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}
