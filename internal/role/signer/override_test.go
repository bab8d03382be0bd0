package signer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestOneStolenSignerCannotEndAWaitWithAnOldOrder(t *testing.T) {
	for _, draft := range []Draft{resumption, {Recover: true}} {
		r := newRack(t, "oslo")
		r.restore(r.snapshot)
		r.world.Run(time.Second)
		old := r.approve(r.propose(0, draft).must(), 1)
		r.await("the order", func() bool { return r.head().Authority().Epoch == 1 })

		r.restore(r.snapshot)
		r.world.Run(time.Second)
		for _, s := range r.signers { // the thief mails the approvals too, so that the next start finds them on the disk
			s.approver.Receive(old, false)
		}
		r.world.Run(time.Second)
		r.restoreBackup(r.signers[0].db)
		r.world.Run(time.Second)
		for _, s := range r.signers {
			m := &wire.GoAhead{Order: old.Updates()[0]}
			m.Signature = r.net.Signers[3].Sealing.Sign(m.Statement(r.net.ID, s.sealer.RollNonce()))
			s.sealer.ReceiveGoAhead(3, m)
			s.sealer.ReceiveGoAhead(3, m)
		}
		r.staysStopped("only signer-3")
	}
}

func TestARecoveryThatALaterEpochVoidsWaitsForApprovers(t *testing.T) {
	r := newRack(t, "oslo")
	lower := r.grow()
	r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1)
	latest, whole := r.grow(), r.replicas[2].db
	r.run(0, lower)
	r.restore(r.snapshot)
	away := []*sim.Node{r.replicas[2].node, r.signers[2].node, r.signers[3].node}
	for _, n := range away {
		n.Crash()
	}
	r.survey(0)
	if r.approveRecovery(); r.signers[0].state().Head() != lower.Head() {
		t.Fatal("the signer has not crossed")
	}
	r.replicas[2].db = whole
	r.replicas[2].node.Restart()
	r.await("the later blocks", func() bool { return r.signers[0].state().Height() == latest.Height() })
	if !r.signers[0].ledger.RecoveryVoided() {
		t.Error("nothing says that the recovery is void")
	}
	r.signers[2].node.Restart()
	r.signers[3].node.Restart()
	if r.world.Run(time.Minute); r.head().Summary.Recovered() > 0 || !strings.Contains(r.signers[0].Status().Problem, "meshlock recover") {
		t.Fatalf("it is approved unasked, or the status is %+v", r.signers[0].Status())
	}
	r.approveRecovery()
	r.await("a recovery", func() bool { return r.head().Summary.Recovered() == latest.Height()+1 })
	r.settle()
	if r.enrol(0, 1); r.signers[0].ledger.RecoveryVoided() {
		t.Error("the alarm outlives the recovery")
	}
}

func TestASurveyNamesTheSignersThatWouldNotEndTheirWait(t *testing.T) {
	for mute, want := range [][]string{nil, nil, {"signer-2", "signer-3"}} {
		r := newRack(t, "oslo")
		r.world.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
			mail, is := m.(*wire.Mail)
			return !is || wire.Kind(mail.Body[0]) != new(wire.Starting).Kind() ||
				!slices.ContainsFunc(r.signers[4-mute:], func(s *testSigner) bool { return s.node == from })
		}
		r.restore(r.snapshot)
		if found := r.survey(0); !slices.Equal(found.Unmoved, want) {
			t.Errorf("%d signers do not say that they wait, and the survey names %v", mute, found.Unmoved)
		}
	}
}

// However little its approvers weigh, a signer that may lie is no proof that an order is still meant.
func TestAColdApproverLetsNoOneSignerEndAWait(t *testing.T) {
	for _, thief := range []trust.SignerID{3, 0} { // the other approver, and one that never approved
		r := newSite(t, 1, 5, 1)
		r.net.State = r.head()
		r.send(r.net.Change(func(c *trust.Change) {
			c.Authority.Signers = slices.Clone(c.Authority.Signers)
			c.Authority.Signers[4].Votes = 0
		})).must()
		r.world.Run(time.Second)
		r.net.State = r.head()
		old := r.net.Change(func(*trust.Change) {}) // approved by the last two
		r.restore(r.signers[0].db)
		r.world.Run(time.Second)
		s := r.signers[2]
		word := func(sender trust.SignerID) {
			m := &wire.GoAhead{Order: old}
			m.Signature = r.net.Signers[sender].Sealing.Sign(m.Statement(r.net.ID, s.sealer.RollNonce()))
			s.sealer.ReceiveGoAhead(sender, m)
		}
		if word(thief); s.startup.Waived() {
			t.Errorf("signer %d alone ended the wait", thief)
		} else if word(1); !s.startup.Waived() {
			t.Error("two signers cannot end the wait")
		}
	}
}
