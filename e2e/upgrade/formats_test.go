package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func (s *site) markPrevious(node *localnet.Node) { s.must(os.Remove(string(node.Dir) + ".upgraded")) }

func (s *site) startAndAwaitHeight(node *localnet.Node, height uint64) {
	s.t.Helper()
	s.must(node.Start())
	s.must(node.Await(s.ctx, "holding the log", func(status control.Status) bool { return status.StoredHeight != nil && *status.StoredHeight >= height }))
	if aside := harness.Must(filepath.Glob(node.Dir.Data() + "-*"))(s.t); len(aside) > 0 {
		s.t.Fatalf("%s has set a store aside: %v", node.Name, aside)
	}
}

func TestThePreviousReleaseCatchesUpFromAPackedStoreAndRefusesToOpenIt(t *testing.T) {
	s := foundPrevious(t)
	// The leader paces routine blocks, but not those that withdraw a token.
	var height uint64
	for i := 0; height < 300; i++ {
		withdrawal := control.Withdrawal{IDs: []trust.PublicKey{{1, byte(i), byte(i >> 8)}}}
		height = harness.Must(control.WithdrawRoute.Call(s.ctx, s.Signers[i%len(s.Signers)].Client(), withdrawal))(t).Height
	}
	packed, takenBack, old := s.Replicas[0], s.Replicas[1], s.Replicas[2]
	packed.Kill()
	s.must(os.RemoveAll(packed.Dir.Data()))
	s.markUpgraded(packed)
	s.startAndAwaitHeight(packed, height)
	s.upgradeServers(takenBack)
	height = s.admit(s.Signers[0], 1)
	s.must(harness.Settle(s.ctx, s.Network))
	for _, node := range []*localnet.Node{packed, takenBack} {
		s.run(node, "backup", node.Name+".backup") // which waits for its disk
	}
	s.Stop()

	// Before the switch, a store that 0.8.0 made can go back to 0.8.0.
	s.markPrevious(takenBack)
	s.startAndAwaitHeight(takenBack, height)
	s.run(takenBack, "backup", "verified.backup")
	takenBack.Kill()

	s.markPrevious(packed)
	if message := s.exits(3, packed, "replica", "run"); !strings.Contains(message, "another network") {
		t.Errorf("0.8.0 says: %s", message)
	}
	s.exits(2, packed, "restore", "--yes", packed.Name+".backup")
	s.markUpgraded(packed)
	s.startAndAwaitHeight(packed, height)

	s.must(os.RemoveAll(old.Dir.Data()))
	s.startAndAwaitHeight(old, height)
	s.run(old, "backup", "caught-up.backup")
}
