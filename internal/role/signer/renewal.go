package signer

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/view"
)

// What machines enforce must come to be sealed, also when the log cannot take the signatures that it has.
// Signers then approve it again unasked. They write the same proposal, so their approvals add up.

// renewals is what a signer remembers for that.
type renewals struct {
	// votedIn is one above the last epoch in which it was seen to vote.
	votedIn uint32
	// witnessed are removals that were in force here until a change ended their approvals.
	witnessed []*trust.OldDenial
	verified  map[trust.Revouch]bool
}

// renewRemovals follows each head, and each denial or proposal that bears on a removal.
func (s *Signer) renewRemovals() {
	own, err := s.view.ID()
	if err != nil || !s.sealer.Sound() {
		return
	}
	epoch := s.state().Authority().Epoch
	witness := s.renewals.votedIn == epoch && epoch > 0
	if s.renewals.votedIn = epoch + 1; witness {
		s.renewStranded()
	}
	if len(s.Denials().Removals()) == 0 {
		s.renewals.witnessed = nil
		clear(s.renewals.verified)
		return
	}
	for _, d := range s.Denials().Removals() {
		if s.Denials().Enforces(d.ID()) {
			s.noteSpared(d.Change)
		}
	}
	for id := range trust.SignerID(len(s.state().Authority().Signers)) {
		if d := s.strictestRemoval(id); d != nil {
			if err := s.renewRemoval(own, id, d); err != nil {
				s.env.Log().Debug("cannot renew a removal", "signer", id, "error", err)
			}
		}
	}
}

// renewStranded makes good what was approved only after the signers had voted on the change that ends its approvals.
func (s *Signer) renewStranded() {
	for _, d := range s.Denials().Stranded() {
		if d.Kind == trust.DenyRemoval {
			s.renewals.witnessed = append(s.renewals.witnessed, d)
		} else if !s.disowns(d) {
			s.approveRevocation(d.Targets)
		}
	}
}

func (s *Signer) renewRemoval(own, id trust.SignerID, d *trust.OldDenial) error {
	state, asked := s.state(), d.Removes(id)
	backed, kept := s.backs(own, id, d), s.stillKept(id, d)
	switch next := state.Authority().Epoch + 1; {
	case d.Change.Authority.Epoch > next:
		return nil
	case state.Authority().Active(asked.Successor) == nil || !asked.Stolen && state.Summary.Tallies[id].LastVouch > asked.CutOff.Height:
		if backed {
			return s.handOverAgain(own, id, d, kept)
		}
	case d.Change.Authority.Epoch == next && len(kept) == len(d.Change.Revouches) && s.fitsLog(d):
		return s.pursueRemoval(own, d)
	case backed:
		// A hand-over and its re-vouches name no epoch.
		change := &trust.Change{Authority: state.Authority().Next(), Revouches: kept}
		change.Authority.Signers[id].HandOver = asked
		change.Authority.FitPolicy()
		p, err := s.proposalOf(change)
		if err != nil {
			return err
		}
		return s.approveUnasked(p)
	}
	return nil
}

// fitsLog reports whether a removal may be submitted as it is. Its change replaces the whole authority, and names the one before
// only by its epoch's number. So one from a lost branch would undo what this log has changed, and only its hand-over is renewed.
func (s *Signer) fitsLog(d *trust.OldDenial) bool {
	state, approved := s.state(), d.Change.Authority.Hash()
	if slices.ContainsFunc(s.proposals, func(h *held) bool {
		return h.Change != nil && slices.Equal(h.Statements()[0], d.Statement(state.Network))
	}) {
		return true
	}
	next := state.Authority().Next()
	for id := range trust.SignerID(len(next.Signers)) {
		next.Signers[id].HandOver = cmp.Or(d.Unmet(id, &state.Sight), next.Signers[id].HandOver)
	}
	plain := next.Hash()
	next.FitPolicy()
	return approved == plain || approved == next.Hash()
}

