package signer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

// ErrReleased refuses a revocation whose denial no node would enforce.
var ErrReleased = fmt.Errorf("%w: approvers have released this signer's revocations; revoke on another signer, or run `meshlock signer refill`", trust.ErrBudgetSpent)

// ErrOverruled ends a command whose denial a release has ended. It is no ErrBudgetSpent, on which the command would ask for approvals.
var ErrOverruled = errors.New("approvers have released this signer's revocations, and with them this one")

// ErrSignAgain ends the wait for a denial that was signed on an old head, and is void at the present one. A command that still runs repeats its request.
var ErrSignAgain = fmt.Errorf("%w: its revocation was signed on a budget that had been spent", ErrBehind)

// A revocation has the callers that wait for some denied machines to go. It is not stored, and signs nothing.
type revocation struct {
	targets []trust.Target
	waiters []func(ledger.Receipt, error)
	// released says that the signer has learnt of a release of its denials since the last request.
	released bool
}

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
	if err := s.deny(targets); err != nil {
		return err
	}
	at := slices.IndexFunc(s.revocations, func(r *revocation) bool { return slices.Equal(r.targets, targets) })
	if at < 0 {
		if at = len(s.revocations); at >= outbox.MaxJobs {
			return ErrBusy
		}
		s.revocations = append(s.revocations, &revocation{targets: slices.Clone(targets)})
	}
	r := s.revocations[at]
	r.released, r.waiters = false, retry.Add(r.waiters, done)
	s.sealOwn()
	s.settleRevocations()
	return nil
}

// deny sends out a denial of each of the machines that is still in and that this signer has yet to deny, or of none.
func (s *Signer) deny(targets []trust.Target) error {
	id, err := s.view.ID()
	if err != nil {
		return err
	}
	if s.Denials().Suspends(id) {
		return trust.ErrSignerSuspended
	}
	fresh, err := s.planRevocation(id, targets)
	if err != nil {
		return err
	}
	for _, target := range fresh {
		if err := s.feed.Deny(s.Denials().Issue(id, s.cfg.Signing, target, s.denialEpoch(), s.env.Now().UnixMilli())); err != nil {
			return fmt.Errorf("%w: %w", trust.ErrBudgetSpent, err)
		}
	}
	s.watchDenied(fresh...)
	return nil
}

// denialEpoch is the newest that the signer knows to have begun, perhaps in lost blocks.
func (s *Signer) denialEpoch() uint32 { return s.feed.Furthest().Authority().Epoch }

// settleRevocations answers each command whose machines have all gone, or can no longer go on this signer's budget.
func (s *Signer) settleRevocations() {
	s.reviewLapses()
	for _, r := range slices.Clone(s.revocations) {
		if settled, receipt, err := s.resultOf(r); settled {
			s.revocations = slices.DeleteFunc(s.revocations, func(other *revocation) bool { return other == r })
			waiters := r.waiters
			r.waiters = nil
			retry.Tell(waiters, receipt, err)
		}
	}
}

func (s *Signer) noteRelease(release *trust.Release) {
	for _, r := range s.revocations {
		r.released = r.released || s.view.IsOwn(release.Signer)
	}
}

func (s *Signer) noteReleasesIn(applied []trust.Applied) {
	for i := range applied {
		for j := range applied[i].Entries {
			if release := applied[i].Entries[j].Update.Release; release != nil {
				s.noteRelease(release)
			}
		}
	}
}

func (s *Signer) resultOf(r *revocation) (settled bool, receipt ledger.Receipt, err error) {
	left := slices.DeleteFunc(slices.Clone(r.targets), func(t trust.Target) bool { return !s.view.StillIn(s.view.AsLogged(t)) })
	if len(left) == 0 {
		if len(r.waiters) > 0 {
			receipt, err = s.endedAlone(r.targets)
		}
		return true, receipt, err
	}
	id, err := s.view.ID()
	if err != nil {
		return true, receipt, err
	}
	denied := view.Retargeted(s.ownDenied(id), s.view.AsLogged)
	switch ended := slices.ContainsFunc(left, func(t trust.Target) bool { return !slices.Contains(denied, s.view.AsLogged(t)) }); {
	case slices.ContainsFunc(left, s.view.IsRelay):
		err = trust.ErrRelay
	case ended && r.released:
		err = ErrOverruled
	case ended && s.budget(id) > 0:
		err = ErrSignAgain
	case ended:
		err = trust.ErrBudgetSpent
	case s.state().Budget(id) == 0:
		err = trust.ErrBudgetSpent
	}
	return err != nil, receipt, err
}

