// Package revoke is the part of a signer that revokes machines alone, on the signer's budget.
//
// A revocation has two steps. First the signer signs a denial of each machine and hands it to the feed, which floods it to
// the fleet. That waits for no leader, quorum or disk, and every machine enforces a denial as it arrives. Then the
// denial is sealed in the log, as a rule by the leader, and the command ends when the signer's ledger shows the machine gone.
//
// The budget bounds what a stolen signer can do. A revocation that does not fit it takes a proposal, and package approve.
// A change of machines' tags spends the same budget, so it is here too.
//
//	revoke.go   the denials, the budget and the commands that wait
//	seal.go     numbering a revocation where the leader cannot seal its denial
//	motives.go  the notes that say why, and permits.go the limits of an integration's permit
//	tags.go     changes of tags
//
// A [Revoker] stores nothing: it works from the denials that the feed holds. Like the signer, it is a reactor,
// so every method must be called from the Env's callbacks.
package revoke

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

// Config is what a Revoker needs of its signer.
type Config struct {
	// Deny signs the denial of one machine.
	Deny   func(held *denial.Set, id trust.SignerID, machine trust.Target, epoch uint32, now time.Time) *trust.Denial
	Outbox *outbox.Outbox
	Notes  *notes.Book
	// RequireRecords fails until the log can hold notes.
	RequireRecords func() error
	// Proposed returns the open proposals to revoke machines that this signer has approved.
	Proposed func() []*proposal.Proposal
	// Denied is posted after the signer's own denials have left.
	Denied func([]trust.Target)

	// Permit looks up one of the signer's permits. IssuingTime and Stamps find the start of the day for its daily limit.
	Permit      func(key trust.PublicKey) (admit.PermitInfo, error)
	IssuingTime func(lifetime time.Duration) (time.Time, error)
	Stamps      *stampbook.Book
}

// A Revoker spends one signer's budget.
type Revoker struct {
	env  node.Env
	view *view.View
	cfg  Config

	// revocations are the commands that wait for this signer's own denials to be sealed.
	revocations []*revocation
	// sealingOwn says that a call of SealOwn is posted.
	sealingOwn bool
}

// New returns a Revoker for which no command waits yet.
func New(v *view.View, cfg Config) *Revoker { return &Revoker{env: v.Env, view: v, cfg: cfg} }

// ErrReleased refuses a revocation whose denial no node would enforce.
var ErrReleased = fmt.Errorf("%w: approvers have released this signer's revocations; revoke on another signer, or run `meshlock signer refill`", trust.ErrBudgetSpent)

// A revocation is a command that waits for its machines to go.
type revocation struct {
	targets []trust.Target
	waiters []func(ledger.Receipt, error)
}

// Revoke revokes machines on the signer's own budget, and fails at once with
// trust.ErrBudgetSpent if that is too small for all of them. Their denials leave before it
// returns, and done gets the receipt, as view.View.EndOf describes it. Repeating it spends
// nothing more, and gives the first receipt.
func (rv *Revoker) Revoke(targets []trust.Target, done func(ledger.Receipt, error)) {
	if err := rv.revoke(targets, done); err != nil {
		done(ledger.Receipt{}, err)
	}
}

func (rv *Revoker) revoke(targets []trust.Target, done func(ledger.Receipt, error)) error {
	if err := rv.deny(targets); err != nil {
		return err
	}
	at := slices.IndexFunc(rv.revocations, func(r *revocation) bool { return slices.Equal(r.targets, targets) })
	if at < 0 {
		if len(rv.revocations) >= outbox.MaxJobs {
			return retry.ErrBusy
		}
		at, rv.revocations = len(rv.revocations), append(rv.revocations, &revocation{targets: slices.Clone(targets)})
	}
	rv.revocations[at].waiters = retry.Add(rv.revocations[at].waiters, done)
	rv.SealOwn()
	rv.Settle()
	return nil
}

// deny sends out a denial of each of the machines that is still in and that this signer has yet to deny, or of none.
func (rv *Revoker) deny(targets []trust.Target) error {
	id, err := rv.view.ID()
	if err != nil {
		return err
	}
	if rv.view.Denials().Suspends(id) {
		return trust.ErrSignerSuspended
	}
	fresh, err := rv.planRevocation(id, targets)
	if err != nil {
		return err
	}
	for _, target := range fresh {
		if err := rv.view.Feed.Deny(rv.cfg.Deny(rv.view.Denials(), id, target, rv.view.DenialEpoch(), rv.env.Now())); err != nil {
			return fmt.Errorf("%w: %w", trust.ErrBudgetSpent, err)
		}
	}
	if len(fresh) > 0 {
		rv.env.Post(func() { rv.cfg.Denied(fresh) })
	}
	return nil
}