// stillKept also leaves out a machine whose new vouch is forged, for the log would never take that.
func (s *Signer) stillKept(id trust.SignerID, d *trust.OldDenial) []trust.Revouch {
	directory := s.ledger.Directory()
	return slices.DeleteFunc(s.Denials().StillKept(d, id, directory.Meant), func(r trust.Revouch) bool {
		k := directory.Target(r.Machine)
		if k != nil && !s.renewals.verified[r] && r.Verifies(s.verifier, s.state().Network, &d.Change.Authority, k) {
			s.renewals.verified[r] = true
		}
		return k != nil && !s.renewals.verified[r]
	})
}

// backs reports whether this signer stands for a removal: it approved one as strict, or has had it in force
// when a change was to end it, or an approver to go.
func (s *Signer) backs(own, id trust.SignerID, d *trust.OldDenial) bool {
	asStrict := func(other *trust.OldDenial) bool {
		return other.Unmet(id, &s.state().Sight).Covers(d.Removes(id)) && s.approvedDenial(own, other)
	}
	return slices.ContainsFunc(s.Denials().Removals(), asStrict) ||
		!s.Denials().Suspends(own) && !s.disowns(d) && (slices.Contains(s.renewals.witnessed, d) || len(s.heldBackBy(d)) > 0 ||
			s.Denials().Enforces(d.ID()) && slices.ContainsFunc(d.Approvals, func(v trust.Vote) bool { return s.Denials().Suspends(v.Signer) }))
}

// heldBackBy returns the authorities of the approved changes that a removal holds back.
func (dk *proposalStore) heldBackBy(d *trust.OldDenial) (next []*trust.Authority) {
	for _, h := range dk.proposals {
		if h.Change != nil && h.Missing() == 0 && !h.discarded && dk.Denials().Undoes(h.Change, d) {
			next = append(next, &h.Change.Authority)
		}
	}
	return next
}

func (dk *proposalStore) approvedDenial(own trust.SignerID, d *trust.OldDenial) bool {
	i := slices.IndexFunc(d.Approvals, func(v trust.Vote) bool { return v.Signer == own })
	return i >= 0 && dk.verifier.Verify(dk.cfg.Signing.Public(), d.Statement(dk.state().Network), d.Approvals[i].Signature) && !dk.disowns(d)
}

// disowns reports whether a denial has an approval of this signer's that it has taken back.
func (dk *proposalStore) disowns(d *trust.OldDenial) bool {
	return slices.ContainsFunc(d.Approvals, func(v trust.Vote) bool {
		return dk.view.IsOwn(v.Signer) && dk.isDiscarded(d.Statement(dk.state().Network), v)
	})
}

// approveRevocation gives this signer's word for those of some denied machines that are still in.
func (s *Signer) approveRevocation(targets []trust.Target) {
	targets = slices.DeleteFunc(view.Retargeted(targets, s.view.AsLogged), func(t trust.Target) bool { return s.ledger.Directory().Holder(t) == nil })
	if len(targets) == 0 {
		return
	}
	p, err := s.Draft(Draft{Revoke: targets})
	if err == nil {
		err = s.approveUnasked(p)
	}
	if err != nil {
		s.env.Log().Warn("cannot propose the revocation behind a denial", "error", err)
	}
}

