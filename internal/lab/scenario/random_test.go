package scenario

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestRandomSchedulesAreValidRepeatableAndWithinTheTolerance(t *testing.T) {
	drawn := map[Action]bool{}
	for seed := range int64(500) {
		machines := []int{MinRandomMachines, 40000}[seed%2]
		s := Random(seed, machines)
		data, _ := json.Marshal(s)
		if read, err := Parse(data); err != nil || !reflect.DeepEqual(read, Random(seed, machines)) {
			t.Fatalf("seed %d does not come back from its file (%v): %s", seed, err, data)
		}
		doubted := 0
		for _, e := range s.Events {
			if drawn[e.Do] = true; e.Do == WipeSigners || e.Do == RollbackSigners || e.Mode == Compromised || e.Who == WhoSigners {
				doubted += max(e.Count, 1)
			}
			if e.Do == Lie && e.Machines < machines/s.Fleet.Depots {
				t.Errorf("seed %d lies to %d machines, which may be less than the smallest depot", seed, e.Machines)
			}
		}
		if doubted > 3 {
			t.Errorf("seed %d wipes, rolls back, slows or steals %d of 12 signers", seed, doubted)
		}
	}
	for action := range arguments {
		if !drawn[action] {
			t.Errorf("%s is never drawn", action)
		}
	}
}

func TestNoLiarIsIsolatedThroughout(t *testing.T) {
	for seed := range int64(5000) {
		events := Random(seed, MinRandomMachines).Events
		for _, lie := range events {
			for _, e := range events {
				if lie.Do == Lie && e.Do == IsolateReplica && e.Replica == AllReplicas && e.At <= lie.At && e.At+e.For >= lie.At+lie.For {
					t.Errorf("seed %d: %+v covers %+v", seed, e, lie)
				}
			}
		}
	}
}
