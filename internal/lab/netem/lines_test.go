package netem

import (
	"path/filepath"
	"testing"

	"meshlock/internal/lab/scenario"
)

func TestTheProcessesOfAHostQueueOnOneLine(t *testing.T) {
	path, config := filepath.Join(t.TempDir(), "lines"), Config{Depots: 2, Network: &scenario.Network{RTT: []float64{0, 0}, DepotMbit: 0.008}}
	one, other := NewSite(config), NewSite(config)
	for _, site := range []*Site{one, other} {
		if err := site.ShareLines(path); err != nil {
			t.Fatal(err)
		}
	}
	one.depots[1].down.admit(60_000) // a minute of the line
	_, behind := other.depots[1].down.admit(1)
	_, outward := other.depots[1].up.admit(1)
	_, elsewhere := other.depots[0].down.admit(1)
	if behind || !outward || !elsewhere {
		t.Errorf("admitted on the full lane: %v, on its opposite: %v, and to another depot: %v", behind, outward, elsewhere)
	}
}