// planRevocation returns those of the targets that need a denial, which it checks against the budget.
func (s *Signer) planRevocation(id trust.SignerID, targets []trust.Target) (fresh []trust.Target, err error) {
	if len(targets) == 0 {
		return nil, errors.New("no machine is named")
	}
	seen := map[trust.Target]bool{}
	for _, target := range s.ownDenied(id) {
		seen[s.view.AsLogged(target)] = true
	}
	for _, target := range targets {
		logged := s.view.AsLogged(target)
		switch {
		case s.view.IsRelay(target):
			return nil, trust.ErrRelay
		case seen[logged]:
		case target.StandsIn() && target.Since() > s.feed.Furthest().Height():
			return nil, ErrBehind
		case !s.view.StillIn(target) && !s.ledger.Directory().EverAdmitted(target.Identity) && s.view.Unlisted(target) != nil:
			return nil, s.view.Unlisted(target)
		case s.view.StillIn(target):
			fresh = append(fresh, target)
		}
		seen[logged] = true
	}
	switch left := s.budget(id); {
	case len(fresh) <= left:
		return fresh, nil
	case s.state().Budget(id) > 0 && s.Denials().From(id) > s.denialEpoch():
		return nil, ErrReleased
	default:
		return nil, fmt.Errorf("%w: it may revoke %d more, and this would be %d", trust.ErrBudgetSpent, left, len(fresh))
	}
}

// ownDenied returns the machines that a signer's denials name and that are still in, in the order of arrival.
func (s *Signer) ownDenied(id trust.SignerID) []trust.Target {
	return slices.DeleteFunc(s.Denials().DeniedBy(id), func(t trust.Target) bool { return !s.view.StillIn(s.view.AsLogged(t)) })
}

// singleSignerJobs returns the unsealed revocations on the signer's budget, by their targets asLogged.
func (s *Signer) singleSignerJobs() map[trust.Target]bool {
	pending := map[trust.Target]bool{}
	for _, u := range s.outbox.Unsealed(trust.SequenceControl) {
		if len(u.Approvals) > 0 {
			continue
		}
		for _, target := range u.Targets {
			if target = s.view.AsLogged(target); s.view.StillIn(target) {
				pending[target] = true
			}
		}
	}
	return pending
}

// budget leaves out what unsealed denials will spend, and what lost blocks have spent.
func (s *Signer) budget(id trust.SignerID) int {
	if s.Denials().From(id) > s.denialEpoch() {
		return 0
	}
	return max(0, min(s.state().Budget(id), s.feed.Furthest().Budget(id))-len(s.ownDenied(id)))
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
	if s.view.Fatal(err) != nil {
		return receipt, err
	}
	targets = slices.Clone(targets)
	for i, target := range targets {
		m := machines[i]
		if m.Credential == nil { // it may have gone with a stand-in
			if m, err = s.ledger.Identified(target.Identity); s.view.Fatal(err) != nil {
				return receipt, err
			}
		}
		switch {
		case m.End == nil && s.view.Unlisted(target) != nil:
			return receipt, s.view.Unlisted(target)
		case m.End == nil:
		case m.End.Kind == trust.KindRevoke:
			targets[i] = m.Target()
			heights[m.End.Height], revoked[m.Target()] = true, false
		}
	}
	for _, height := range slices.Sorted(maps.Keys(heights)) {
		block, err := s.ledger.Decoded(height)
		if s.view.Fatal(err) != nil {
			return receipt, err
		}
		for i := range block.Entries {
			if e := &block.Entries[i]; e.Update.Revokes() && own(&e.Update) && markRevoked(e, revoked) {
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
