package signer

import (
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/view"
)

// The leader seals single signers' denials. A signer numbers a revocation of its own only before version 3 of
// the rules. It also seals anyone's approved revocations. It works from the denials that its feed
// holds, so it does the same for those that come back after a crash or a lost disk.

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	if id, listed := s.view.Number(); s.view.Dismissed() || listed && s.state().Authority().Active(id) == nil {
		return fmt.Errorf("%w, so no node would take the secret from this one; give it on a machine, a replica or a current signer", trust.ErrNotSigner)
	}
	return s.feed.Disable(secret)
}

// Inherit takes the denials of the process's last signer, which may be nil, and what ends tokens with them. Its disk may have taken none of it.
func (s *Signer) Inherit(last *Signer) {
	if last == nil {
		return
	}
	s.book.Inherit(last.book)
	s.notes.Inherit(last.notes)
	for _, d := range last.Denials().Open() {
		_ = s.feed.Deny(d) // one that a lower head cannot judge is on other nodes too
	}
	s.feed.RestoreDenials(last.feed.Blocklist().All())
	for _, l := range last.sortedLapses() {
		s.watchDenied(l.machine)
	}
}

// denied follows a new denial. Nothing here comes before its way onto the links.
func (s *Signer) denied(news trust.Denial) {
	d, _ := news.(*trust.OldDenial)
	switch id, _ := s.view.ID(); {
	case d == nil: // denials have been put back
	case d.Kind == trust.DenyRelease:
		s.noteRelease(d.Release())
		s.sealOwnSoon()
		s.env.Post(s.settleRevocations)
		s.env.Post(s.settleProposals)
	case d.Kind == trust.DenySingleSigner && d.Signer == id:
		s.sealOwnSoon()
	case d.Kind == trust.DenyApproved:
		s.standByToSeal(d)
	}
	// It may hold back a change, or end what did.
	if len(s.Denials().Removals()) > 0 || slices.ContainsFunc(s.proposals, func(h *held) bool { return h.started && h.Change != nil }) {
		s.env.Post(s.settleProposals)
	}
}

// sealDenials takes up all that are open.
func (s *Signer) sealDenials() {
	s.sealOwn()
	for _, d := range s.Denials().Open() {
		if d.Kind == trust.DenyApproved {
			s.standByToSeal(d)
		}
	}
}

func (s *Signer) sealOwnSoon() {
	if !s.sealingOwn {
		s.sealingOwn = true
		s.env.Post(s.sealOwn)
	}
}

// sealOwn numbers a revocation for the signer's denials while the leader cannot seal them, which is before version 3 of the rules.
func (s *Signer) sealOwn() {
	s.sealingOwn = false
	id, err := s.view.ID()
	if err != nil {
		return
	}
	s.dropNeedless()
	pending, leaderSeals := s.singleSignerJobs(), s.state().Authority().HasRecords()
	var targets []trust.Target
	for _, target := range s.affordable(id) {
		logged := s.view.AsLogged(target)
		if !leaderSeals && !pending[logged] && s.ledger.Directory().Target(logged) != nil {
			targets = append(targets, logged)
		}
	}
	if len(targets) > 0 {
		_ = s.outbox.Enqueue(trust.Update{Kind: trust.KindRevoke, Targets: targets}, nil) // or after the next block
	}
	s.outbox.Renumber()
}

// affordable returns the earliest of the machines that the signer has denied, as many as its budget has left.
func (s *Signer) affordable(id trust.SignerID) []trust.Target {
	denied := s.ownDenied(id)
	return denied[:min(len(denied), s.state().Budget(id))]
}

// dropNeedless gives up the revocations whose machines have all gone, and those of the signer's own that are released,
// no longer fit its budget, or name a machine as the log no longer does. The caller numbers the rest.
func (s *Signer) dropNeedless() {
	id, err := s.view.ID()
	if err != nil || len(s.outbox.Unsealed(trust.SequenceControl)) == 0 {
		return
	}
	affordable := view.Retargeted(s.affordable(id), s.view.AsLogged)
	unwanted := func(t trust.Target) bool {
		return s.view.Sealable(t) != t || s.view.StillIn(t) && !slices.Contains(affordable, s.view.AsLogged(t))
	}
	s.outbox.Drop(trust.SequenceControl, func(u *trust.Update) bool {
		if u.Kind == trust.KindRevoke && len(u.Approvals) == 0 && slices.ContainsFunc(u.Targets, unwanted) {
			s.sealOwnSoon() // its other machines
			return true
		}
		return u.Kind == trust.KindRevoke && !slices.ContainsFunc(u.Targets, s.view.StillIn)
	}, nil)
}

// approveAgain starts a new round of approvals for the machines that the log no longer knows by the names in a denial.
func (s *Signer) approveAgain(d *trust.OldDenial) {
	unsealable := slices.DeleteFunc(slices.Clone(d.Targets), func(t trust.Target) bool { return s.view.Sealable(t) == t })
	if len(unsealable) > 0 && s.sealer.Sound() && s.Denials().Enforces(d.ID()) && !s.disowns(d) {
		s.approveRevocation(unsealable)
	}
}

// standByToSeal leaves an approved denial to its sender, and then to its approvers in turn.
func (s *Signer) standByToSeal(d *trust.OldDenial) {
	approvers := make([]trust.SignerID, len(d.Approvals))
	for i, vote := range d.Approvals {
		approvers[i] = vote.Signer
	}
	s.env.After(s.turn(approvers), func() {
		s.approveAgain(d)
		if s.Denials().Enforces(d.ID()) && d.CheckSigners(s.state().Authority()) == nil {
			if err := s.sealApproved(d); err != nil {
				s.env.Log().Warn("cannot submit an approved revocation", "error", err)
			}
		}
	})
}

// turn is how long this signer leaves something approved to others.
func (b *base) turn(approvers []trust.SignerID) time.Duration {
	id, _ := b.view.ID()
	turn := slices.Index(approvers, id)
	if turn < 0 {
		turn = len(approvers) + int(id)
	}
	return time.Duration(1+turn) * standByStep
}

func (s *Signer) sealApproved(d *trust.OldDenial) (err error) {
	if slices.ContainsFunc(d.Targets, s.view.StillIn) {
		err = s.outbox.Enqueue(trust.Update{Kind: trust.KindRevoke, Targets: d.Targets, Approvals: d.Approvals}, nil)
	}
	return err
}
