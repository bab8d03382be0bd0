package scenario

import (
	"encoding/json"
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const good = `{"name": "t", "seed": 1, "duration_s": 20, "disk": "memory",
 "fleet": {"machines": 100, "depots": 4, "depot_skew": 0.8, "signers": 12, "signer_skew": 1.2, "history": 500, "outbound_only": 0.5, "running": 60},
 "lag": [{"share": 0.1, "behind": 40}, {"share": 0.2, "behind": "all"}],
 "load": {"joins_per_s": 1, "rotations_per_s": 3, "revocations_per_s": 1, "peer_exchanges_per_s": 9, "peer_skew": 1.1, "rotation_skew": 0.5},
 "network": {"rtt_ms": [20, 150], "depot_mbit": 10, "servers_rtt_ms": [10, 60]},
 "events": [
  {"at_s": 6, "do": "rollback_replica", "replica": "leader", "to_s": 2, "for_s": 3},
  {"at_s": 7, "do": "remove_signer", "signer": 0, "mode": "retire"},
  {"at_s": 8, "do": "cut_depots", "count": 2, "for_s": 1},
  {"at_s": 9, "do": "slow_disks", "who": "relays", "count": 20, "sync_ms": 30, "for_s": 1}]}`

func TestScenarioSurvivesTheRecord(t *testing.T) {
	s, err := Parse([]byte(good))
	if err != nil {
		t.Fatal(err)
	}
	if s.Lag[1].Behind != BehindAll || s.Events[0] != (Event{At: 6, Do: RollbackReplica, Replica: Leader, To: 2, For: 3}) {
		t.Errorf("%+v", s)
	}
	written, _ := json.Marshal(s)
	if again, err := Parse(written); err != nil || !reflect.DeepEqual(s, again) {
		t.Errorf("%s was read back as %+v, %v", written, again, err)
	}
}

func TestBadScenarioNamesTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"cut_depots"`, `"cut_depot"`, `unknown event "cut_depot"`},
		{`"count": 2, `, ``, `needs "count"`},
		{`"count": 2`, `"count": 2, "mode": "x"`, `not "mode"`},
		{`"count": 2`, `"count": 5`, `events[2] (cut_depots): count is 5: want 1 to 4`},
		{`"machines": 100`, `"machines": "many"`, `fleet.machines: want int, got string`},
		{`"leader"`, `3`, `replica is 3`},
		{`"to_s": 2`, `"to_s": 7`, `to_s is 7`},
		{`"at_s": 8`, `"at_s": 21`, `at_s is 21`},
		{`"retire"`, `"fire"`, `mode is "fire"`},
		{`"signer": 0`, `"signer": 12`, `signer is 12`},
		{`"behind": 40`, `"behind": -1`, `behind is -1`},
		{`"share": 0.2`, `"share": 0.95`, `add up to`},
		{`[20, 150]`, `[150, 20]`, `rtt_ms[1]`},
		{`"memory"`, `"ssd"`, `disk is "ssd"`},
		{`[10, 60]`, `[10]`, `servers_rtt_ms has 1 numbers`},
		{`"outbound_only": 0.5`, `"outbound_only": 2`, `outbound_only is 2`},
		{`"running": 60`, `"running": 101`, `running is 101`},
		{`"count": 20`, `"count": 61`, `count is 61: want 1 to 60`},
		{`"relays"`, `"signers"`, `count is 20: want 1 to 12`},
		{`"relays"`, `"replicas"`, `who is "replicas"`},
		{`"sync_ms": 30`, `"sync_ms": -1`, `sync_ms is -1`},
		{`"lag": [`, `"lag": [,`, `line 3`},
		{`1}]}`, `1}]} {}`, `text follows`},
		{good, ``, `empty`},
	} {
		if _, err := Parse([]byte(strings.Replace(good, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %s", c[1], err, c[2])
		}
	}
}

func TestEveryShippedScenarioLoads(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestZipfFollowsItsWeights(t *testing.T) {
	z, random, drawn := NewZipf(3, 1), Rand(1, "test"), make([]float64, 3)
	for range 110_000 {
		drawn[z.Draw(random)]++
	}
	for rank, want := range []float64{60_000, 30_000, 20_000} {
		if math.Abs(drawn[rank]-want) > 1000 {
			t.Errorf("rank %d was drawn %v times, want about %v", rank, drawn[rank], want)
		}
	}
	if got := z.Split(14); !reflect.DeepEqual(got, []int{7, 4, 3}) {
		t.Errorf("14 were split as %v", got)
	}
}
