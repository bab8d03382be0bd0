package revoke

import (
	"errors"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
)

// PlanRetag returns the items by which this signer could change some machines' tags alone.
// It fails with trust.ErrTooFewApprovals if that takes a proposal.
func (rv *Revoker) PlanRetag(wanted []proposal.Tagging) ([]trust.Retag, error) {
	id, err := rv.view.ID()
	if err != nil {
		return nil, err
	}
	head := rv.view.Head()
	retags, err := proposal.Retags(head, wanted)
	if err != nil || len(retags) == 0 {
		return nil, err
	}
	for _, t := range retags {
		if err := head.Settings().CheckGrant(id, t.Tags, head.Entry(t.Slot).Binding.Tags); err != nil {
			return nil, fmt.Errorf("%w: %w", trust.ErrTooFewApprovals, err)
		}
	}
	// A revocation is urgent and a change of tags is not, so half of the budget is kept for revocations.
	if spare := rv.Budget(id) - int(head.Authority().Policy.Budget+1)/2; len(retags) > spare {
		return nil, fmt.Errorf("%w: this signer's budget has room for the tags of %d more machines", trust.ErrTooFewApprovals, max(0, spare))
	}
	return retags, nil
}

// Retag changes machines' tags on this signer's budget. It passes over those that have them already, so it is safe to repeat.
func (rv *Revoker) Retag(wanted []proposal.Tagging, done func(ledger.Receipt, error)) {
	retags, err := rv.PlanRetag(wanted)
	if err != nil || len(retags) == 0 {
		done(ledger.Receipt{Head: rv.view.Head().Head()}, err)
		return
	}
	build := func(items []trust.Retag) trust.Update { return trust.Update{Kind: trust.KindRetag, Retags: items} }
	outbox.EnqueueAll(rv.cfg.Outbox, retags, build, func(receipt ledger.Receipt, err error) {
		for i, outcome := range receipt.Outcomes {
			if outcome.Refusal != 0 {
				err = errors.Join(err, fmt.Errorf("the machine at %s keeps its tags: %w", trust.HostAddress(retags[i].Host), outcome.Refusal))
			}
		}
		receipt.Outcomes = nil
		done(receipt, err)
	})
}

// unsealedRetags counts the budget that this signer's changes of tags have yet to spend.
func (rv *Revoker) unsealedRetags() (count int) {
	for _, u := range rv.cfg.Outbox.Unsealed(trust.SequenceControl) {
		count += len(u.Retags)
	}
	return count
}
