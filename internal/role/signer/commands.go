package signer

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/shelf"
)

// This file has the commands that need more than one part.

// Revoke is RevokeFor with no motive.
func (s *Signer) Revoke(machines []trust.Target, done func(ledger.Receipt, error)) {
	s.RevokeFor(machines, Motive{}, done)
}

// RevokeFor revokes machines on the signer's own tickets, and fails at once with trust.ErrBudgetSpent if those are too few.
// The holds leave before it returns. The receipt's outcome for a machine that went in another way is trust.ErrNoSuchMachine.
func (s *Signer) RevokeFor(machines []trust.Target, why Motive, done func(ledger.Receipt, error)) {
	s.block(proposal.Revoke, revoke.Request{Machines: machines, Motive: why}, done)
}

// Suspend is RevokeFor for a suspension.
func (s *Signer) Suspend(machines []trust.Target, why Motive, done func(ledger.Receipt, error)) {
	s.block(proposal.Suspend, revoke.Request{Machines: machines, Suspend: true, Motive: why}, done)
}

func (s *Signer) block(act proposal.Act, request revoke.Request, done func(ledger.Receipt, error)) {
	s.ifPermitted(act, request.Machines, request.Motive, failing(done), func() { s.revoker.Block(request, done) })
}

// Resume ends suspensions that are this signer's alone, and fails with trust.ErrTooFewApprovals if any is not.
func (s *Signer) Resume(machines []trust.Target, why Motive, done func(ledger.Receipt, error)) {
	s.ifPermitted(proposal.Resume, machines, why, failing(done), func() { s.revoker.Resume(machines, why, done) })
}

// Amend retags, renames or moves machines on the signer's own tickets. If it fails with trust.ErrTooFewApprovals
// or trust.ErrBudgetSpent it has signed nothing, and a Draft with the same wishes will do.
func (s *Signer) Amend(wishes []Wish, why Motive, done func(ledger.Receipt, error)) {
	s.ifAmendable(why, done, func() { s.revoker.Amend(wishes, why, done) })
}

// ifAmendable has a quorum confirm the head first, since a wish that looks fulfilled at an old head may not be.
func (s *Signer) ifAmendable(why Motive, done func(ledger.Receipt, error), proceed func()) {
	if _, err := s.checkMotive(proposal.Amend, nil, why); err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	s.ConfirmHead(amendPatience, func(err error) {
		if err != nil {
			done(ledger.Receipt{}, err)
		} else {
			proceed()
		}
	})
}

// PlanAmend says what Amend would do at the signer's head. With trust.ErrTooFewApprovals or trust.ErrBudgetSpent it returns the plan too.
func (s *Signer) PlanAmend(wishes []Wish) (amend.Plan, error) { return s.revoker.PlanAmendment(wishes) }

const amendPatience = 3 * time.Second

// KeepOut logs a request to revoke or suspend up to trust.MaxItems machines that are out already. From that block on, no earlier
// request lets them in, and a late repeat spares the next holders of leavers' names. An earlier request may be sealed first.
// If that is this signer's own resumption, a new suspension defeats it at once.
func (s *Signer) KeepOut(act proposal.Act, machines []trust.Target, why Motive, done func(ledger.Receipt, error)) {
	log := func(receipt ledger.Receipt, err error) {
		if err != nil {
			done(receipt, err)
		} else {
			s.revoker.LogRequest(machines, why, done)
		}
	}
	_, err := s.checkScope(act, machines, why)
	if resuming := s.revoker.Resuming(machines); err == nil && len(resuming) > 0 {
		s.Suspend(resuming, why, log)
	} else {
		log(ledger.Receipt{}, err)
	}
}

// Sought returns the machines that had left, and that an unsealed request of KeepOut names.
func (s *Signer) Sought() (identities []trust.PublicKey) {
	for _, u := range s.outbox.Unsealed(trust.SequenceControl) {
		if request, is := u.Record.(*trust.Sought); is && !ledger.IsKeepOut(u) {
			for _, m := range request.Machines {
				identities = append(identities, m.Identity)
			}
		}
	}
	return identities
}

