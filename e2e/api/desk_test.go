package api

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// desk runs a command on a host that has only the permit's file, and requires an exit code and some output.
func (c *caller) desk(code int, pattern string, args ...string) {
	c.t.Helper()
	cmd := exec.CommandContext(c.ctx, harness.Binary, append([]string{"--permit", c.file}, args...)...)
	cmd.Env = []string{"MESHLOCK_DIR=" + c.Dir + "/none"}
	out, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited || cmd.ProcessState.ExitCode() != code || !regexp.MustCompile(pattern).Match(out) {
		c.t.Errorf("%v ended with %v, and should give %d and %s:\n%s", args, err, code, pattern, out)
	}
}

func TestADeskReadsAndRevokesWithinItsPermitAndOutlastsASigner(t *testing.T) {
	f := newFirm(t, "--budget", "2", "--approvals", "2")
	f.join("leeds", "a", "b", "c", "d", "e")
	second := f.serveAPI(f.Signers[1])
	desk, reader := f.permit("desk", "--may", "read,revoke,suspend", "--revocations-per-day", "4"), f.permit("reader", "--may", "read")
	for _, command := range []string{"status", "list", "show a", "why a b", "log", "fleet", "rules show", "rules tags", "token list --all", "permit list", "proposal list", "signer list", "replica list", "relay list", "revoke a --dry-run", "policy", "export " + f.Dir + "/log"} {
		reader.desk(0, "", strings.Fields(command)...)
	}
	reader.desk(0, "last seen", "show", "a")
	reader.desk(0, "", "list", "--idle", "1h")
	reader.desk(6, "may not revoke", "revoke", "--yes", "a")
	f.permit("leeds", "--may", "read", "--depot", "leeds").desk(6, "limited to depots", "list")

	desk.desk(0, "Revoked a", "revoke", "--yes", "a")
	desk.desk(0, "Suspended b", "suspend", "--yes", "b", "--reason", "INC-1")
	desk.desk(0, "Resumed b", "resume", "--yes", "b")
	desk.desk(7, "beyond what this signer may do", "revoke", "--yes", "c")
	reader.desk(0, `permit "desk"`, "show", "a")
	reader.desk(0, `"proposal": ?""`, "proposal", "list", "--json")

	for !strings.Contains(f.run(second, "proposal", "list", "--json"), "approvals_missing") { // the proposal counts against the day there too
		time.Sleep(50 * time.Millisecond)
	}
	key := decode[control.Permit](t, desk.want(200, "/v1/permit", "")).Key.String()
	lines := f.run(second, "permit", "accept", "--yes", key)
	f.must(os.WriteFile(desk.file, append(harness.Must(os.ReadFile(desk.file))(t), lines...), 0o600))
	f.signer.Kill()
	desk.desk(0, "Revoked d", "revoke", "--yes", "d", "--timeout", "60s")
	desk.desk(6, "4 machines a day", "revoke", "--yes", "e", "--timeout", "60s")
}

func TestAnAcceptedPermitRevokesWithEveryReplicaDown(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "stolen", "till")
	mdm, second := f.permit("mdm", "--may", "read,revoke"), f.serveAPI(f.Signers[1])
	lines := f.run(second, "permit", "accept", "--yes", decode[control.Permit](t, mdm.want(200, "/v1/permit", "")).Key.String())
	f.must(os.WriteFile(mdm.file, []byte(lines), 0o600))
	f.signer = second
	mdm.want(200, "/v1/permit", "")
	f.Replicas[0].Kill()
	mdm.says(503, `"effect":"spreading"`, "/v1/revocations?timeout=8", named("stolen"))
	mdm.says(200, "till", "/v1/machines?local=true", "")
	mdm.says(503, "local=true", "/v1/machines?timeout=1", "")
}

func (f *firm) serveAPI(signer *localnet.Node) *localnet.Node {
	signer.Kill()
	f.must(signer.Start("--api", signer.At(apiPort)))
	f.must(signer.AwaitReady(f.ctx))
	f.must(harness.SettleSigners(f.ctx, f.Network))
	return signer
}

func TestADeskCanAskForNothingButItsPermitsActs(t *testing.T) {
	f := newFirm(t)
	desk := f.permit("desk", "--may", "tokens,read,revoke,suspend,withdraw")
	for path, body := range map[string]string{
		control.StopRoute.Path: "{}", control.TokensRoute.Path: "[]", control.ApproveRoute.Path: `"x"`, control.SnapshotRoute.Path: "{}",
		control.PermitCreateRoute.Path: "{}", control.ProposeRoute.Path: `{"release": "signer2"}`,
	} {
		desk.want(403, fmt.Sprint("/v1", control.RemotePrefix, path), body)
	}
}
