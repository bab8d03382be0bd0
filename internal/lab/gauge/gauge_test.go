package gauge

import (
	"fmt"
	"io"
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
