package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// The lost blocks hold the changes, so no signer has the proposal's proof in its own log.
func TestARecoveryAfterManyChangesIsSmallAndReachesTheOtherSigners(t *testing.T) {
	r := newRack(t, "oslo")
	for size := 0; size <= wire.MaxProposed; size += len(codec.Encode(&r.net.State.Checkpoint)) {
		r.net.Commit(r.net.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{0} }))
	}
	r.net.Commit()
	r.run(0, r.net.State)
	r.restore(r.snapshot)
	r.survey(0)
	p := r.propose(0, Draft{Recover: true}).must()
	if size := len(p.Text()); size > 100_000 {
		t.Errorf("the proposal has %d bytes", size)
	}
	r.world.Run(time.Second)
	mailed := r.signers[1].shelf.Get(p.Digest())
	if mailed == nil {
		t.Fatal("the proposal has not reached the second signer")
	}
	r.approve(mailed.Copy(), 1)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}
