package cli

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// cutOffReplica serves a directory as a replica does that has a head and hears from no quorum.
func cutOffReplica(t *testing.T) (dir string) {
	server := control.NewServer(string(home.Replica), slog.New(slog.DiscardHandler))
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Replica), Ready: true, Height: 7, Authority: &control.Authority{}}, nil
	})
	control.Handle(server, control.MachinesRoute, func(context.Context, control.Query) (control.Machines, error) {
		return control.Machines{{Name: "laptop"}}, nil
	})
	control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
		return control.Confirmation{}, control.Errorf(control.Unavailable, "no quorum has confirmed its head")
	})
	dir = t.TempDir()
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return dir
}

func TestAReplicaThatCannotConfirmItsHeadAnswersOnlyWithLocal(t *testing.T) {
	dir := cutOffReplica(t)
	run := func(args ...string) (code int, stdout, stderr string) {
		var out, errOut bytes.Buffer
		secret := strings.NewReader("meshlock-secret-1-" + strings.Repeat("0", 64))
		code = Main(t.Context(), slices.Concat(args, []string{"--dir", dir}), secret, &out, &errOut)
		return code, out.String(), errOut.String()
	}
	for _, query := range [][]string{
		{"list"}, {"show", "laptop"}, {"why", "laptop", "till"}, {"log"}, {"export", filepath.Join(t.TempDir(), "log")},
		{"fleet"}, {"signer", "list"}, {"replica", "list"}, {"policy"}, {"disablement", "check", "--secret-file", "-"},
	} {
		code, stdout, stderr := run(query...)
		if code != 5 || stdout != "" || !strings.Contains(stderr, "no quorum has confirmed") || !strings.Contains(stderr, "--local") {
			t.Errorf("%v: exit code %d, output %q, diagnostics %q", query, code, stdout, stderr)
		}
	}
	code, stdout, stderr := run("list", "--local")
	if code != 0 || !strings.Contains(stdout, "laptop") || !strings.Contains(stderr, "own head, at height 7") {
		t.Errorf("list --local: exit code %d, output %q, diagnostics %q", code, stdout, stderr)
	}
}

func TestARetiredSignerCallsNoSecretWrong(t *testing.T) {
	file := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(file, []byte("meshlock-secret-1-"+strings.Repeat("0", 64)), 0o600); err != nil {
		t.Fatal(err)
	}
	code, said := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Height: 4, Authority: &control.Authority{}})
		control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
			return control.Confirmation{}, control.Errorf(control.Refused, "%v", trust.ErrNotSigner)
		})
	})("disable", "-y", "--secret-file", file)
	if code != 5 || !strings.Contains(said, "may be old") {
		t.Errorf("exit code %d: %s", code, said)
	}
}

func TestAMachineJudgesASecretByWhatItEnforcesAndNotByItsDisk(t *testing.T) {
	listing := func(secret trust.Secret) *control.Authority {
		return &control.Authority{Disablements: []trust.Hash{secret.Hash()}}
	}
	server, dir := control.NewServer(string(home.Agent), slog.New(slog.DiscardHandler)), t.TempDir()
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Agent), Height: 7, Authority: listing(trust.Secret{}),
			Agent: &control.AgentStatus{Unstored: &control.Enforced{Height: 9, Authority: listing(trust.Secret{0x10})}}}, nil
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	for digit, want := range map[string]int{"0": 3, "1": 0} {
		var out bytes.Buffer
		secret := strings.NewReader("meshlock-secret-1-" + digit + strings.Repeat("0", 63))
		code := Main(t.Context(), []string{"disablement", "check", "--secret-file", "-", "--dir", dir}, secret, &out, &out)
		if code != want || !strings.Contains(out.String(), "at height 9") {
			t.Errorf("secret %s: exit %d: %s", digit, code, &out)
		}
	}
}
