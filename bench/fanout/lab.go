package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// buildLab builds meshlock and meshlab from the checkout that this module uses, and returns the latter's path.
func buildLab(ctx context.Context, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "meshlock").Output()
	if err != nil {
		return "", fmt.Errorf("run this in a checkout, or name a program with -meshlab: %w", err)
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", dir, "./cmd/meshlock", "./cmd/meshlab")
	build.Dir, build.Stderr = string(bytes.TrimSpace(root)), os.Stderr
	return filepath.Join(dir, "meshlab"), build.Run()
}

// runLab runs a case through meshlock. It fails unless every promise held and no sample is missing.
func runLab(ctx context.Context, meshlab string, s *scenario.Scenario, dir string) (result, error) {
	path := filepath.Join(dir, "scenario.json")
	encoded, _ := json.Marshal(s) // plain data
	if err := os.WriteFile(path, encoded, 0o600); err != nil {
		return result{}, err
	}
	if output, err := exec.CommandContext(ctx, meshlab, "run", path, "--out", dir).CombinedOutput(); err != nil {
		return result{}, fmt.Errorf("%s%w", output, err)
	}
	var r report.Report
	encoded, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err == nil {
		err = json.Unmarshal(encoded, &r)
	}
	return result{r.Enforced.Latency, r.Coordinator.CPUSeconds, r.Machine.CPUMS}, err
}
