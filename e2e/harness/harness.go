// Package harness gives tests the real meshlock binary and networks made of it.
package harness

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"meshlock/e2e/turn"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// Patience bounds one test. It only turns a hang into a failure.
const Patience = 3 * time.Minute

// Binary is the path of the program that Main built.
var Binary string

// Main builds the binary, runs a package's tests and returns their exit code.
// Every user may run the binary.
func Main(m *testing.M) int { return MainInTurn(m, turn.Take) }

// MainInTurn is Main for a package that needs more of the host than one seat.
func MainInTurn(m *testing.M, take func()) int {
	dir, err := os.MkdirTemp("", "meshlock-binary-")
	if err == nil {
		defer os.RemoveAll(dir)
		Binary = filepath.Join(dir, "meshlock")
		build := exec.Command("go", "build", "-o", Binary, "meshlock/cmd/meshlock")
		build.Stderr = os.Stderr
		if err = build.Run(); err == nil {
			err = os.Chmod(dir, 0o755)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "preparing the tests:", err)
		return 1
	}
	take()
	return m.Run()
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Network starts a network that ends with the test. If the test fails, the end
// of each node's log is shown.
func Network(t testing.TB, replicas, signers int, initFlags ...string) *localnet.Network {
	t.Helper()
	return Start(t, localnet.Config{Replicas: replicas, Signers: signers, Init: initFlags})
}

// Start is Network for any Config. It fills in the directory, and the binary unless one is named.
func Start(t testing.TB, config localnet.Config) *localnet.Network {
	t.Helper()
	config.Binary, config.Dir = cmp.Or(config.Binary, Binary), t.TempDir()
	n, err := localnet.Start(Context(t), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		n.Stop()
		StopAll(n.Dir)
		if t.Failed() {
			t.Log(Logs(n))
		}
	})
	return n
}

// Logs returns the end of each node's log.
func Logs(n *localnet.Network) (all string) {
	for _, node := range n.Nodes() {
		if log, err := os.ReadFile(node.LogPath()); err == nil {
			all += fmt.Sprintf("--- %s\n%s", node.Name, log[max(0, len(log)-1200):])
		}
	}
	return all
}

// StopAll stops whatever runs in the folders of dir, such as the agents that
// `meshlock join` leaves in the background.
func StopAll(dir string) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	dirs, _ := localnet.Dirs(dir) // a directory that is gone holds nothing to stop
	for _, node := range dirs {
		_, err := control.StopRoute.Call(ctx, control.Dial(string(node)), control.None{})
		for err == nil && ctx.Err() == nil {
			if unlock, lockErr := node.Lock(); lockErr == nil {
				unlock()
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// Join starts a machine in a depot, and joins it on a signer's word.
func Join(ctx context.Context, n *localnet.Network, signer *localnet.Node, name, depot string, agentFlags ...string) (*localnet.Node, error) {
	token, err := localnet.Ask[control.Token](ctx, signer, "token", "create", "--depot", depot)
	if err != nil {
		return nil, err
	}
	node := n.NewNode(home.Agent, name)
	_, err = node.Join(ctx, token.Secret, agentFlags...)
	return node, err
}

// Settle waits until every node that follows the log holds the highest head that any does.
func Settle(ctx context.Context, n *localnet.Network) error { return settle(ctx, n.Nodes()) }

// SettleSigners is Settle for the founding signers alone.
func SettleSigners(ctx context.Context, n *localnet.Network) error { return settle(ctx, n.Signers) }

func settle(ctx context.Context, nodes []*localnet.Node) error {
	var top uint64
	var following []*localnet.Node
	for _, node := range nodes {
		status, err := node.Client().Status(ctx)
		removed := status.Signer != nil && !status.Signer.Trusted
		if err == nil && !removed && (status.Agent == nil || status.Agent.Standing == "member") {
			top, following = max(top, status.Height), append(following, node)
		}
	}
	return localnet.Each(following, func(node *localnet.Node) error {
		return node.Await(ctx, fmt.Sprint("at height ", top), func(s control.Status) bool {
			return s.Height >= top || s.Signer != nil && !s.Signer.Trusted || s.Agent != nil && s.Agent.Standing == "departed"
		})
	})
}

// Must fails the test on an error, and otherwise returns the value: Must(f())(t).
func Must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
