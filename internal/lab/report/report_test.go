package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/internal/lab/record"
)

func TestReportHasItsKeysAndKeepsNamesText(t *testing.T) {
	r := &Report{
		Scenario: "<script>", Promises: map[string]*Tally{},
		Timeline: []Point{{1, record.Revoke, Latency{5, 0, 80, 90}, Latency{5, 2, 7, 9}}, {30, record.Join, Latency{5, 900, 4000, 61_000}, Latency{}}},
		Enforced: Enforced{Latency{5, 2, 7, 9}, 3},
		Faults:   []Fault{{Name: "cut_depots ×2", StartSeconds: 5, EndSeconds: 35}},
	}
	for _, name := range Promises {
		r.Promises[name] = &Tally{Checked: 1}
	}
	dir := t.TempDir()
	if err := r.Write(dir); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(data, &keys); err != nil {
		t.Fatal(err)
	}
	for _, key := range strings.Fields(`promises machines machines_at_head revocation_ms revocation_ms_outside_outage update_ms ack_ms
		enforced_ms path_ms excess_ms lone_enforced_ms first_enforced_ms paths last_payload_ms roster_complete_ms replayed_share
		exchange_ms first_exchange_ms resume_ms recovery_ms lockout_machine_s intruders intruders_at_stale_heads coordinator machine setup`) {
		if keys[key] == nil {
			t.Errorf("report.json lacks %s", key)
		}
	}
	var enforced map[string]float64
	if err := json.Unmarshal(keys["enforced_ms"], &enforced); err != nil || enforced["p99"] != 7 || enforced["excluded"] != 3 {
		t.Errorf("enforced_ms is %v: %v", enforced, err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	for text, wanted := range map[string]bool{
		"enforced in 7 ms": true, "enforced: p99 7 ms": true, "cut_depots ×2": true, "<circle": true, "100 s": true, "FAILED": true, "<script>": false, "NaN": false,
		"ZgotmplZ": false,
	} {
		if strings.Contains(string(page), text) != wanted {
			t.Errorf("report.html holds %q: %v", text, !wanted)
		}
	}
}