// Draft writes a proposal and does nothing with it.
func (s *Signer) Draft(d Draft) (*proposal.Proposal, error) { return s.drafter.WriteNow(d) }

// Preview is Draft for an operator, who may give a cut-off by a time that no stamp follows yet.
func (s *Signer) Preview(d Draft, done func(*proposal.Proposal, error)) { s.drafter.Write(d, done) }

// Propose writes a proposal, approves it and sends it to the other signers. For a retirement it waits
// for the vouches that were under way, and moves the cut-off past them if there were any.
func (s *Signer) Propose(d Draft, done func(*proposal.Proposal, error)) {
	s.propose(d, func(first *proposal.Proposal, err error) {
		again := func() {
			if s.ledger.State().Authority().Epoch > first.Authority().Epoch { // a new draft would be an approval for another epoch
				done(first, nil)
				return
			}
			s.propose(d, done)
		}
		if err != nil || !s.approver.AwaitDrain(first, again) {
			done(first, err)
		}
	})
}

// propose lets a permit give only the first approval, since it is one actor at all signers.
func (s *Signer) propose(d Draft, done func(*proposal.Proposal, error)) {
	act, machines := d.Machines()
	s.ifPermitted(act, machines, d.Motive, failing(done), func() {
		s.drafter.Write(d, func(p *proposal.Proposal, err error) {
			var review Review
			if err == nil && d.Motive.Permit != (trust.PublicKey{}) && len(p.Approvals) > 0 {
				review, err = s.approver.Import(p)
			} else if err == nil {
				review, err = s.approver.Approve(p)
			}
			done(review.Proposal, err)
		})
	})
}

// EarlierCutOff returns the height beyond which no time moves a signer's cut-off, if there is one.
func (s *Signer) EarlierCutOff(signer string) (height uint64, ok bool) {
	id, err := proposal.FindSigner(s.state().Authority(), signer)
	if err != nil {
		return 0, false
	}
	earlier, err := s.shelf.EarlierCutOffs(id)
	return earlier.Binding, err == nil && earlier.Binding != shelf.NoCutOff
}

// ErrKeepInstead refuses a new vouch that would give a machine tags which this signer may not.
var ErrKeepInstead = fmt.Errorf("%w, so approvers must let it back", trust.ErrTagNotGranted)

// Revouch vouches again for machines that are cut off. It passes over those
// that are not, so it is safe to repeat.
func (s *Signer) Revouch(targets []trust.Target, done func(ledger.Receipt, error)) {
	for _, target := range targets {
		s.doubts.LetStay(target)
	}
	items, err := s.drafter.Revouches(targets, s.state().Authority())
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case len(items) == 0:
		done(ledger.Receipt{Head: s.state().Head()}, nil)
	default:
		build := func(items []trust.Revouch) trust.Update {
			return trust.Update{Kind: trust.KindRevouch, Revouches: items}
		}
		outbox.EnqueueAll(s.outbox, items, build, func(receipt ledger.Receipt, err error) {
			for i, outcome := range receipt.Outcomes {
				if outcome.Refusal == trust.ErrTagNotGranted {
					err = errors.Join(err, fmt.Errorf("machine %s: %w", items[i].Machine.Identity, ErrKeepInstead))
				} else if outcome.Refusal != 0 && outcome.Refusal != trust.ErrVouchStillGood {
					err = errors.Join(err, fmt.Errorf("machine %s: %w", items[i].Machine.Identity, outcome.Refusal))
				}
			}
			receipt.Outcomes = nil
			done(receipt, err)
		})
	}
}

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	if id, listed := s.view.Number(); s.view.Dismissed() || listed && s.state().Authority().Active(id) == nil {
		return fmt.Errorf("%w, so no node would take the secret from this one; give it on a machine, a replica or a current signer", trust.ErrNotSigner)
	}
	return s.feed.Disable(secret)
}

// CreatePermit logs a permit whose secret follows from this signer's key.
func (s *Signer) CreatePermit(request admit.PermitRequest, done func(admit.Created, ledger.Receipt, error)) {
	s.book.CreatePermit(request, admitter{s}.TokenSeed, done)
}
