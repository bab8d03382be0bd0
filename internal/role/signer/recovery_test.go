package signer

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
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

func TestSignersThatVoteCanEndTheWaitOfOneThatTheyNeed(t *testing.T) {
	r := newRack(t, "oslo")
	r.signers[3].node.Crash()
	r.signers[0].restartWith(r.signers[0].db)
	if r.world.Run(10 * time.Second); r.ready() != 2 {
		t.Fatalf("%d signers vote, want those that did not restart", r.ready())
	}
	_, err := r.signers[1].Approve(r.propose(0, Draft{Recover: true}).must())
	r.check(err)
	r.resumesWithin(time.Second, 3)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

func TestAnApprovedRecoveryOutlastsARestartOfEachSignerInTurn(t *testing.T) {
	r := newRack(t, "oslo")
	r.restore(r.snapshot)
	r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, sealing := m.(*wire.SealRequest)
		return !sealing
	}
	r.signers[3].node.Crash()
	r.approveRecovery()
	for _, s := range r.signers[:3] {
		s.restartWith(s.db)
		r.world.Run(2 * time.Second)
	}
	r.world.Intercept = nil
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

func TestARevocationFromBeforeARecoveryIsSealedWithoutTheCredential(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	stolen := r.signers[0].ledger.Directory().Slot(1).Target()
	r.send(r.net.Rotate(r.members[1])) // no restored disk has its credential
	r.await("the rotation", func() bool { return r.head().Height() > r.old.Height() })
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.signers[2].Revoke([]trust.Target{stolen}, func(ledger.Receipt, error) {})
	r.approveRecovery()
	r.await("the revocation", func() bool { return !r.head().Holds(stolen) })
	if r.settle(); r.head().Summary.Machines != 1 || r.signers[2].Denials().Len() > 0 {
		t.Errorf("%d machines and %d denials are left", r.head().Summary.Machines, r.signers[2].Denials().Len())
	}
}

// A tempter keeps offering a head, and never gives it.
type tempter struct {
	witness
	env node.Env
}

func (h tempter) Opened(link node.Link) {
	node.Every(h.env, 100*time.Millisecond, 200*time.Millisecond, func() { node.Send(link, &wire.Landing{Height: 1 << 40}) })
}

func TestAHijackedReplicasOffersDoNotHoldUpARecovery(t *testing.T) {
	r := newRack(t, "oslo")
	latest := r.grow()
	r.restore(r.snapshot)
	hijacked := r.old.Authority().Coordinators[2]
	r.replicas[2].node.Crash()
	r.replicas[2].node.Move(netip.MustParseAddrPort("127.9.9.9:1"))
	r.world.Add("hijacked", netip.MustParseAddrPort(hijacked.Address), hijacked.Key, func(env node.Env) error {
		env.Accept(tempter{env: env})
		return nil
	})
	r.run(0, latest)
	r.world.Run(5 * time.Second)
	if found := r.survey(0); found.From != latest.Height() {
		t.Fatalf("the survey found %+v, want height %d", found, latest.Height())
	}
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > latest.Height() })
}
