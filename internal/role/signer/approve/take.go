package approve

import (
	"cmp"
	"errors"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// ErrCancelled refuses to approve a proposal that this signer has discarded.
var ErrCancelled = errors.New("this signer has discarded the proposal, which is final: repeat the command that made it, and approve the new one")

// Approve adds this signer's approval, and then does as Import does.
func (a *Approver) Approve(p *proposal.Proposal) (Review, error) {
	h, err := a.take(p, true)
	if err != nil {
		return Review{}, err
	}
	return a.review(h), nil
}

// Import keeps a proposal's approvals and sends them to the other signers. If there are enough, it submits the proposal.
func (a *Approver) Import(p *proposal.Proposal) (Review, error) {
	h, err := a.take(p, false)
	if err != nil {
		return Review{}, err
	}
	return a.review(h), nil
}

// Submit imports a proposal that has enough approvals, and waits until it is in force. Repeating it gives the first receipt.
func (a *Approver) Submit(p *proposal.Proposal, done func(ledger.Receipt, error)) {
	h, err := a.take(p, false)
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case a.settled(h) && a.awaitsVotes(h):
		a.awaitVotes(h, []func(ledger.Receipt, error){done})
		a.carryOut()
	case a.settled(h):
		receipt, err := a.outcome(h)
		a.answer(h, receipt, err, done)
	case h.Missing() > 0:
		done(ledger.Receipt{}, fmt.Errorf("%w: %d more must", trust.ErrTooFewApprovals, h.Missing()))
	default:
		e := a.beginEffort(h)
		e.waiters = retry.Add(e.waiters, done)
	}
}

// take puts an operator's proposal on the shelf, approves it if so asked, and enacts it once it has enough approvals.
func (a *Approver) take(p *proposal.Proposal, approve bool) (*shelf.Held, error) {
	merged, known, err := a.verify(p)
	if err != nil {
		return nil, err
	}
	if a.settled(merged) {
		if merged.Missing() == 0 {
			a.cfg.Doubts.NoteSpared(merged.Change())
		}
		if a.awaitsVotes(merged) {
			return merged, nil
		}
		_, err := a.outcome(merged)
		return merged, err
	}
	problem := cmp.Or(a.problem(merged), a.cfg.Rollout.CheckOldChange(&merged.Proposal))
	if problem != nil && !refusable(merged, problem) {
		return nil, problem
	}
	if approve && merged.Missing() > 0 {
		if id, listed := merged.Authority().Find(a.view.SigningKey); listed && a.cancelled(merged, id) {
			return nil, ErrCancelled
		} else if listed && a.distrusts(merged, id) {
			return nil, trust.ErrSignerSuspended
		}
		if err := merged.Approve(a.cfg.Key); err != nil {
			return nil, err
		}
	}
	if len(merged.Approvals) == 0 && len(a.retractors(merged)) > 0 {
		return merged, nil // its review says why there is nothing to keep
	} else if len(merged.Approvals) == 0 {
		return nil, fmt.Errorf("%w: nobody has yet", trust.ErrTooFewApprovals)
	}
	if known == nil && a.shelf.Full(merged, merged.Approvals[0].Signer) {
		return nil, fmt.Errorf("%w: too many of one signer's proposals are open, so settle or discard some", retry.ErrBusy)
	}
	news := hasNews(merged, known)
	h := a.hold(merged, known)
	if h.EndsWait() {
		a.backed = h.Hash
		a.view.Env.Post(a.cfg.Ordered)
	}
	if problem == nil {
		err = a.enact(h) // the denials leave before anything else
	} else {
		a.standBy(h)
	}
	if news {
		a.save(h)
	}
	if news || h.Change() != nil {
		a.broadcast(h)
	}
	return h, err
}

// hold adds a verified proposal to the shelf, or its approvals to the known copy.
func (a *Approver) hold(merged, known *shelf.Held) *shelf.Held {
	if known != nil {
		known.Approvals, known.Reason = merged.Approvals, merged.Reason
		return known
	}
	first := merged.Approvals[0].Signer
	a.add(merged, first)
	if len(merged.Approvals) == 1 && len(a.retractors(merged)) == 0 {
		a.shelf.NoteProposer(merged, first)
	}
	return merged
}

func (a *Approver) add(h *shelf.Held, charged trust.SignerID) {
	for _, evicted := range a.shelf.Add(h, charged) {
		a.end(evicted, ledger.Receipt{}, retry.ErrBusy)
	}
}

func (a *Approver) save(h *shelf.Held) {
	a.shelf.Save(h)
	if h.Change() != nil {
		a.NameGuests(a.view.Replicas()...)
	}
}
