package signer

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestProposedServersCopyTheLogUntilTheProposalEnds(t *testing.T) {
	c := newCluster(t, 4)
	c.enrol(0, 3)
	at, card := trust.Coordinator{Address: "127.0.9.9:7400", Key: trust.GenerateKey(c.net.Entropy).Public()}, c.net.NewSigner()
	c.addReplica(at, kvtest.NewMemory())
	replica, signer := c.replicas[len(c.replicas)-1], c.addSigner(4, kvtest.NewMemory())
	heights := func() [2]uint64 { return [2]uint64{replica.Ledger().State().Height(), signer.state().Height()} }
	if c.world.Run(5 * time.Second); heights() != [2]uint64{} {
		t.Fatalf("before any proposal they are at %v", heights())
	}

	p := c.propose(0, Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{card}, SetReplicas: []trust.Coordinator{at}}}).must()
	copied := [2]uint64{c.head().Height(), c.head().Height()}
	c.await("their copies", func() bool { return heights() == copied })

	c.check(c.signers[0].Discard(p))
	c.world.Run(5 * time.Second)
	discard := c.head().Height() // the others let them read until they have this block
	c.enrol(0, 1)
	if c.world.Run(5 * time.Second); max(heights()[0], heights()[1]) > discard || discard != copied[0]+1 {
		t.Fatalf("after the discard at height %d they went from %v to %v", discard, copied, heights())
	}
}

func TestASignerThatWasRemovedWhileAwayIsToldAndReadsNoMore(t *testing.T) {
	c := newCluster(t, 5)
	away := c.signers[0]
	away.node.PowerOff()
	p := c.propose(1, Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-0"}}}}).must()
	c.submit(1, c.approve(p, 2, 3)).must()
	c.enrol(1, 1)
	away.node.Restart()
	c.world.Run(10 * time.Second)
	if status := away.Status(); status.Current || status.Head.Height > 0 || !strings.Contains(status.Waiting, "removed") {
		t.Fatalf("%+v", status)
	}
}
