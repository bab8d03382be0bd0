package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/demo"
	"meshlock/internal/operator/localnet"
)

func TestDemoNeedsNoRootNorToolchainAndLeavesNothing(t *testing.T) {
	t.Parallel()
	scratch := sharedDir(t)
	cmd := exec.CommandContext(harness.Context(t), harness.Binary, "demo", "--json")
	cmd.Env, cmd.Stderr = []string{"TMPDIR=" + scratch}, t.Output()
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = asNobody()
	}
	var printed struct{ Result demo.Result }
	if err := json.Unmarshal(harness.Must(cmd.Output())(t), &printed); err != nil {
		t.Fatal(err)
	}
	if printed.Result.EnforcedMS <= 0 || printed.Result.Transferred <= 0 {
		t.Errorf("the demo measured nothing: %+v", printed.Result)
	}
	if left := harness.Must(os.ReadDir(scratch))(t); len(left) > 0 {
		t.Errorf("the demo left %s behind", left[0].Name())
	}
}

func TestKeptDemoRunsTheCommandsThatItSuggests(t *testing.T) {
	t.Parallel()
	ctx, dir := harness.Context(t), filepath.Join(t.TempDir(), "kept")
	t.Cleanup(func() { harness.StopAll(dir) })
	cmd := exec.CommandContext(ctx, harness.Binary, "demo", "--keep", "--dir", dir)
	cmd.Stderr = t.Output()
	tried := 0
	for line := range strings.Lines(string(harness.Must(cmd.Output())(t))) {
		if line = strings.TrimSpace(line); !strings.HasPrefix(line, "./meshlock") {
			continue
		}
		suggestion := exec.CommandContext(ctx, "sh", "-c", line+" --yes")
		suggestion.Dir = dir
		out, _ := suggestion.CombinedOutput()
		want := 0
		if strings.Contains(line, "why laptop") {
			want = 3
		}
		if tried++; suggestion.ProcessState.ExitCode() != want {
			t.Errorf("%s: %v\n%s", line, suggestion.ProcessState, out)
		}
	}
	if tried < 5 {
		t.Errorf("only %d commands were suggested", tried)
	}
	for _, node := range harness.Must(localnet.Dirs(dir))(t) {
		harness.Must(node.Lock())(t)() // the last suggestion has stopped them all
	}
}
