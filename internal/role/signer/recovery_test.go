package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func (r *rack) survey(signer int) Survey {
	found := expect[Survey](r.cluster)
	r.signers[signer].Survey(func(s Survey) { found.done(s, nil) })
	return found.must()
}

// approveRecovery has all the approvals gathered by file, and leaves them with signer 0.
func (r *rack) approveRecovery() *proposal.Proposal {
	p := r.approve(r.propose(0, Draft{Recover: true}).must(), 1)
	_, err := r.signers[0].Import(p)
	r.check(err)
	r.world.Run(time.Second)
	return p
}

func TestARecoveryFromAnEarlierRunEndsNoWait(t *testing.T) {
	r := newRack(t, "oslo")
	r.restore(r.snapshot)
	r.stopReplicas()
	p := r.approveRecovery()
	replayed := &wire.GoAhead{Order: *r.signers[0].backedOrder()}
	replayed.Signature = r.net.Signers[0].Sealing.Sign(replayed.Statement(r.net.ID, trust.Hash{1}))

	r.restore(r.signers[0].db) // every disk now holds the approvals
	for _, s := range r.signers {
		s.receiveGoAhead(0, replayed)
	}
	r.staysStopped("a machine in 1 of these depots")
	if again := r.propose(3, Draft{Recover: true}).must(); again.ID() != p.ID() || again.Missing() > 0 {
		t.Fatal("repeating the command needs the approvals again")
	}
	r.resumesWithin(2*time.Second, 4)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() == r.old.Height()+1 })
}

func TestAHigherHeadThatTurnsUpBeforeTheSealNeedsNoNewApprovals(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	lower, higher := r.grow(), r.grow()
	r.run(0, lower)
	r.restore(r.snapshot)
	r.stopReplicas()
	if found := r.survey(0); found.From != lower.Height() || found.Heard != 1 || len(found.Unheard) != 2 || found.Unheard[0].Depot != "rome" {
		t.Fatalf("the survey found %+v", found)
	}
	if r.approveRecovery(); r.signers[0].state().Head() != lower.Head() {
		t.Fatal("the signer has not crossed")
	}
	r.startReplicas()
	r.dialIn(r.run(1, higher))
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	if r.settle(); r.head().Epochs[1].Header.Parent != higher.Head().Hash {
		t.Errorf("it recovered at height %d, and the highest head was %d", r.head().Summary.Recovered(), higher.Height())
	}
}

func TestASignerThatHasTheLogDoesNotApproveItsLoss(t *testing.T) {
	r := newRack(t, "oslo")
	r.run(0, r.grow())
	r.stopReplicas()
	r.signers[0].restartWith(r.snapshot)
	r.survey(0)
	_, err := r.signers[1].Approve(r.propose(0, Draft{Recover: true}).must())
	r.want(err, ErrNothingLost)
	r.startReplicas()
	if r.settle(); len(r.signers[0].ledger.Gaps()) > 0 {
		t.Error("one approval made a gap")
	}
}
