package revoke

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
)

// Amend retags, renames or moves machines on the signer's own tickets. It passes over those that are as wished. It signs nothing
// if it fails with trust.ErrTooFewApprovals, for a tag that the signer may not grant, or with trust.ErrBudgetSpent.
func (r *Revoker) Amend(wishes []amend.Wish, why motive.Motive, done func(ledger.Receipt, error)) {
	plan, err := r.PlanAmendment(wishes)
	if err != nil || len(plan.Amends) == 0 {
		done(ledger.Receipt{Head: r.view.Head().Head()}, err)
		return
	}
	signed, reason := why.Salted(r.view.Env.Entropy())
	outbox.EnqueueAll(r.cfg.Outbox, plan.Amends, func(some []trust.Amend) trust.Update {
		return trust.NewAmendUpdate(&trust.Amendment{Machines: some, Motive: signed}, reason)
	}, func(receipt ledger.Receipt, err error) {
		for i, outcome := range receipt.Outcomes {
			if outcome.Refusal != 0 {
				err = errors.Join(err, fmt.Errorf("machine %q: %w", plan.Machines[i].Name, outcome.Refusal))
			}
		}
		receipt.Outcomes = nil
		done(receipt, err)
	})
}

// PlanAmendment takes the newest tickets, since a hold needs one that every machine knows. It leaves a quarter of the budget for revocations.
func (r *Revoker) PlanAmendment(wishes []amend.Wish) (amend.Plan, error) {
	id, err := r.view.ID()
	if err != nil {
		return amend.Plan{}, err
	}
	plan, err := amend.Resolve(r.view, wishes)
	unsealed := r.unsealedAmends()
	for _, wish := range wishes {
		if slices.ContainsFunc(unsealed, func(m trust.Amend) bool { return m.Machine.Names(wish.Machine) }) {
			return amend.Plan{}, fmt.Errorf("%w: an earlier change of one of those machines is yet to be sealed", retry.ErrBusy)
		}
	}
	switch {
	case err != nil || len(plan.Amends) == 0:
		return plan, err
	case r.view.Denials().Stolen(id):
		return plan, trust.ErrSignerSuspended
	}
	if err := plan.CheckAlone(r.view, id); err != nil {
		return plan, err
	}
	if spare := int(r.view.Head().Authority().Policy.Budget+3) / 4; len(plan.Amends)+spare > r.Budget() {
		return plan, fmt.Errorf("%w: it has %d tickets, and keeps %d for revocations", trust.ErrBudgetSpent, r.Budget(), spare)
	}
	free := r.freeTickets(id)
	for i := range plan.Amends {
		plan.Amends[i].Ticket, plan.Amends[i].Machine.Seen = free[len(free)-1-i], r.view.Head().Height()+1
	}
	return plan, nil
}

// unsealedAmends returns those that the signer has signed, whose tickets no hold may use.
func (r *Revoker) unsealedAmends() (amends []trust.Amend) {
	for _, u := range r.cfg.Outbox.Unsealed(trust.SequenceControl) {
		if u.Amendment != nil {
			amends = append(amends, u.Amendment.Machines...)
		}
	}
	return amends
}

var errBarred = fmt.Errorf("%w: a later request to amend machines was sealed first", retry.ErrBehind)

// dropBarred gives up the amendments that no leader will seal. A command that still waits asks again.
func (r *Revoker) dropBarred() {
	r.cfg.Outbox.Drop(trust.SequenceControl, func(u *trust.Update) bool {
		barred, err := r.view.Ledger.Barred(u)
		return r.view.Fatal(err) == nil && barred
	}, errBarred)
}
