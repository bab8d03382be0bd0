package revoke

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// Resume ends the suspensions that the head shows for some machines. It fails with trust.ErrTooFewApprovals,
// and signs nothing, unless each is this signer's alone or for idleness, of a machine whose tags it may grant. It passes over machines that are not suspended.
func (r *Revoker) Resume(machines []trust.Target, why motive.Motive, done func(ledger.Receipt, error)) {
	machines = view.Retargeted(machines, r.view.Latest)
	suspended, err := r.resumable(machines)
	answer := func(receipt ledger.Receipt, err error) {
		for _, outcome := range receipt.Outcomes {
			if outcome.Refusal != trust.ErrNothingToDo && outcome.Refusal != trust.ErrNoSuchMachine {
				err = cmp.Or(err, outcome.Refusal.Err())
			}
		}
		receipt.Outcomes = r.view.Absences(machines)
		done(receipt, err)
	}
	if err != nil || len(suspended) == 0 {
		answer(ledger.Receipt{Head: r.view.Head().Head()}, err)
		return
	}
	signed, reason := why.Salted(r.view.Env.Entropy())
	outbox.EnqueueAll(r.cfg.Outbox, suspended, func(some []trust.Target) trust.Update {
		resumption := r.view.Head().NewResumption(some)
		resumption.Motive = signed
		return trust.NewResume(resumption, reason)
	}, answer)
}

// resumable returns those of some machines that are suspended, by slot.
func (r *Revoker) resumable(machines []trust.Target) ([]trust.Target, error) {
	id, err := r.view.ID()
	switch {
	case err != nil:
		return nil, err
	case len(machines) == 0:
		return nil, errors.New("no machine is named")
	case r.view.Denials().Stolen(id):
		return nil, trust.ErrSignerSuspended
	}
	suspended, err := r.view.Suspended(machines)
	for _, machine := range suspended {
		if !r.view.Standing(machine).Holder.Yields(uint16(id)) {
			return nil, fmt.Errorf("%w: this signer did not suspend them all, or not alone", trust.ErrTooFewApprovals)
		}
		head := r.view.Head()
		if err := head.Settings().CheckGrant(id, head.Roster.Entry(machine.Slot).Binding.Tags); err != nil {
			return nil, fmt.Errorf("%w: %w", trust.ErrTooFewApprovals, err)
		}
	}
	slices.SortFunc(suspended, func(a, b trust.Target) int { return cmp.Compare(a.Slot, b.Slot) })
	return slices.Compact(suspended), err
}

// Resuming returns those of some machines whose suspension an unsealed resumption of this signer's would end.
func (r *Revoker) Resuming(machines []trust.Target) (resuming []trust.Target) {
	for _, u := range r.cfg.Outbox.Unsealed(trust.SequenceControl) {
		if u.Resumption == nil {
			continue
		}
		for _, machine := range machines {
			item, found := slices.BinarySearchFunc(u.Resumption.Machines, machine.Slot, func(m trust.Listed, slot uint32) int { return cmp.Compare(m.Slot, slot) })
			if found && u.Resumption.Ref(item).Names(machine) && u.Resumption.Machines[item].Count == r.view.Standing(machine).Times {
				resuming = append(resuming, machine)
			}
		}
	}
	return resuming
}