// Settle answers each command whose machines have all gone, or can no longer go on this signer's budget.
func (rv *Revoker) Settle() {
	for _, r := range slices.Clone(rv.revocations) {
		if settled, receipt, err := rv.resultOf(r.targets); settled {
			rv.revocations = slices.DeleteFunc(rv.revocations, func(other *revocation) bool { return other == r })
			waiters := r.waiters
			r.waiters = nil
			retry.Tell(waiters, receipt, err)
		}
	}
}

func (rv *Revoker) resultOf(targets []trust.Target) (settled bool, receipt ledger.Receipt, err error) {
	left := slices.DeleteFunc(slices.Clone(targets), func(t trust.Target) bool { return !rv.view.StillIn(rv.view.AsLogged(t)) })
	if len(left) == 0 {
		receipt, err = rv.endedAlone(targets)
		return true, receipt, err
	}
	id, err := rv.view.ID()
	if err != nil {
		return true, receipt, err
	}
	denied := rv.view.AllAsLogged(rv.ownDenied(id))
	if slices.ContainsFunc(left, func(t trust.Target) bool { return !slices.Contains(denied, rv.view.AsLogged(t)) }) {
		// The log has ended a denial. If that was signed on an old disk, the budget may have been refilled since.
		err = rv.deny(left)
	} else if rv.view.Head().Budget(id) == 0 {
		err = trust.ErrBudgetSpent
	}
	return err != nil, receipt, err
}

// planRevocation returns those of the targets that need a denial, which it checks against the budget.
func (rv *Revoker) planRevocation(id trust.SignerID, targets []trust.Target) (fresh []trust.Target, err error) {
	if len(targets) == 0 {
		return nil, errors.New("no machine is named")
	}
	seen := map[trust.Target]bool{}
	for _, target := range rv.ownDenied(id) {
		seen[rv.view.AsLogged(target)] = true
	}
	for _, target := range targets {
		logged := rv.view.AsLogged(target)
		switch {
		case seen[logged]:
		case target.StandsIn() && target.Since() > rv.view.Feed.Furthest().Height():
			return nil, retry.ErrBehind
		case !rv.view.StillIn(target) && !rv.view.Ledger.Directory().EverAdmitted(target.Identity) && rv.view.Unlisted(target) != nil:
			return nil, rv.view.Unlisted(target)
		case rv.view.Head().Settings().IsRelay(target):
			return nil, trust.ErrRelay
		case rv.view.StillIn(target):
			fresh = append(fresh, target)
		}
		seen[logged] = true
	}
	switch left := rv.Budget(id); {
	case len(fresh) <= left:
		return fresh, nil
	case rv.view.Head().Budget(id) > 0 && rv.view.Denials().From(id) > rv.view.DenialEpoch():
		return nil, ErrReleased
	default:
		return nil, fmt.Errorf("%w: it may revoke %d more, and this would be %d", trust.ErrBudgetSpent, left, len(fresh))
	}
}

// ownDenied returns the machines that a signer's denials name and that are still in, in the order of arrival.
func (rv *Revoker) ownDenied(id trust.SignerID) []trust.Target {
	return slices.DeleteFunc(rv.view.Denials().DeniedBy(id), func(t trust.Target) bool { return !rv.view.StillIn(rv.view.AsLogged(t)) })
}

// Budget leaves out what unsealed denials will spend, and what lost blocks have spent.
func (rv *Revoker) Budget(id trust.SignerID) int {
	if rv.view.Denials().From(id) > rv.view.DenialEpoch() {
		return 0
	}
	return max(0, min(rv.view.Head().Budget(id), rv.view.Feed.Furthest().Budget(id))-len(rv.ownDenied(id))-rv.unsealedRetags())
}

// endedAlone is view.View.EndOf for what this signer revoked on its budget.
func (rv *Revoker) endedAlone(targets []trust.Target) (ledger.Receipt, error) {
	id, _ := rv.view.Head().Authority().Find(rv.view.SigningKey)
	return rv.view.EndOf(targets, func(u *trust.Update) bool { return u.Signer == id && len(u.Approvals) == 0 })
}

// submitted returns the machines of the revocations on the signer's budget that are in its outbox, as the log calls them.
func (rv *Revoker) submitted() map[trust.Target]bool {
	pending := map[trust.Target]bool{}
	for _, u := range rv.cfg.Outbox.Unsealed(trust.SequenceControl) {
		if len(u.Approvals) > 0 {
			continue
		}
		for _, target := range rv.view.Present(rv.view.AllAsLogged(u.Targets)) {
			pending[target] = true
		}
	}
	return pending
}
