package branches

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer"
)

func (w *world) proposeFile(draft signer.Draft) (file *proposal.Proposal) {
	w.finish("a proposal", func(done func(error)) {
		w.signers[0].signer.Propose(draft, func(p *proposal.Proposal, err error) {
			file = p
			done(err)
		})
	})
	return file
}

func (w *world) discardFile(file *proposal.Proposal) {
	w.finish("the discard", func(done func(error)) { w.signers[0].signer.Discard(file, done) })
}

// approveHealed has a second signer approve a file once the fork has healed.
func (w *world) approveHealed(file *proposal.Proposal) {
	w.awaitTogether()
	w.Run(5 * time.Second)
	_, _ = w.signers[1].signer.Approve(file) // it may be refused, or stay short of approvals
	w.Run(30 * time.Second)
}

// approveLate has a signer propose something, and take its approval back on a branch that is then lost and superseded.
// Another signer then approves the file that still has the first approval.
func (w *world) approveLate(c cast, draft signer.Draft) {
	file := w.proposeFile(draft)
	w.fork(c, func() { w.discardFile(file) }, w.admitStranger)
	w.approveHealed(file)
}

func TestAnApprovalOfAChangeStaysDiscardedWhenItsBranchIsSuperseded(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		w.approveLate(w.cast(), signer.Draft{Edit: proposal.Edit{Budget: new(uint32(99))}})
		if w.head().Authority().Policy.Budget == 99 {
			w.t.Error("the change was sealed on a discarded approval")
		}
	})
}

func TestAnApprovalStaysDiscardedThoughAnApprovedAdditionWaits(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		absent := proposal.Edit{AddSigners: []trust.Signer{w.net.NewSigner(), w.net.NewSigner(), w.net.NewSigner()}}
		w.finish("a proposal", func(done func(error)) {
			w.signers[0].signer.Propose(signer.Draft{Edit: absent}, func(p *proposal.Proposal, err error) {
				if err == nil {
					_, _ = w.signers[1].signer.Approve(p) // it waits for the new signers to run
				}
				done(err)
			})
		})
		w.approveLate(w.cast(), signer.Draft{Edit: proposal.Edit{Budget: new(uint32(99))}})
		if w.head().Authority().Policy.Budget == 99 {
			w.t.Error("the change was sealed on a discarded approval")
		}
	})
}

func TestAnApprovalOfARevocationStaysDiscardedWhenItsBranchIsSuperseded(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		victim := c.victims[0].target
		draft := signer.Draft{Revoke: []trust.Target{victim}}
		if w.approveLate(c, draft); !w.head().Holds(victim) {
			w.t.Fatal("the machine was revoked on a discarded approval")
		}
		if w.approveHealed(w.proposeFile(draft)); w.head().Holds(victim) {
			w.t.Error("the revocation cannot be repeated")
		}
	})
}

// The lost branch may have made and cancelled the very same proposal, since both were in one epoch.
func TestAProposalFromAfterTheRestoreEndsWithTheHealAndCanBeRepeated(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		c := w.cast()
		victim := c.victims[0].target
		draft := signer.Draft{Revoke: []trust.Target{victim}}
		var file *proposal.Proposal
		w.fork(c, w.admitStranger, func() {
			w.admitStranger()
			file = w.proposeFile(draft)
		})
		w.awaitTogether()
		if _, err := w.signers[1].signer.Approve(file); err == nil {
			w.t.Error("the approver is not told that the proposal has ended")
		}
		if w.approveHealed(w.proposeFile(draft)); w.head().Holds(victim) {
			w.t.Error("the revocation cannot be repeated")
		}
	})
}

// restoreProposer puts the first signer alone back on its backup.
func (w *world) restoreProposer() {
	s := w.signers[0]
	s.PowerOff()
	s.db = s.backup.Clone()
	s.Restart()
}

func TestAnApprovalThatReturnsDuringAReplayOutlastsAnOldSupersession(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		c := w.cast()
		victim := c.victims[0].target
		w.fork(c, w.admitStranger, w.admitStranger)
		w.awaitTogether()
		file := w.proposeFile(signer.Draft{Revoke: []trust.Target{victim}})
		w.Run(time.Second)
		before := w.signers[0].signer
		for w.restoreProposer(); w.signers[0].signer == before; {
			w.Run(time.Microsecond)
		}
		w.await(func() error { // it takes no proposal until it has caught up
			_, err := w.signers[0].signer.Import(file)
			return err
		})
		w.Run(time.Minute)
		if w.approveHealed(file); w.head().Holds(victim) {
			w.t.Error("the approval was lost")
		}
	})
}

// Only the file has the approval, and it is the same whether or not that was discarded.
func TestAnApprovalThatOnlyALostBranchKnewStaysDiscarded(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		victim := c.victims[0].target
		var file *proposal.Proposal
		w.fork(c, func() {
			file = w.proposeFile(signer.Draft{Revoke: []trust.Target{victim}})
			w.discardFile(file)
		}, w.admitStranger)
		if w.approveHealed(file); !w.head().Holds(victim) {
			w.t.Error("the machine was revoked on a discarded approval")
		}
	})
}
