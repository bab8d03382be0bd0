package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
)

// wantInvalid runs a command line with --json after it.
func wantInvalid(t *testing.T, args ...string) {
	t.Helper()
	var out, errOut bytes.Buffer
	var printed envelope
	code := Main(t.Context(), append(args, "--dir", t.TempDir(), "--json"), strings.NewReader(""), &out, &errOut)
	if err := json.Unmarshal(out.Bytes(), &printed); err != nil || code != 2 || printed.Error == nil || printed.Error.Code != control.Invalid {
		t.Errorf("%q exited with %d, and printed %q and %q", args, code, &out, &errOut)
	}
}

func TestEveryCommandReportsABadFlagAsJSON(t *testing.T) {
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, bad := range []string{"--no-such-flag", "--timeout=5", "--timeout=0s"} {
			wantInvalid(t, append(strings.Fields(cmd.CommandPath())[1:], bad)...)
		}
		for _, member := range cmd.Commands() {
			visit(member)
		}
	}
	visit(Root())
	for _, args := range [][]string{{"frob"}, {"signer"}, {"completion", "tcsh"}} {
		wantInvalid(t, args...)
	}
}

func TestABadFileExitsWith2(t *testing.T) {
	folder, network := t.TempDir(), strings.Repeat("ab", 32)
	garbled, huge := filepath.Join(folder, "garbled"), filepath.Join(folder, "huge")
	for _, path := range []string{garbled, huge} {
		if err := os.WriteFile(path, []byte("not what is wanted\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Truncate(huge, 32<<20); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{folder, garbled, huge, filepath.Join(garbled, "below")} {
		for _, args := range [][]string{
			{"sign"}, {"revoke", "--csv"}, {"apply", "--genesis"}, {"join", "--token-file"}, {"token", "fetch", "--permit"},
			{"disablement", "hash", "--secret-file"}, {"audit", "--network", network}, {"fork", "check", "--network", network},
		} {
			wantInvalid(t, append(args, file)...)
		}
	}
}