// pursueRemoval takes up an approved removal whose proposal went with the disks that held it. One that cannot be sealed
// yet must hold no other change back, so it goes out again with approvals that will still count after that.
func (s *Signer) pursueRemoval(own trust.SignerID, d *trust.OldDenial) error {
	if !s.Denials().Enforces(d.ID()) {
		return nil
	}
	statement := d.Statement(s.state().Network)
	at := slices.IndexFunc(s.proposals, func(h *held) bool {
		return h.Change != nil && (h.discarded || h.Missing() == 0) && slices.Equal(h.Statements()[0], statement)
	})
	if at < 0 {
		p, err := s.proposalOf(d.Change)
		if err == nil {
			p.Approvals = approvalsOf(d.Approvals)
			s.receiveProposal(p)
		}
		return err
	}
	h := s.proposals[at]
	if h.discarded || len(s.heldBackBy(d)) == 0 || s.heldBack(h) == nil {
		return nil
	}
	var err error
	if !s.Denials().Suspends(own) {
		err = s.approveUnasked(h.copy())
	}
	for _, next := range s.heldBackBy(d) {
		twin := &trust.OldDenial{Kind: trust.DenyRemoval, Change: d.Change}
		twin.Approvals = slices.DeleteFunc(h.Votes(0), func(v trust.Vote) bool { return next.Active(v.Signer) == nil })
		if twin.CheckSigners(next) == nil && twin.CheckSigners(s.state().Authority()) == nil {
			err = errors.Join(err, s.feed.Deny(twin))
		}
	}
	return err
}

func approvalsOf(votes []trust.Vote) (approvals []proposal.Approval) {
	for _, vote := range votes {
		approvals = append(approvals, proposal.Approval{Signer: vote.Signer, Signatures: []trust.Signature{vote.Signature}})
	}
	return approvals
}

// proposalOf shows a kept machine without a name if a recovery has lost that.
func (s *Signer) proposalOf(change *trust.Change) (*proposal.Proposal, error) {
	p := &proposal.Proposal{Proof: s.state().Epochs, Kind: proposal.KindChange, Change: change}
	for _, r := range change.Revouches {
		m, err := s.ledger.Machine(r.Machine.Identity)
		if s.view.Fatal(err) != nil {
			return nil, err
		}
		if m.Credential == nil || m.Target() != r.Machine {
			m.Credential = proposal.Unnamed(r.Machine)
		}
		p.Machines = append(p.Machines, *m.Credential)
	}
	return p, nil
}

// handOverAgain replaces a hand-over that the log cannot take: its successor has gone, or a vouch has overtaken
// a retirement. The successor, or else the first approver, writes a new one, and the others approve that.
func (s *Signer) handOverAgain(own, id trust.SignerID, d *trust.OldDenial, kept []trust.Revouch) error {
	authority, asked := s.state().Authority(), d.Removes(id)
	successor := asked.Successor
	for _, vote := range d.Approvals {
		if authority.Active(successor) == nil && vote.Signer != id {
			successor = vote.Signer
		}
	}
	var keep []trust.Target
	for _, r := range kept {
		if s.ledger.Directory().Meant(r.Machine) != nil {
			keep = append(keep, r.Machine)
		}
	}
	if own == successor {
		removal := proposal.Removal{Signer: authority.Signers[id].SigningKey.String(), Stolen: asked.Stolen, Keep: keep}
		if asked.Stolen {
			removal.CutOff = &asked.CutOff.Height
		}
		p := &proposal.Proposal{Proof: s.state().Epochs, Kind: proposal.KindChange}
		if err := s.draftChange(p, &proposal.Edit{Remove: []proposal.Removal{removal}}); err != nil {
			return err
		}
		return s.approveUnasked(p)
	}
	for _, h := range s.proposals {
		if now := handOverIn(&h.Proposal, id); now != nil && now.Successor == successor && now.Covers(asked) && asked.Covers(now) && h.onlyRemoves(id, keep) && s.problem(h) == nil {
			return s.approveUnasked(h.copy())
		}
	}
	return nil
}

// onlyRemoves reports whether a change does nothing but hand over one signer's vouches, and keep just some machines.
func (h *held) onlyRemoves(id trust.SignerID, keep []trust.Target) bool {
	want := h.Authority().Next()
	want.Signers[id].HandOver = handOverIn(&h.Proposal, id)
	want.FitPolicy()
	return want.Hash() == h.Change.Authority.Hash() && len(h.Change.Refill)+len(h.Revoked()) == 0 &&
		slices.EqualFunc(h.Change.Revouches, keep, func(r trust.Revouch, t trust.Target) bool { return r.Machine == t })
}
