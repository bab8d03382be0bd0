package gauge

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestALeakGrowsButAFilledCacheAndASpikeDoNot(t *testing.T) {
	text := "unix_s,leak,cache,spike,flip\n"
	for i := range 30 {
		text += fmt.Sprintf("%d,%d,%d,%d,%d\n", i, 20+i, min(10*i, 90), 10+i/28*1000, 6+2*(i%2*(i/20)))
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "replica-0.csv"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	trends, err := Read(dir)
	if err != nil || len(trends) != 4 {
		t.Fatal(trends, err)
	}
	for _, trend := range trends {
		if trend.Flat() == (trend.Gauge == "leak") {
			t.Errorf("%+v: flat is %v", trend, trend.Flat())
		}
	}
	if flat, _ := Summarize(io.Discard, trends); flat {
		t.Error("the summary hides the leak")
	}
}

func TestASoakCatchesSlowLeaks(t *testing.T) {
	for name, gauge := range map[string]struct{ start, aMinute, noise float64 }{
		"a megabyte a minute":          {45e6, 1e6, 4e6},
		"the same in a larger process": {150e6, 1e6, 4e6},
		"a third of that":              {45e6, 0.33e6, 2e6},
		"a file in three minutes":      {29, 0.33, 2},
	} {
		for _, aMinute := range []float64{gauge.aMinute, 0} {
			random, samples := rand.New(rand.NewPCG(1, 1)), make([]float64, 180)
			for i := range samples {
				samples[i] = gauge.start + aMinute*float64(i)/6 + gauge.noise*random.Float64()
			}
			if trend := (Trend{Thirds: thirds(samples)}); trend.Flat() != (aMinute == 0) {
				t.Errorf("%s, at %v a minute: %v is flat: %v", name, aMinute, trend.Thirds, trend.Flat())
			}
		}
	}
}
