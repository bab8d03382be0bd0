package approve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/notes"
)

// ErrNothingToDo means that all that a draft asks for is already so.
var ErrNothingToDo = errors.New("there is nothing to change")

// A Draft asks for a proposal: to revoke, to release, or else to change the authority.
type Draft struct {
	Revoke []trust.Target
	Motive notes.Motive
	// Release names a signer whose unsealed revocations are to end.
	Release string
	// Edit's removals make this signer the successor.
	Edit proposal.Edit
	// Recover continues the log from the highest known head, without the blocks that are lost.
	Recover bool
	// KeepTokens has it only end the wait for machines, if no block is known to be lost.
	KeepTokens bool
}

// Draft writes a proposal and does nothing with it, so it serves as a preview.
// The same draft on the same log gives the same proposal.
func (ap *Approver) Draft(d Draft) (*proposal.Proposal, error) {
	p := &proposal.Proposal{Proof: ap.view.Head().Epochs}
	var err error
	switch {
	case d.Recover:
		return ap.draftRecovery(d.KeepTokens)
	case len(d.Revoke) > 0:
		p.Kind = proposal.KindRevoke
		p.Machines, err = ap.credentials(d.Revoke)
	case d.Release != "":
		p.Kind = proposal.KindRelease
		p.Release, err = ap.draftRelease(d.Release, ap.view.Head().Authority())
	default:
		p.Kind = proposal.KindChange
		err = ap.draftChange(p, &d.Edit)
		if err == nil {
			err = ap.checkKept(p)
		}
		if err == nil {
			err = ap.revokeOrRelease(p, d.Edit.Remove)
		}
		if err == nil {
			err = ap.revokeAdopted(p, d.Edit.Remove)
		}
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// revokeOrRelease adds to a change the revocation of the machines whose denials could not be sealed after it.
// A removal may ask for the release of its signer's denials instead.
func (ap *Approver) revokeOrRelease(p *proposal.Proposal, removals []proposal.Removal) error {
	var released []trust.SignerID
	for _, r := range removals {
		if !r.Release {
			continue
		} else if p.Release != nil {
			return errors.New("one proposal can release the revocations of only one signer")
		}
		release, err := ap.draftRelease(r.Signer, &p.Change.Authority)
		if errors.Is(err, ErrNothingToDo) {
			continue
		} else if err != nil {
			return err
		}
		p.Release, released = release, append(released, release.Signer)
	}
	for _, k := range ap.view.Logged(ap.view.Denials().AtStake(p.Change, released)) {
		if !p.Change.Keeps(k.Target()) {
			p.Machines = append(p.Machines, *k)
			continue
		}
		return fmt.Errorf("%q is to be kept, but a denial blocks it and it would be revoked: add --release, or leave it out", k.Name)
	}
	return nil
}

// draftRelease ends a signer's denials up to this epoch, or for good if an authority has the signer as removed.
func (ap *Approver) draftRelease(signer string, authority *trust.Authority) (*trust.Release, error) {
	id, err := proposal.FindSigner(ap.view.Head().Authority(), signer)
	if err != nil {
		return nil, err
	}
	release := &trust.Release{Signer: id, Before: ap.view.DenialEpoch() + 1}
	if authority.Active(id) == nil {
		release.Before = trust.AllEpochs
	}
	if ap.view.Head().Summary.DenialsFrom(id) >= release.Before {
		return nil, ErrNothingToDo
	}
	return release, nil
}

func (ap *Approver) unreleased(signer string) bool {
	id, err := proposal.FindSigner(ap.view.Head().Authority(), signer)
	return err == nil && ap.view.Denials().From(id) != trust.AllEpochs
}

// credentials includes those of machines that have gone, so that a revocation
// that is repeated halfway through is the same proposal.
func (ap *Approver) credentials(targets []trust.Target) ([]trust.Credential, error) {
	var list []trust.Credential
	seen := map[trust.Target]bool{}
	for _, target := range targets {
		m, err := ap.view.Ledger.Machine(target.Identity)
		if ap.view.Fatal(err) != nil {
			return nil, err
		}
		if m.Credential == nil && target.StandsIn() && ap.view.StillIn(target) {
			m.Credential = proposal.Unnamed(target)
		}
		if m.Credential == nil || m.Target() != target {
			return nil, ap.view.Unknown(target)
		}
		if !seen[target] {
			list, seen[target] = append(list, *m.Credential), true
		}
	}
	return list, nil
}

// spent reports whether a secret's hash must not be listed again. The lock
// would stay off, or go off as soon as anyone repeated the secret.
func (ap *Approver) spent(hash trust.Hash) bool {
	if slices.Contains(ap.view.Head().Authority().Disablements, hash) {
		return slices.ContainsFunc(ap.view.Denials().All(), func(d *trust.Denial) bool { return d.Kind == trust.DenyDisable && d.Secret.Hash() == hash })
	}
	return slices.ContainsFunc(ap.view.Head().Epochs, func(k trust.Checkpoint) bool { return slices.Contains(k.Summary.Authority.Disablements, hash) })
}

func (ap *Approver) draftChange(p *proposal.Proposal, edit *proposal.Edit) (err error) {
	current := ap.view.Head().Authority()
	if p.Change, err = edit.Apply(current); err != nil {
		return err
	}
	if err := edit.CheckExpiry(ap.view.Head().Settings()); err != nil {
		return err
	}
	p.Change.Settings = edit.ApplySettings(ap.view.Head().Settings())
	if err := edit.ApplyAccess(ap.view.Head(), p.Change); err != nil {
		return err
	}
	if p.Change.Settings != nil {
		if err := cmp.Or(ap.cfg.RequireRecords(), ap.view.Head().Settings().CheckSuccessor(p.Change.Settings)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(edit.Disablements, ap.spent) {
		return errors.New("one of those secrets has been presented or replaced, so others may know it: make new ones")
	}
	var keep []trust.Target
	for i := range edit.Remove {
		if err := ap.handOver(&p.Change.Authority, &edit.Remove[i]); err != nil {
			return err
		}
		keep = append(keep, edit.Remove[i].Keep...)
	}
	if ap.removesStolen(p.Change) {
		p.Change.Authority.FitPolicy() // it cannot wait for a change of policy to be sealed
	}
	if proposal.ChangesNothing(current, p.Change) {
		if slices.ContainsFunc(keep, ap.IsCutOff) {
			return errors.New("the removal is sealed already, and has cut off a machine that was to be kept: let it back with `meshlock sign --again`")
		}
		if i := slices.IndexFunc(edit.Remove, func(r proposal.Removal) bool { return r.Release }); i >= 0 && ap.unreleased(edit.Remove[i].Signer) {
			return fmt.Errorf("the removal is sealed already, without a release: run `meshlock signer release %s`", edit.Remove[i].Signer)
		}
		return ErrNothingToDo
	}
	if err := current.CheckSuccessor(&p.Change.Authority); err != nil || len(keep) == 0 {
		return err
	}
	keep = slices.DeleteFunc(keep, func(t trust.Target) bool {
		return !ap.view.StillIn(t) && ap.view.Ledger.Directory().EverAdmitted(t.Identity)
	})
	if p.Change.Revouches, err = ap.revouches(keep, &p.Change.Authority); err != nil {
		return err
	}
	if kept := len(p.Change.Revouches); kept > trust.MaxItems {
		return fmt.Errorf("a removal can keep %d machines, not %d: vouch for the others after it", trust.MaxItems, kept)
	}
	for _, r := range p.Change.Revouches {
		p.Machines = append(p.Machines, *ap.view.Ledger.Directory().Target(r.Machine))
	}
	return nil
}

// Propose writes a proposal, approves it and sends it to the other signers.
//
// A signer stops vouching when it sees its own removal proposed. For a
// retirement, Propose waits for the vouches that were under way, and moves the
// cut-off past them if there were any.
func (ap *Approver) Propose(d Draft, done func(*proposal.Proposal, error)) {
	if len(d.Revoke) > 0 {
		done(ap.proposeRevocation(d))
		return
	}
	first, err := ap.propose(d)
	if err != nil {
		done(nil, err)
		return
	}
	retiring := ap.retiredBy(first)
	if len(retiring) == 0 || d.Recover {
		done(first, nil)
		return
	}
	ap.awaitDrain(retiring, func() {
		final, err := ap.propose(d)
		if errors.Is(err, ErrNothingToDo) {
			final, err = first, nil // enough others approved meanwhile
		}
		done(final, err)
	})
}

func (ap *Approver) propose(d Draft) (*proposal.Proposal, error) {
	p, err := ap.Draft(d)
	if err != nil {
		return nil, err
	}
	for _, removal := range d.Edit.Remove {
		ap.renewals.spared = append(ap.renewals.spared, removal.Keep...)
	}
	review, err := ap.Approve(p)
	return review.Proposal, err
}

// proposeRevocation is propose for a draft that revokes. Its note is logged at once, so approvers can read it.
func (ap *Approver) proposeRevocation(d Draft) (p *proposal.Proposal, err error) {
	err = ap.cfg.WithMotive(d.Revoke, d.Motive, func() (err error) {
		p, err = ap.propose(d)
		return err
	})
	return p, err
}

// ProposedRevocations returns the open proposals to revoke machines that this signer has approved, to read.
func (ap *Approver) ProposedRevocations() (open []*proposal.Proposal) {
	id, _ := ap.view.ID()
	for _, h := range ap.proposals {
		if h.Kind == proposal.KindRevoke && !h.discarded && h.ApprovedBy(id) {
			open = append(open, &h.Proposal)
		}
	}
	return open
}
