package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// ErrNothingToDo means that all that a draft asks for is already so.
var ErrNothingToDo = errors.New("there is nothing to change")

// A Draft asks for a proposal: to revoke, to release, or else to change the authority.
type Draft struct {
	Revoke []trust.Target
	Motive Motive
	// Release names a signer whose unsealed revocations are to end.
	Release string
	// Edit's removals make this signer the successor.
	Edit proposal.Edit
	// Recover continues the log from the highest known head, without the blocks that are lost.
	Recover bool
	// KeepTokens has it only end the wait for machines, if no block is known to be lost.
	KeepTokens bool
}

// Draft writes a proposal and does nothing with it.
// The same draft on the same log gives the same proposal.
func (s *Signer) Draft(d Draft) (*proposal.Proposal, error) {
	p := &proposal.Proposal{Proof: s.state().Epochs}
	var err error
	switch {
	case d.Recover:
		return s.draftRecovery(d.KeepTokens)
	case len(d.Revoke) > 0:
		p.Kind = proposal.KindRevoke
		p.Machines, err = s.credentials(d.Revoke)
	case d.Release != "":
		p.Kind = proposal.KindRelease
		if p.Release, err = s.draftRelease(d.Release, s.state().Authority()); errors.Is(err, ErrNothingToDo) {
			err = cmp.Or(s.whyUnreleased(p.Release), err)
		}
	default:
		p.Kind = proposal.KindChange
		err = s.draftChange(p, &d.Edit)
		if err == nil {
			err = s.revokeOrRelease(p, d.Edit.Remove)
		}
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// revokeOrRelease adds to a change the revocation of the machines whose denials could not be sealed after it.
// A removal may ask for the release of its signer's denials instead.
func (s *Signer) revokeOrRelease(p *proposal.Proposal, removals []proposal.Removal) error {
	var released []trust.SignerID
	for _, r := range removals {
		if !r.Release {
			continue
		} else if p.Release != nil {
			return errors.New("one proposal can release the revocations of only one signer")
		}
		release, err := s.draftRelease(r.Signer, &p.Change.Authority)
		if errors.Is(err, ErrNothingToDo) {
			continue
		} else if err != nil {
			return err
		}
		p.Release, released = release, append(released, release.Signer)
	}
	for _, k := range s.view.Logged(s.Denials().AtStake(p.Change, released)) {
		if !p.Change.Keeps(k.Target()) {
			p.Machines = append(p.Machines, *k)
			continue
		}
		return fmt.Errorf("%q is to be kept, but a denial blocks it and it would be revoked: add --release, or leave it out", k.Name)
	}
	return nil
}

// draftRelease ends a signer's denials up to this epoch, or for good if an authority has the signer as removed.
func (s *Signer) draftRelease(signer string, authority *trust.Authority) (*trust.Release, error) {
	id, err := proposal.FindSigner(s.state().Authority(), signer)
	if err != nil {
		return nil, err
	}
	release := &trust.Release{Signer: id, Before: s.denialEpoch() + 1}
	if authority.Active(id) == nil {
		release.Before = trust.AllEpochs
	}
	if s.state().Summary.DenialsFrom(id) >= release.Before {
		return release, ErrNothingToDo
	}
	return release, nil
}

func (s *Signer) unreleased(signer string) bool {
	id, err := proposal.FindSigner(s.state().Authority(), signer)
	return err == nil && s.Denials().From(id) != trust.AllEpochs
}

// credentials includes those of machines that have gone, so that a revocation
// that is repeated halfway through is the same proposal.
func (s *Signer) credentials(targets []trust.Target) ([]trust.Credential, error) {
	var list []trust.Credential
	seen := map[trust.Target]bool{}
	for _, target := range targets {
		m, err := s.ledger.Machine(target.Identity)
		if s.view.Fatal(err) != nil {
			return nil, err
		}
		if m.Credential == nil && target.StandsIn() && s.view.StillIn(target) {
			m.Credential = proposal.Unnamed(target)
		}
		if m.Credential == nil || m.Target() != target {
			return nil, s.view.Unknown(target)
		}
		if !seen[target] {
			list, seen[target] = append(list, *m.Credential), true
		}
	}
	return list, nil
}

// spent reports whether a secret's hash must not be listed again. The lock
// would stay off, or go off as soon as anyone repeated the secret.
func (s *Signer) spent(hash trust.Hash) bool {
	if slices.Contains(s.state().Authority().Disablements, hash) {
		return slices.ContainsFunc(s.Denials().All(), func(d *trust.OldDenial) bool { return d.Kind == trust.DenyDisable && d.Secret.Hash() == hash })
	}
	return slices.ContainsFunc(s.state().Epochs, func(k trust.Checkpoint) bool { return slices.Contains(k.Summary.Authority.Disablements, hash) })
}

// isRemovedReplica reports whether the last replica that had an address or key is one no longer.
func (b *base) isRemovedReplica(name string) bool {
	for _, opening := range slices.Backward(b.state().Epochs) {
		for _, was := range opening.Summary.Authority.Coordinators {
			if was.Address == name || proposal.NamesKey(name, was.Key) {
				return !slices.ContainsFunc(b.state().Authority().Coordinators, func(k trust.Coordinator) bool { return k.Key == was.Key })
			}
		}
	}
	return false
}

func (s *Signer) draftChange(p *proposal.Proposal, edit *proposal.Edit) (err error) {
	current := s.state().Authority()
	edit.DropReplicas = slices.DeleteFunc(slices.Clone(edit.DropReplicas), s.isRemovedReplica)
	if p.Change, err = edit.Apply(current); err != nil {
		return err
	}
	p.Change.Settings = edit.ApplySettings(s.state().Settings())
	if p.Change.Settings != nil {
		if err := cmp.Or(s.RequireRecords(), s.state().Settings().CheckSuccessor(p.Change.Settings)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(edit.Disablements, s.spent) {
		return errors.New("one of those secrets has been presented or replaced, so others may know it: make new ones")
	}
	var keep []trust.Target
	for i := range edit.Remove {
		if err := s.handOver(&p.Change.Authority, &edit.Remove[i]); err != nil {
			return err
		}
		keep = append(keep, edit.Remove[i].Keep...)
	}
	if s.removesStolen(p.Change) {
		p.Change.Authority.FitPolicy() // it cannot wait for a change of policy to be sealed
	}
	if proposal.ChangesNothing(current, p.Change) {
		if slices.ContainsFunc(keep, s.view.IsCutOff) {
			return errors.New("the removal is sealed already, and has cut off a machine that was to be kept: let it back with `meshlock sign --again`")
		}
		if i := slices.IndexFunc(edit.Remove, func(r proposal.Removal) bool { return r.Release }); i >= 0 && s.unreleased(edit.Remove[i].Signer) {
			return fmt.Errorf("the removal is sealed already, without a release: run `meshlock signer release %s`", edit.Remove[i].Signer)
		}
		var kept []*trust.Credential
		for _, r := range edit.Remove {
			if id, err := proposal.FindSigner(current, r.Signer); err == nil && r.Stolen {
				kept = append(kept, s.disputed(id)...)
			}
		}
		kept = slices.DeleteFunc(kept, func(k *trust.Credential) bool { return slices.Contains(keep, k.Target()) })
		return cmp.Or(errStillIn(kept), ErrNothingToDo)
	}
	if err := current.CheckSuccessor(&p.Change.Authority); err != nil || len(keep) == 0 {
		return err
	}
	keep = slices.DeleteFunc(keep, func(t trust.Target) bool { return !s.view.StillIn(t) && s.ledger.Directory().EverAdmitted(t.Identity) })
	if p.Change.Revouches, err = s.revouches(keep, &p.Change.Authority); err != nil {
		return err
	}
	if kept := len(p.Change.Revouches); kept > trust.MaxItems {
		return fmt.Errorf("a removal can keep %d machines, not %d: vouch for the others after it", trust.MaxItems, kept)
	}
	for _, r := range p.Change.Revouches {
		p.Machines = append(p.Machines, *s.ledger.Directory().Target(r.Machine))
	}
	return nil
}

// Propose writes a proposal, approves it and sends it to the other signers.
//
// A signer stops vouching when it sees its own removal proposed. For a
// retirement, Propose waits for the vouches that were under way, and moves the
// cut-off past them if there were any.
func (s *Signer) Propose(d Draft, done func(*proposal.Proposal, error)) {
	if len(d.Revoke) > 0 {
		done(s.proposeRevocation(d))
		return
	}
	s.whenDraftable(d, func() { s.proposeChange(d, done) })
}

// Preview is Draft for an operator, who may give a cut-off by a time that no stamp follows yet.
func (s *Signer) Preview(d Draft, done func(*proposal.Proposal, error)) {
	s.whenDraftable(d, func() { done(s.Draft(d)) })
}

func (s *Signer) proposeChange(d Draft, done func(*proposal.Proposal, error)) {
	first, err := s.propose(d)
	if err != nil {
		done(nil, err)
		return
	}
	retiring := s.retiredBy(first)
	if len(retiring) == 0 || d.Recover {
		done(first, nil)
		return
	}
	s.awaitDrain(retiring, func() {
		s.whenDraftable(d, func() {
			final, err := s.propose(d)
			if errors.Is(err, ErrNothingToDo) {
				final, err = first, nil // enough others approved meanwhile
			}
			done(final, err)
		})
	})
}

func (s *Signer) propose(d Draft) (*proposal.Proposal, error) {
	p, err := s.Draft(d)
	if err != nil {
		return nil, err
	}
	review, err := s.Approve(p)
	return review.Proposal, err
}
