// Package observe_test drives the commands that only look: fleet status, the
// audit, the metrics and the dashboard.
package observe_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/lab/brake"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const markupName = `<img src=x onerror="document.title='run'">`

type network struct {
	*localnet.Network
	t        *testing.T
	ctx      context.Context
	signer   *localnet.Node
	machines []*localnet.Node
	disks    sync.Map
}

func (n *network) disk(node *localnet.Node) *brake.Brake {
	b, _ := n.disks.LoadOrStore(node, new(brake.Brake))
	return b.(*brake.Brake)
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// start brings up a network whose machines alternate between two depots.
func start(t *testing.T, names ...string) *network {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	n := &network{t: t, ctx: ctx}
	launch := func(node *localnet.Node, cmd *exec.Cmd) error {
		cmd.Args = append(cmd.Args, "--metrics", node.At(9100))
		return n.disk(node).Start(cmd)
	}
	n.Network = must(localnet.Start(ctx, localnet.Config{Binary: harness.Binary, Dir: t.TempDir(), Replicas: 3, Signers: 4, Launch: launch}))(t)
	t.Cleanup(n.Stop)
	n.signer = n.Signers[0]
	for i, name := range names {
		machine := n.NewNode(home.Agent, name)
		token := must(n.Token(ctx, "--depot", []string{"oslo", "rome"}[i%2]))(t)
		must(machine.Join(ctx, token))(t)
		n.machines = append(n.machines, machine)
	}
	return n
}

func (n *network) eventually(what string, holds func() bool) {
	n.t.Helper()
	for !holds() {
		select {
		case <-n.ctx.Done():
			n.t.Fatalf("never: %s", what)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (n *network) fetch(method, url, host string) (int, string) {
	n.t.Helper()
	request := must(http.NewRequestWithContext(n.ctx, method, url, nil))(n.t)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		n.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body))(n.t))
}

func exitCode(err error) int {
	if failure, failed := errors.AsType[*localnet.Failure](err); failed {
		return failure.Code
	}
	return 0
}

type waited struct {
	Enforcement struct {
		Machines, Confirmed int
		Unconfirmed         []control.MachineReport
	}
}

func (w waited) unconfirmed() (names []string) {
	for _, m := range w.Enforcement.Unconfirmed {
		names = append(names, m.Name)
	}
	return names
}

func TestC20ExactlyTheStalledMachinesAreUnconfirmed(t *testing.T) {
	n := start(t, "m0", "m1", "m2", "m3", "m4", "m5", "m6", "m7")
	revoked := must(localnet.Ask[waited](n.ctx, n.signer, "revoke", "m7", "--yes", "--wait"))(t)
	if e := revoked.Enforcement; e.Machines != 7 || e.Confirmed != 7 {
		t.Fatalf("after the revocation: %+v", e)
	}
	// m0 is a relay, so the machines behind it must find another way to answer.
	stalled := []*localnet.Node{n.machines[0], n.machines[5]}
	for _, m := range stalled {
		must(0, m.Signal(syscall.SIGSTOP))(t)
	}
	secret := must(filepath.Glob(filepath.Join(n.Secrets(), "*")))(t)[0]
	disabled, err := localnet.Ask[waited](n.ctx, n.signer, "disable", "--secret-file", secret, "--yes", "--wait", "--timeout", "20s")
	if exitCode(err) != 5 || !slices.Equal(disabled.unconfirmed(), []string{"m0", "m5"}) {
		t.Fatalf("unconfirmed are %v, with error %v; want m0 and m5, and exit code 5", disabled.unconfirmed(), err)
	}
	for _, m := range stalled {
		must(0, m.Signal(syscall.SIGCONT))(t)
	}
	n.eventually("all seven report the lock off", func() bool {
		fleet := must(localnet.Ask[control.Fleet](n.ctx, n.Replicas[0], "fleet"))(t)
		return fleet.Confirmed == 7 && fleet.Conditions["lock off"] == 7 && len(fleet.Depots) == 2
	})
}

func TestAuditNeedsOnlyTheFileAndTheHash(t *testing.T) {
	n := start(t, "till", "laptop")
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	file := filepath.Join(t.TempDir(), "mesh.log")
	exported := must(localnet.Ask[struct {
		Network string
		Height  uint64
	}](n.ctx, n.signer, "export", file))(t)
	hash := exported.Network
	if exported.Height != 5 {
		t.Fatalf("two tokens, two joins and a revocation gave height %d", exported.Height)
	}
	if _, err := n.signer.Run(n.ctx, "", "export", file); exitCode(err) != 2 {
		t.Errorf("a second export to the same file: %v", err)
	}
	n.Stop()
	for _, c := range []struct {
		args []string
		code int
		says string
	}{
		{nil, 0, "4 signers and 1 machine were trusted"},
		{[]string{"--at", "4", "--machine", "LAPTOP"}, 0, "signed by signer1"},
		{[]string{"--at", "2001-01-01T00:00:00Z"}, 0, "0 machines were trusted"},
		{[]string{"--machine", "laptop"}, 4, "signer1 revoked it at height 5"},
		{[]string{"--at", "99"}, 4, fmt.Sprint("ends at height ", exported.Height)},
		{[]string{"--at", "yesterday"}, 2, "neither a height nor a time"},
		{[]string{"--network", strings.Repeat("0", 64)}, 3, "another network"},
	} {
		if !slices.Contains(c.args, "--network") {
			c.args = append(c.args, "--network", hash)
		}
		out, err := n.Run(n.ctx, "", append([]string{"audit", file}, c.args...)...)
		if said := fmt.Sprint(string(out), err); exitCode(err) != c.code || !strings.Contains(said, c.says) {
			t.Errorf("audit %v: %s", c.args, said)
		}
	}
	data := must(os.ReadFile(file))(t)
	data[len(data)-20]++
	must(0, os.WriteFile(file, data, 0o600))(t)
	if _, err := n.Run(n.ctx, "", "audit", file, "--network", hash); exitCode(err) != 3 || !strings.Contains(err.Error(), fmt.Sprint("block ", exported.Height)) {
		t.Errorf("a damaged seal: %v", err)
	}
}
