package signer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// ErrProvedStolen refuses a revocation whose denial no node would enforce.
var ErrProvedStolen = errors.New("this signer's key has signed more denials than an honest signer does; revoke on another signer, and remove this one as stolen")

// Revoke revokes machines on the signer's own budget, and fails at once with
// trust.ErrBudgetSpent if that is too small for all of them. Their denials leave before it
// returns, and done gets the receipt, as endOf describes it. Repeating it spends
// nothing more, and gives the first receipt.
func (s *Signer) Revoke(targets []trust.Target, done func(ledger.Receipt, error)) {
	if err := s.revoke(targets, done); err != nil {
		done(ledger.Receipt{}, err)
	}
}

func (s *Signer) revoke(targets []trust.Target, done func(ledger.Receipt, error)) error {
	id, err := s.id()
	if err != nil {
		return err
	}
	if s.Denials().Suspends(id) {
		return trust.ErrSignerSuspended
	} else if s.Denials().Stolen(id) {
		return ErrProvedStolen
	}
	jobs, fresh, err := s.planRevocation(id, targets)
	if err != nil {
		return err
	}
	denied, _ := s.Denials().SingleSigner(id)
	unsigned := slices.DeleteFunc(slices.Clone(fresh), func(t trust.Target) bool { return slices.Contains(denied, t) })
	if left := s.Denials().MaySign(id); len(unsigned) > left {
		return fmt.Errorf("%w: so many of its machines went in other ways that it may sign only %d more denials before a refill", trust.ErrBudgetSpent, left)
	}
	for _, target := range unsigned {
		if err := s.feed.Deny(s.Denials().Issue(id, s.cfg.Signing, target, s.env.Now().UnixMilli())); err != nil {
			return err
		}
	}
	if len(fresh) > 0 {
		j, err := s.sealSingleSigner(fresh)
		if err != nil {
			return err
		}
		jobs = append(jobs, j)
	}
	if len(jobs) == 0 {
		done(s.endedAlone(targets))
		return nil
	}
	left, failure := len(jobs), error(nil)
	for _, j := range jobs {
		j.waiters = addWaiter(j.waiters, func(_ ledger.Receipt, err error) {
			if failure = errors.Join(failure, err); left > 1 {
				left--
				return
			}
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
	pending, seen := s.singleSignerJobs(), map[trust.Target]bool{}
	for _, target := range targets {
		logged := s.asLogged(target)
		switch j := pending[logged]; {
		case seen[logged]:
		case target.StandsIn() && target.Since() > s.feed.Furthest().Height():
			return nil, nil, ErrBehind
		case !s.stillIn(target) && !s.ledger.Directory().EverAdmitted(target.Identity) && s.unlisted(target) != nil:
			return nil, nil, s.unlisted(target)
		case !s.stillIn(target):
		case j == nil:
			fresh = append(fresh, target)
		case !slices.Contains(jobs, j):
			jobs = append(jobs, j)
		}
		seen[logged] = true
	}
	if left := s.budget(id); len(fresh) > left {
		return nil, nil, fmt.Errorf("%w: it may revoke %d more, and this would be %d", trust.ErrBudgetSpent, left, len(fresh))
	}
	return jobs, fresh, nil
}

// stillIn is also true of a machine known only above the head, which is for the log to judge.
func (b *base) stillIn(target trust.Target) bool {
	return target.Since() > b.state().Height() || b.ledger.Directory().Holder(target) != nil
}

// singleSignerJobs returns the unsealed revocations on the signer's budget, by their targets asLogged.
func (s *Signer) singleSignerJobs() map[trust.Target]*job {
	pending := map[trust.Target]*job{}
	for _, j := range s.sequences[trust.SequenceControl].jobs {
		if len(j.update.Approvals) > 0 {
			continue
		}
		for _, target := range j.update.Targets {
			if target = s.asLogged(target); s.stillIn(target) {
				pending[target] = j
			}
		}
	}
	return pending
}

// budget leaves out what unsealed revocations will spend, and what lost blocks have spent.
func (s *Signer) budget(id trust.SignerID) int {
	return max(0, min(s.state().Budget(id), s.feed.Furthest().Budget(id))-len(s.singleSignerJobs()))
}

// revoked gives the result of a revocation whose updates have all ended.
func (s *Signer) revoked(targets []trust.Target, failure error) (ledger.Receipt, error) {
	switch {
	case !slices.ContainsFunc(targets, func(t trust.Target) bool { return s.ledger.Directory().Holder(t) != nil }):
		return s.endedAlone(targets)
	case failure != nil:
		return ledger.Receipt{}, failure
	}
	// An update that this signer no longer remembered was sealed first.
	return ledger.Receipt{}, trust.ErrBudgetSpent
}

// endedAlone is endOf for what this signer revoked on its budget.
func (s *Signer) endedAlone(targets []trust.Target) (ledger.Receipt, error) {
	id, _ := s.state().Authority().Find(s.cfg.Signing.Public())
	return s.endOf(targets, func(u *trust.Update) bool { return u.Signer == id && len(u.Approvals) == 0 })
}

// endOf gives the result of a request to revoke machines that have all gone. The
// receipt is of the last of the request's own updates that revoked any, and names no
// update if none did. A target that went in another way has trust.ErrNoSuchMachine
// as its outcome.
func (s *Signer) endOf(targets []trust.Target, own func(*trust.Update) bool) (receipt ledger.Receipt, err error) {
	heights, revoked := map[uint64]bool{}, map[trust.Target]bool{}
	machines, err := s.ledger.Machines(targets)
	if s.fatal(err) != nil {
		return receipt, err
	}
	targets = slices.Clone(targets)
	for i, target := range targets {
		m := machines[i]
		if m.Credential == nil { // it may have gone with a stand-in
			if m, err = s.ledger.Identified(target.Identity); s.fatal(err) != nil {
				return receipt, err
			}
		}
		switch {
		case m.End == nil && s.unlisted(target) != nil:
			return receipt, s.unlisted(target)
		case m.End == nil:
		case m.End.Kind == trust.KindRevoke:
			targets[i] = m.Target()
			heights[m.End.Height], revoked[m.Target()] = true, false
		}
	}
	for _, height := range slices.Sorted(maps.Keys(heights)) {
		block, err := s.ledger.Decoded(height)
		if s.fatal(err) != nil {
			return receipt, err
		}
		for i := range block.Entries {
			if e := &block.Entries[i]; e.Update.Kind == trust.KindRevoke && own(&e.Update) && markRevoked(e, revoked) {
				receipt.Update, receipt.Head = e.Update.Hash(), block.Head()
			}
		}
	}
	receipt.Outcomes = make([]trust.Outcome, len(targets))
	for i, target := range targets {
		if !revoked[target] {
			receipt.Outcomes[i].Refusal = trust.ErrNoSuchMachine
		}
	}
	return receipt, nil
}

// markRevoked marks those of the wanted targets on which an entry took effect, and reports whether there were any.
func markRevoked(e *trust.Entry, wanted map[trust.Target]bool) (found bool) {
	for _, o := range e.Outcomes {
		if o.Refusal != 0 {
			continue
		}
		if _, listed := wanted[o.Old.Target()]; listed {
			wanted[o.Old.Target()], found = true, true
		}
	}
	return found
}
