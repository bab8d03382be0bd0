package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// NoticeDelay is how long a revocation or a removal may stay unsealed before it
// is also spread as a notice.
const NoticeDelay = 2 * time.Second

// ErrPardoned means that enough signers lifted a revocation before it was sealed.
var ErrPardoned = errors.New("the revocation was pardoned before it was sealed")

// Revoke revokes machines on the signer's own budget, and fails at once with
// trust.ErrBudgetSpent if that is too small for all of them. If the revocation
// is spread as a notice, noticed is called, unless it is nil. Repeating it
// spends nothing more, and gives the first receipt.
func (s *Signer) Revoke(targets []trust.Target, noticed func(), done func(ledger.Receipt, error)) {
	if err := s.revoke(targets, noticed, done); err != nil {
		done(ledger.Receipt{}, err)
	}
}

func (s *Signer) revoke(targets []trust.Target, noticed func(), done func(ledger.Receipt, error)) error {
	id, err := s.id()
	if err != nil {
		return err
	}
	if s.Notices().Suspends(s.state(), id) {
		return trust.ErrSignerSuspended
	}
	jobs, fresh, err := s.planRevocation(id, targets)
	if err != nil {
		return err
	}
	if len(fresh) > 0 {
		j, err := s.enqueue(trust.Update{Kind: trust.KindRevoke, Targets: fresh}, nil)
		if err != nil {
			return err
		}
		jobs = append(jobs, j)
	}
	if len(jobs) == 0 {
		done(s.endOf(targets))
		return nil
	}
	delay := NoticeDelay
	if slices.ContainsFunc(fresh, func(t trust.Target) bool { return s.wasPardoned(id, t) }) {
		delay = 0 // only a new notice tells the replicas that this is not the pardoned revocation
	}
	timer := s.env.After(delay, func() {
		if s.announceRevocations(id, targets) && noticed != nil {
			noticed()
		}
	})
	left, failure := len(jobs), error(nil)
	for _, j := range jobs {
		j.waiters = addWaiter(j.waiters, func(_ ledger.Receipt, err error) {
			if failure = errors.Join(failure, err); left > 1 {
				left--
				return
			}
			timer.Stop()
			done(s.revoked(targets, failure))
		})
	}
	return nil
}

// planRevocation sorts the targets that are still in into the jobs that already
// revoke some, and the rest, which it checks against the budget.
func (s *Signer) planRevocation(id trust.SignerID, targets []trust.Target) (jobs []*job, fresh []trust.Target, err error) {
	if len(targets) == 0 {
		return nil, nil, errors.New("no machine is named")
	}
	pending, seen := s.loneJobs(), map[trust.Target]bool{}
	for _, target := range targets {
		switch j := pending[target]; {
		case seen[target]:
		case !s.stillIn(target) && !s.ledger.Directory().EverAdmitted(target.Identity):
			return nil, nil, fmt.Errorf("machine %s: %w", target.Identity, trust.ErrNoSuchMachine)
		case !s.stillIn(target):
		case j == nil:
			fresh = append(fresh, target)
		case !slices.Contains(jobs, j):
			jobs = append(jobs, j)
		}
		seen[target] = true
	}
	if left := s.budget(id); len(fresh) > left {
		return nil, nil, fmt.Errorf("%w: it may revoke %d more, and this would be %d", trust.ErrBudgetSpent, left, len(fresh))
	}
	return jobs, fresh, nil
}

// stillIn is also true of a machine admitted above the head, which is for the log to judge.
func (s *Signer) stillIn(target trust.Target) bool {
	return target.Admitted > s.state().Height() || s.ledger.Directory().Target(target) != nil
}

// loneJobs returns the unsealed revocations on the signer's budget, by target.
func (s *Signer) loneJobs() map[trust.Target]*job {
	pending := map[trust.Target]*job{}
	for _, j := range s.sequences[trust.SequenceControl].jobs {
		for _, target := range j.update.Targets {
			if len(j.update.Approvals) == 0 && s.stillIn(target) {
				pending[target] = j
			}
		}
	}
	return pending
}

// budget leaves out what unsealed revocations will spend.
func (s *Signer) budget(id trust.SignerID) int { return max(0, s.state().Budget(id)-len(s.loneJobs())) }

// revoked gives the result of a revocation whose updates have all ended.
func (s *Signer) revoked(targets []trust.Target, failure error) (ledger.Receipt, error) {
	switch {
	case !slices.ContainsFunc(targets, func(t trust.Target) bool { return s.ledger.Directory().Target(t) != nil }):
		return s.endOf(targets)
	case failure != nil:
		return ledger.Receipt{}, failure
	}
	// An update that this signer no longer remembered was sealed first.
	return ledger.Receipt{}, trust.ErrBudgetSpent
}

// endOf returns the receipt of the update that took the last of some machines
// out of the roster. It has no outcomes.
func (s *Signer) endOf(targets []trust.Target) (ledger.Receipt, error) {
	var last ledger.Machine
	for _, target := range targets {
		m, err := s.ledger.Machine(target.Identity)
		if s.fatal(err) != nil {
			return ledger.Receipt{}, err
		}
		if m.End == nil {
			return ledger.Receipt{}, fmt.Errorf("machine %s in slot %d: %w", target.Identity, target.Slot, trust.ErrNoSuchMachine)
		}
		if last.End == nil || m.End.Height > last.End.Height {
			last = m
		}
	}
	receipt, err := s.ledger.Cause(last.End.Height, last.End.Kind, last.Identity)
	receipt.Outcomes = nil
	return receipt, s.fatal(err)
}
