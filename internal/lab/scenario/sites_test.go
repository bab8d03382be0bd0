package scenario

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const firm = `{"name": "t", "seed": 1, "duration_s": 20,
 "fleet": {"machines": 500, "depots": 20, "depot_skew": 0.8, "signers": 4, "signer_skew": 1.2, "history": 500, "running": 100,
  "outbound_only": 0.1, "data_centre": 30, "nat": {"easy": 0.6, "random": 0.25, "no_udp": 0.05}, "traffic_relays": 3},
 "network": {"rtt_ms": [20, 150], "depot_mbit": 10, "loss": 0.004},
 "events": [
  {"at_s": 6, "do": "freeze_machines", "who": "traffic_relays", "count": 3, "for_s": 3},
  {"at_s": 7, "do": "crash_machines", "count": 2, "who": "traffic_relays", "during": "any", "for_s": 3},
  {"at_s": 8, "do": "crash_machines", "count": 70, "during": "any", "for_s": 3}]}`

func TestSitesAndNATsGetTheirShares(t *testing.T) {
	s, err := Parse([]byte(firm))
	if err != nil {
		t.Fatal(err)
	}
	written, _ := json.Marshal(s)
	if again, err := Parse(written); err != nil || !reflect.DeepEqual(s, again) {
		t.Errorf("%s was read back as %+v, %v", written, again, err)
	}
	f := s.Fleet
	if f.Members() != 503 || f.Booted() != 103 || f.Drawable() != 70 || f.Sites() != 24 || !slices.Equal(f.SiteSizes()[20:], []int{30, 1, 1, 1}) {
		t.Errorf("%d members, %d booted and %d drawable are in sites of %v", f.Members(), f.Booted(), f.Drawable(), f.SiteSizes())
	}
	nats, counts := s.NATs(), map[NAT]int{}
	for _, kind := range nats[:f.Depots] {
		counts[kind]++
	}
	if want := (map[NAT]int{NoNAT: 2, EasyNAT: 12, RandomNAT: 5, NoUDP: 1}); !reflect.DeepEqual(counts, want) || slices.Max(nats[f.Depots:]) != NoNAT {
		t.Errorf("the NATs are %v", nats)
	}
	for _, depot := range s.OutboundOnlyDepots() {
		if nats[depot] != NoNAT {
			t.Errorf("depot %d is outbound only, and behind NAT too", depot)
		}
	}
}

func TestBadSitesAndAccessRulesAreRefused(t *testing.T) {
	for _, c := range [][3]string{
		{`"running": 100`, `"running": 100, "tags": 3`, `fleet.tags is 3: want 4 to 50`},
		{`"do": "crash_machines", "count": 70, "during": "any", "for_s": 3`, `"do": "change_rules", "count": 4`, `(change_rules): fleet.tags is missing`},
		{`0.004`, `1`, `network.loss is 1`},
		{`"data_centre": 30`, `"data_centre": 99`, `fleet.data_centre is 99: want 0 to 98`},
		{`"easy": 0.6`, `"easy": 0.7`, `add up to 1.1`},
		{`"easy"`, `"simple"`, `unknown field "simple"`},
		{`"random": 0.25`, `"random": -1`, `fleet.nat.random is -1`},
		{`"traffic_relays": 3`, `"traffic_relays": 65`, `fleet.traffic_relays is 65`},
		{`"traffic_relays": 3`, `"traffic_relays": 0`, `but fleet.traffic_relays is 0`},
		{`"count": 3`, `"count": 4`, `count is 4: want 1 to 3`},
		{`"count": 70`, `"count": 71`, `count is 71: want 1 to 70`},
		{`"count": 70`, `"count": 70, "who": "relays"`, `who is "relays"`},
		{`"freeze_machines"`, `"full_disks"`, `who is "traffic_relays"`},
	} {
		if _, err := Parse([]byte(strings.Replace(firm, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %s", c[1], err, c[2])
		}
	}
}

func TestRandomSchedulesDrawLossAndDataCentres(t *testing.T) {
	var lossy, centres int
	for seed := range int64(100) {
		s := Random(seed, MinRandomMachines)
		if centres += min(s.Fleet.DataCentre, 1); s.Network != nil && s.Network.Loss > 0 {
			lossy++
		}
	}
	if lossy < 5 || lossy > 30 || centres < 30 || centres > 70 {
		t.Errorf("of 100 schedules, %d lose packets and %d have a data centre", lossy, centres)
	}
}
