package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/ledger"
)

func TestTheEvidenceOfAForkIsCheckedOffline(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), localnet.New(localnet.Config{Binary: harness.Binary, Dir: t.TempDir()})
	t.Cleanup(n.Stop)
	must := func(err error) { t.Helper(); harness.Must(0, err)(t) }
	node := n.NewNode(home.Replica, "replica")
	log := trusttest.New(1, 4, func(a *trust.Authority) {
		a.Coordinators = a.Coordinators[:1]
		a.Coordinators[0].Address = node.Listen()
	})
	log.Commit(log.Change(func(c *trust.Change) { c.Authority.Policy.Budget++ }))
	rival := harness.Must(log.Propose(log.Admit(1, log.NewMachine("york"))))(t).Block
	fork := trust.Fork{Rival: trust.SealedHeader{Header: rival.Header, Seal: log.Seal(&rival)}}
	log.Enrol(0, "leeds", 1)
	fork.Ours = log.State.SealedHeader

	must(home.CreateReplica(string(node.Dir), log.Replicas[0], log.Genesis, home.Config{Listen: node.Listen()}))
	db := harness.Must(kv.Open(node.Dir.Data()))(t)
	stored := harness.Must(ledger.Open(db, log.Genesis, log.Verifier))(t)
	next, applied, err := stored.State().Replay(log.Verifier, log.Blocks)
	must(err)
	must(stored.Append(next, applied))
	must(stored.SaveFork(fork))
	must(db.Close())
	must(node.Start())
	must(node.AwaitUp(ctx))
	file := filepath.Join(n.Dir, "fork.pem")
	must(os.WriteFile(file, harness.Must(node.Run(ctx, "", "fork", "export"))(t), 0o600))
	n.Stop()

	for network, want := range map[trust.Hash]string{log.ID: "each has lied or lost its votes: signer-", {1}: "proves no fork"} {
		out, err := n.Run(ctx, "", "fork", "check", file, "--network", network.String())
		if said := fmt.Sprint(string(out), err); !strings.Contains(said, want) || (err == nil) != (network == log.ID) {
			t.Errorf("checked against network %s: %s", network, said)
		}
	}
}
