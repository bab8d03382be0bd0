package signer

import (
	"testing"
	"time"

	"meshlock/internal/protocol/ledger"
)

// The stores of earlier releases have no mark, and a quiet network may seal nothing for days.
func TestReplicasThatFollowAHealthyLeaderCountAsKeptWithoutABlock(t *testing.T) {
	r := newRack(t, "oslo", "oslo")
	r.run(0, r.old)
	r.stopReplicas()
	for _, replica := range r.replicas {
		l, err := ledger.OpenHead(replica.db, r.net.Genesis, r.net.Verifier)
		r.check(err)
		r.check(l.SetKept(false))
	}
	r.startReplicas()
	r.world.Run(5 * time.Second)
	for _, s := range r.signers {
		s.past = Past{Height: 1, Restored: true}
		s.restartWith(s.db)
	}
	r.resumesWithin(10*time.Second, 4)
}
