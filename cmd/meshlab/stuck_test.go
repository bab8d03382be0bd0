package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"meshlock/internal/lab"
)

func TestAStoppedWorkerIsNamedAndProfiledAndFailsTheRun(t *testing.T) {
	out := t.TempDir()
	run := meshlab(t, "run", "testdata/small.json", "--out", out, "--disk", "memory", "--patience", lab.LeastPatience.String())
	progress := startUntilReady(t, run)
	for id, line := range processesOf(out) {
		if pid, _ := strconv.Atoi(id); strings.Contains(line, " worker --conductor ") {
			if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
				t.Fatal(err)
			}
		}
	}
	var said strings.Builder
	for progress.Scan() {
		said.WriteString(progress.Text() + "\n")
	}
	_ = run.Wait()
	if _, verdict, _ := strings.Cut(said.String(), lab.ErrStuck.Error()); run.ProcessState.ExitCode() != exitBroken || !strings.Contains(verdict, "worker 0 on 127.0.0.1 did not answer") {
		t.Errorf("the run ended with %v:\n%s", run.ProcessState, &said)
	}
	const gzipped = "\x1f\x8b"
	for kind, want := range map[string]string{"status": "T (stopped)", "goroutines": "meshlock/internal/lab/worker.Run", "cpu": gzipped} {
		if got, err := os.ReadFile(filepath.Join(out, lab.StuckFolder, "worker-0."+kind)); !strings.Contains(string(got), want) {
			t.Errorf("the worker's %s lacks %q: %v", kind, want, err)
		}
	}
	if left := processesOf(out); len(left) > 0 {
		t.Errorf("processes were left: %q", left)
	}
}
