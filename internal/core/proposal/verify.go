package proposal

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// Verify checks everything that Describe will say, from the network's name alone.
func (p *Proposal) Verify(v *trust.Verifier, network trust.Hash) error {
	if p.Network() != network {
		return fmt.Errorf("the proposal %w", trust.ErrWrongNetwork)
	}
	if err := trust.CheckShortProof(v, network, p.Proof); err != nil {
		return fmt.Errorf("the proposal's history: %w", err)
	}
	return p.VerifyContent(v)
}

// VerifyContent is Verify for a caller that has set Proof from its own log.
func (p *Proposal) VerifyContent(v *trust.Verifier) error {
	if p.Outdated() {
		return ErrOutdated
	}
	if len(p.Parts) == 0 || p.countMachines() > MaxMachines || p.Recovers() && len(p.Parts) > 1 {
		return trust.ErrMalformed
	}
	for i := range p.Parts {
		if err := p.checkPart(i); err != nil {
			return err
		}
	}
	if p.Reason != nil && !slices.ContainsFunc(p.Parts, func(part Part) bool { return part.Motive().Reason == p.Reason.Digest() }) {
		return errors.New("the proposal's reason is not the one that it signs")
	}
	if err := p.checkApprovals(v); err != nil {
		return err
	}
	return p.checkNames(v)
}

func (p *Proposal) checkPart(i int) error {
	part := &p.Parts[i]
	if reason := part.Motive().Reason; p.Reason != nil && reason != (trust.Hash{}) && reason != p.Reason.Digest() {
		return trust.ErrMalformed
	}
	switch action := part.Action.(type) {
	case *trust.Revocation:
		if action.Suspend && !p.Summary().Extension.Settings.OldAgentsEnded {
			return trust.ErrOldAgents
		}
		return checkList(&action.List, part.Machines)
	case *trust.Resumption:
		return checkList(&action.List, part.Machines)
	case *trust.Amendment:
		return p.checkAmendment(action, part.Machines)
	case *trust.Reinstatement:
		misnamed := func(m trust.Returning) bool {
			_, isHost := trust.HostOf(trust.HostAddress(m.Host))
			return !isHost || p.Authority().Active(m.Voucher) == nil || trust.CheckName(m.Name) != nil || trust.CheckName(m.Depot) != nil ||
				!p.Summary().Extension.Settings.HasTags(m.Tags)
		}
		if len(part.Machines) > 0 || len(action.Machines) == 0 || slices.ContainsFunc(action.Machines, misnamed) {
			return trust.ErrMalformed
		}
		return nil
	default:
		if i != len(p.Parts)-1 {
			return trust.ErrMalformed
		}
		return p.checkChange(p.Change(), part.Machines)
	}
}

func checkList(list *trust.List, machines []trust.Credential) error {
	if len(machines) != len(list.Machines) {
		return trust.ErrMalformed
	}
	for i := range machines {
		if !list.Ref(i).Names(machines[i].Target()) {
			return trust.ErrMalformed
		}
	}
	return nil
}

func (p *Proposal) checkChange(change *trust.Change, kept []trust.Credential) error {
	if from := (trust.Trail{Checkpoint: p.Proof[len(p.Proof)-1]}); change.Recovery != nil {
		if change.Recovery.From != from.Height() || len(kept) > 0 {
			return trust.ErrMalformed
		}
		return from.CheckRecovery(change)
	}
	current, next := p.Authority(), &change.Authority
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	gone := func(id trust.SignerID) bool { return next.Active(id) == nil }
	unknown := func(id trust.SignerID) bool { return int(id) >= len(current.Signers) }
	named := func(r trust.Revouch, k trust.Credential) bool { return r.Machine == k.Target() && !gone(r.Voucher) }
	if slices.ContainsFunc(change.Refill, gone) || slices.ContainsFunc(change.Burn, unknown) || !slices.EqualFunc(change.Revouches, kept, named) {
		return trust.ErrMalformed
	}
	if err := next.CheckNewKeys(current); err != nil {
		return err
	}
	return p.checkSettings()
}

// checkNames makes sure that a signer gave each machine the name that is shown. That signer may be a stolen one,
// so a signer with a log holds the names to that, and one without takes them from Names.
func (p *Proposal) checkNames(v *trust.Verifier) error {
	signers, network := p.Authority().Signers, p.Network()
	for act := Keep; act <= Amend; act++ {
		for i, k := range p.Machines(act) {
			if k.StandsIn() && act != Keep && act != Reinstate || k == *Unnamed(k.Target()) {
				continue // Describe shows only what is signed of it
			}
			if int(k.Voucher) >= len(signers) || !v.Verify(signers[k.Voucher].SigningKey, k.VouchStatement(network), k.Vouch) {
				return fmt.Errorf("the name of machine %s: %w", k.Identity, trust.ErrBadSignature)
			}
			if change := p.Change(); act == Keep && !change.Revouches[i].Verifies(v, network, &change.Authority, &k) {
				return fmt.Errorf("the new vouch for machine %s: %w", k.Identity, trust.ErrBadSignature)
			}
		}
	}
	return nil
}

func (p *Proposal) checkApprovals(v *trust.Verifier) error {
	statements := p.Statements()
	for i, approval := range p.Approvals {
		signer := p.Authority().Active(approval.Signer)
		if signer == nil || i > 0 && approval.Signer <= p.Approvals[i-1].Signer || len(approval.Signatures) != len(statements) {
			return errors.New("the proposal holds an approval that is repeated or not a current signer's")
		}
		for j, statement := range statements {
			if !v.Verify(signer.SigningKey, statement, approval.Signatures[j]) {
				return fmt.Errorf("the approval of %s: %w", signer.Name, trust.ErrBadSignature)
			}
		}
	}
	return nil
}

// MergeUnverified is Merge for a copy with the same digest that has not been verified. It checks only what it takes.
func (p *Proposal) MergeUnverified(v *trust.Verifier, other *Proposal) error {
	news := *p
	news.Approvals = slices.DeleteFunc(slices.Clone(other.Approvals), func(a Approval) bool {
		return slices.ContainsFunc(p.Approvals, func(known Approval) bool { return known.Signer == a.Signer })
	})
	if len(news.Approvals) > 0 {
		if err := news.checkApprovals(v); err != nil {
			return err
		}
	}
	for _, approval := range news.Approvals {
		p.add(approval)
	}
	if p.Reason == nil && other.Reason != nil && p.Parts[0].Motive().Reason == other.Reason.Digest() {
		p.Reason = other.Reason
	}
	return nil
}
