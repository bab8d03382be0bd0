package draft

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/view"
)

// ErrCredentialUnknown refuses to vouch for a machine that has a stand-in.
var ErrCredentialUnknown = errors.New("its credential has not turned up since blocks were lost, so nobody can vouch for it: " +
	"switch it on first, or leave it out and use `meshlock sign --again` once it has been on")

// act adds the parts that do one thing to some machines.
func (dr *Drafter) act(p *proposal.Proposal, act proposal.Act, targets []trust.Target, why motive.Motive) (err error) {
	var signed trust.Motive
	signed, p.Reason = why.Salted(dr.View.Env.Entropy())
	targets = view.Retargeted(targets, dr.View.Latest)
	switch act {
	case proposal.Reinstate:
		return dr.reinstate(p, targets, signed)
	case proposal.Suspend:
		targets = slices.DeleteFunc(dr.View.Present(targets), func(t trust.Target) bool { return dr.View.Standing(t).Holder == roster.Approvers })
	case proposal.Resume:
		if targets, err = dr.View.Suspended(targets); err != nil {
			return err
		}
	default:
	}
	machines, err := dr.credentials(targets)
	switch {
	case err != nil:
		return err
	case len(machines) == 0:
		return ErrNothingToDo
	case act == proposal.Suspend:
		return p.Suspend(dr.View.Head(), machines, signed)
	case act == proposal.Resume:
		return p.Resume(dr.View.Head(), machines, signed)
	default:
		return p.Revoke(machines, signed)
	}
}

// amend passes over the machines that are as wished.
func (dr *Drafter) amend(p *proposal.Proposal, wishes []amend.Wish, why motive.Motive) error {
	plan, err := amend.Resolve(dr.View, wishes)
	if err != nil || len(plan.Amends) == 0 {
		return cmp.Or(err, ErrNothingToDo)
	}
	var signed trust.Motive
	signed, p.Reason = why.Salted(dr.View.Env.Entropy())
	return p.Amend(plan.Amends, plan.Machines, signed)
}

// credentials includes those of machines that have gone, so that a revocation
// that is repeated halfway through is the same proposal.
func (dr *Drafter) credentials(targets []trust.Target) (list []trust.Credential, _ error) {
	for _, target := range targets {
		m, err := dr.View.Ledger.Machine(target.Identity)
		if dr.View.Fatal(err) != nil {
			return nil, err
		}
		if m.Credential == nil && target.StandsIn() && dr.View.StillIn(target) {
			m.Credential = proposal.Unnamed(target)
		}
		if m.Credential == nil || m.Target() != target {
			return nil, dr.View.Unknown(target)
		}
		list = append(list, *m.Credential)
	}
	return list, nil
}

// ErrTimeIsUp refuses a reinstatement that the voters would undo at once.
var ErrTimeIsUp = errors.New("a reinstated machine keeps the time that its token gave it")

// reinstate passes over the machines that are in.
func (dr *Drafter) reinstate(p *proposal.Proposal, targets []trust.Target, signed trust.Motive) error {
	if err := dr.MayVouch(); err != nil {
		return err
	}
	id, _ := dr.View.ID()
	slices.SortFunc(targets, func(a, b trust.Target) int { return bytes.Compare(a.Identity[:], b.Identity[:]) })
	var machines []trust.Returning
	for _, target := range slices.CompactFunc(targets, func(a, b trust.Target) bool { return a.Identity == b.Identity }) {
		if dr.View.Ledger.Directory().ByIdentity(target.Identity) != nil && !dr.View.Denials().Blocks(target) {
			continue
		}
		k, err := dr.View.Revoked(target.Identity)
		if err != nil {
			return err
		}
		if until := time.Unix(int64(dr.View.TagsAtEnd(k).Term.Until), 0); until.Unix() > 0 && dr.View.Env.Now().After(until) {
			return fmt.Errorf("%w: that of %q was up at %s", ErrTimeIsUp, k.Name, until.UTC().Format(time.RFC3339))
		}
		machines = append(machines, trust.NewReturning(k, dr.View.TagsAtEnd(k), id, dr.Key.Sign(k.Subject.VouchStatement(dr.View.Head().Network))))
	}
	if len(machines) == 0 {
		return ErrNothingToDo
	}
	return p.Reinstate(machines, signed)
}

// Revouches signs new vouches for those of the targets that an authority cuts off.
func (dr *Drafter) Revouches(targets []trust.Target, authority *trust.Authority) (items []trust.Revouch, _ error) {
	if err := dr.MayVouch(); err != nil {
		return nil, err
	}
	id, _ := dr.View.ID()
	seen := map[trust.Target]bool{}
	for _, target := range targets {
		k := dr.View.Ledger.Directory().Target(target)
		if k == nil {
			return nil, dr.View.Unknown(target)
		} else if k.StandsIn() {
			return nil, fmt.Errorf("%s: %w", dr.View.Ledger.InSlot(k.Slot).Name, ErrCredentialUnknown)
		}
		if !seen[target] && authority.CutsOff(k) {
			items = append(items, trust.Revouch{Machine: target, Voucher: id, Vouch: dr.Key.Sign(k.VouchStatement(dr.View.Head().Network))})
		}
		seen[target] = true
	}
	return items, nil
}
