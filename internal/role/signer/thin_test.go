package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/sim"
)

func TestALargeProposalCrossesAThinLineOnceForEachReplica(t *testing.T) {
	t.Parallel()
	net := trusttest.New(1, 12)
	var targets []trust.Target
	for _, m := range net.Enrol(0, "depot", 1000) {
		targets = append(targets, net.Credential(m).Target())
	}
	for name, thin := range map[string]int{"the proposer's": 0, "another's": 11} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, net, 1)
			line := &sim.Uplink{BytesPerSecond: 50_000}
			c.signers[thin].node.Uplink = line
			c.propose(0, Draft{Revoke: targets}).must()
			size := len(codec.Encode(c.signers[0].shelf.All()[0].Brief()))
			c.await("every signer has it", func() bool {
				return !slices.ContainsFunc(c.signers, func(s *testSigner) bool { return len(s.shelf.All()) == 0 })
			})
			c.world.Run(30 * time.Second)
			if copies := max(line.In, line.Out) / size; copies > 2*len(c.replicas) {
				t.Fatalf("%d copies of %d bytes crossed the line", copies, size)
			}
		})
	}
}
