package approve

import (
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// What machines enforce must come to be sealed, also when the log cannot take the signatures that it has.
// Signers then approve it again unasked. They write the same proposal, so their approvals add up.

// renewals is what a signer remembers for that.
type renewals struct {
	// votedIn is one above the last epoch in which it was seen to vote.
	votedIn uint32
	// witnessed are removals that were in force here until a change ended their approvals.
	witnessed []*trust.Denial
	verified  map[trust.Revouch]bool
	// spared are the machines that this signer's operator has kept in a removal. The log does not name those that adopters vouched for.
	spared []trust.Target
}

// RenewRemovals follows each head, and each denial or proposal that bears on a removal.
func (ap *Approver) RenewRemovals() {
	own, err := ap.view.ID()
	if err != nil || !ap.cfg.Standing.Sound() {
		return
	}
	epoch := ap.view.Head().Authority().Epoch
	witness := ap.renewals.votedIn == epoch && epoch > 0
	ap.renewals.votedIn = epoch + 1
	if witness {
		ap.renewStranded()
		ap.proposeLateAdopted(own)
	}
	if len(ap.view.Denials().Removals()) == 0 {
		ap.renewals.witnessed = nil
		clear(ap.renewals.verified)
		return
	}
	for id := range trust.SignerID(len(ap.view.Head().Authority().Signers)) {
		if d := ap.strictestRemoval(id); d != nil {
			if err := ap.renewRemoval(own, id, d); err != nil {
				ap.env.Log().Debug("cannot renew a removal", "signer", id, "error", err)
			}
		}
	}
}

// renewStranded makes good what was approved only after the signers had voted on the change that ends its approvals.
func (ap *Approver) renewStranded() {
	for _, d := range ap.view.Denials().Stranded() {
		if d.Kind == trust.DenyRemoval {
			ap.renewals.witnessed = append(ap.renewals.witnessed, d)
		} else {
			ap.ApproveRevocation(d.Targets, ap.approveAfresh) // the change has only just come
		}
	}
}

func (ap *Approver) renewRemoval(own, id trust.SignerID, d *trust.Denial) error {
	state, asked := ap.view.Head(), d.Removes(id)
	backed, kept := ap.backs(own, id, d), ap.stillKept(id, d)
	switch next := state.Authority().Epoch + 1; {
	case d.Change.Authority.Epoch > next:
		return nil
	case state.Authority().Active(asked.Successor) == nil || !asked.Stolen && state.Summary.Tallies[id].LastVouch > asked.CutOff.Height:
		if backed {
			return ap.handOverAgain(own, id, d, kept)
		}
	case d.Change.Authority.Epoch == next && len(kept) == len(d.Change.Revouches):
		return ap.pursueRemoval(own, d)
	case backed:
		// A hand-over and its re-vouches name no epoch.
		change := &trust.Change{Authority: state.Authority().Next(), Revouches: kept}
		change.Authority.Signers[id].HandOver = asked
		change.Authority.FitPolicy()
		p, err := ap.proposalOf(change)
		if err != nil {
			return err
		}
		return ap.ApproveUnasked(p)
	}
	return nil
}

// stillKept also leaves out a machine whose new vouch is forged, for the log would never take that.
func (ap *Approver) stillKept(id trust.SignerID, d *trust.Denial) []trust.Revouch {
	directory := ap.view.Ledger.Directory()
	return slices.DeleteFunc(ap.view.Denials().StillKept(d, id, directory.Meant), func(r trust.Revouch) bool {
		k := directory.Target(r.Machine)
		if k != nil && !ap.renewals.verified[r] && r.Verifies(ap.view.Verifier, ap.view.Head().Network, &d.Change.Authority, k) {
			ap.renewals.verified[r] = true
		}
		return k != nil && !ap.renewals.verified[r]
	})
}

// backs reports whether this signer stands for a removal: it approved one as strict, or has had it in force
// when a change was to end it, or an approver to go.
func (ap *Approver) backs(own, id trust.SignerID, d *trust.Denial) bool {
	asStrict := func(other *trust.Denial) bool {
		return other.Unmet(id, &ap.view.Head().Sight).Covers(d.Removes(id)) && ap.approvedDenial(own, other)
	}
	return slices.ContainsFunc(ap.view.Denials().Removals(), asStrict) ||
		!ap.view.Denials().Suspends(own) && (slices.Contains(ap.renewals.witnessed, d) || len(ap.heldBackBy(d)) > 0 ||
			ap.view.Denials().Enforces(d.ID()) && slices.ContainsFunc(d.Approvals, func(v trust.Vote) bool { return ap.view.Denials().Suspends(v.Signer) }))
}

// heldBackBy returns the authorities of the approved changes that a removal holds back.
func (ap *Approver) heldBackBy(d *trust.Denial) (next []*trust.Authority) {
	for _, h := range ap.proposals {
		if h.Change != nil && h.Missing() == 0 && !h.discarded && ap.view.Denials().Undoes(h.Change, d) {
			next = append(next, &h.Change.Authority)
		}
	}
	return next
}

func (ap *Approver) approvedDenial(own trust.SignerID, d *trust.Denial) bool {
	i := slices.IndexFunc(d.Approvals, func(v trust.Vote) bool { return v.Signer == own })
	return i >= 0 && ap.view.Verifier.Verify(ap.view.SigningKey, d.Statement(ap.view.Head().Network), d.Approvals[i].Signature)
}

// ApproveRevocation gives this signer's word for those of some denied machines that are still in.
func (ap *Approver) ApproveRevocation(targets []trust.Target, approve func(*proposal.Proposal) error) {
	targets = slices.DeleteFunc(ap.view.AllAsLogged(targets), func(t trust.Target) bool { return ap.view.Ledger.Directory().Holder(t) == nil })
	if len(targets) == 0 {
		return
	}
	p, err := ap.Draft(Draft{Revoke: targets})
	if err == nil {
		err = approve(p)
	}
	if err != nil {
		ap.env.Log().Warn("cannot propose the revocation behind a denial", "error", err)
	}
}

// pursueRemoval takes up an approved removal whose proposal went with the disks that held it. One that cannot be sealed
// yet must hold no other change back, so it goes out again with approvals that will still count after that.
func (ap *Approver) pursueRemoval(own trust.SignerID, d *trust.Denial) error {
	if !ap.view.Denials().Enforces(d.ID()) {
		return nil
	}
	statement := d.Statement(ap.view.Head().Network)
	at := slices.IndexFunc(ap.proposals, func(h *held) bool {
		return h.Change != nil && (h.discarded || h.Missing() == 0) && slices.Equal(h.Statements()[0], statement)
	})
	if at < 0 {
		p, err := ap.proposalOf(d.Change)
		if err == nil {
			p.Approvals = approvalsOf(d.Approvals)
			ap.ReceiveProposal(p)
		}
		return err
	}
	h := ap.proposals[at]
	if h.discarded || len(ap.heldBackBy(d)) == 0 || ap.heldBack(h) == nil {
		return nil
	}
	var err error
	if !ap.view.Denials().Suspends(own) {
		err = ap.ApproveUnasked(h.copy())
	}
	for _, next := range ap.heldBackBy(d) {
		twin := &trust.Denial{Kind: trust.DenyRemoval, Change: d.Change}
		twin.Approvals = slices.DeleteFunc(h.Votes(0), func(v trust.Vote) bool { return next.Active(v.Signer) == nil })
		if twin.CheckSigners(next) == nil && twin.CheckSigners(ap.view.Head().Authority()) == nil {
			err = errors.Join(err, ap.view.Feed.Deny(twin))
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
func (ap *Approver) proposalOf(change *trust.Change) (*proposal.Proposal, error) {
	p := &proposal.Proposal{Proof: ap.view.Head().Epochs, Kind: proposal.KindChange, Change: change}
	for _, r := range change.Revouches {
		m, err := ap.view.Ledger.Machine(r.Machine.Identity)
		if ap.view.Fatal(err) != nil {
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
func (ap *Approver) handOverAgain(own, id trust.SignerID, d *trust.Denial, kept []trust.Revouch) error {
	authority, asked := ap.view.Head().Authority(), d.Removes(id)
	successor := asked.Successor
	for _, vote := range d.Approvals {
		if authority.Active(successor) == nil && vote.Signer != id {
			successor = vote.Signer
		}
	}
	var keep []trust.Target
	for _, r := range kept {
		if ap.view.Ledger.Directory().Meant(r.Machine) != nil {
			keep = append(keep, r.Machine)
		}
	}
	if own == successor {
		removal := proposal.Removal{Signer: authority.Signers[id].SigningKey.String(), Stolen: asked.Stolen, Keep: keep}
		if asked.Stolen {
			removal.CutOff = &asked.CutOff.Height
		}
		p := &proposal.Proposal{Proof: ap.view.Head().Epochs, Kind: proposal.KindChange}
		if err := ap.draftChange(p, &proposal.Edit{Remove: []proposal.Removal{removal}}); err != nil {
			return err
		}
		return ap.ApproveUnasked(p)
	}
	for _, h := range ap.proposals {
		if now := h.HandOver(id); now != nil && now.Successor == successor && now.Covers(asked) && asked.Covers(now) && h.onlyRemoves(id, keep) && ap.problem(h) == nil {
			return ap.ApproveUnasked(h.copy())
		}
	}
	return nil
}

// onlyRemoves reports whether a change does nothing but hand over one signer's vouches, and keep just some machines.
func (h *held) onlyRemoves(id trust.SignerID, keep []trust.Target) bool {
	want := h.Authority().Next()
	want.Signers[id].HandOver = h.HandOver(id)
	want.FitPolicy()
	return want.Hash() == h.Change.Authority.Hash() && len(h.Change.Refill)+len(h.Revoked()) == 0 &&
		slices.EqualFunc(h.Change.Revouches, keep, func(r trust.Revouch, t trust.Target) bool { return r.Machine == t })
}
