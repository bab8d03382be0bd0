package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/drive"
	"meshlock/e2e/short"
)

func TestMain(m *testing.M) {
	short.None(m)
	os.Exit(harness.Main(m))
}

func TestOneRoundOfEveryFaultBreaksNoPromise(t *testing.T) {
	config := drive.Config{Binary: harness.Binary, Dir: t.TempDir(), Seed: 1, Residents: 3, Guests: 2}
	if err := drive.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	report, err := judge(0, filepath.Join(config.Dir, drive.RecordFile))
	if err != nil {
		t.Error(err)
	}
	for _, result := range report {
		// Whether a kill lands inside a rotation depends on the host's speed.
		if result.Checked == 0 && result.Name != "P4 mid-rotation" {
			t.Errorf("the run gave %s nothing to check", result.Name)
		}
	}
	var table strings.Builder
	if err := report.Print(&table); err != nil {
		t.Fatal(err)
	}
	t.Log("\n", table.String())
}
