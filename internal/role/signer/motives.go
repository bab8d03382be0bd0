package signer

import (
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/notes"
)

// This file decides which revocations get a note. The log shows a signer's latest note about a machine as the reason for revoking it.

// A Motive says why machines are revoked, for whom, and at which permit's request.
type Motive = notes.Motive

func (s *Signer) openNotes() (err error) {
	s.notes, err = notes.Open(s.ledger, admitter{s})
	return err
}

// Noting returns the machines about which the signer has a note that the log may still lack.
func (s *Signer) Noting() []trust.Target { return s.notes.Unsaved() }

func (s *Signer) checkMotive(motive Motive, targets []trust.Target) error {
	if err := motive.Check(); err != nil || motive.Permit == (trust.PublicKey{}) {
		return err
	}
	return s.checkPermit(motive.Permit, targets)
}

// RevokeFor is Revoke with a motive. The denials leave first, and done also waits until the log has the motive.
func (s *Signer) RevokeFor(targets []trust.Target, motive Motive, done func(ledger.Receipt, error)) {
	id, _ := s.id()
	denied := s.ownDenied(id)
	err := s.checkMotive(motive, s.present(targets))
	if err == nil {
		err = s.deny(targets)
	}
	if err == nil {
		err = s.noteRequest(targets, motive, func(t trust.Target) bool { return slices.Contains(denied, t) }, func(t trust.Target) bool { return s.hasProposed(id, t) })
	}
	if err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	s.Revoke(targets, func(receipt ledger.Receipt, err error) {
		if err != nil {
			done(receipt, err)
			return
		}
		s.notes.Await(targets, func(err error) { done(receipt, err) })
	})
}

// noteRequest logs a motive for those of some machines that are still in. Repeated tells those for which the
// request did nothing new, and open those that an earlier request of the other kind, a denial or a proposal, still names.
//
// A request without a motive blanks the note of an earlier request that came to nothing, and leaves that of one which
// is still open. Notes are a permit's daily count, so a permit gets one whenever it acts, even if its words are the same.
func (s *Signer) noteRequest(targets []trust.Target, motive Motive, repeated, open func(trust.Target) bool) error {
	var news []trust.Target
	for _, t := range s.present(targets) {
		latest, err := s.notes.Latest(t.Identity)
		switch {
		case s.fatal(err) != nil:
			return err
		case motive == Motive{} && (latest == motive || repeated(t) || open(t)):
		case latest != motive, motive.Permit != trust.PublicKey{} && !repeated(t):
			news = append(news, t)
		}
	}
	return s.notes.Write(news, motive)
}

// hasProposed reports whether a signer has approved an open proposal to revoke a machine.
func (dk *proposalStore) hasProposed(id trust.SignerID, target trust.Target) bool {
	return slices.ContainsFunc(dk.proposedRevocations(id), func(h *held) bool { return h.revokes(target) })
}

func (dk *proposalStore) proposedRevocations(id trust.SignerID) []*held {
	return slices.DeleteFunc(slices.Clone(dk.proposals), func(h *held) bool { return h.Kind != proposal.KindRevoke || h.discarded || !h.approvedBy(id) })
}

func (h *held) revokes(target trust.Target) bool {
	return slices.ContainsFunc(h.Machines, func(k trust.Credential) bool { return k.Identity == target.Identity })
}

// proposeRevocation is propose for a draft that revokes. Its note is logged at once, so approvers can read it.
func (s *Signer) proposeRevocation(d Draft) (*proposal.Proposal, error) {
	if err := s.checkMotive(d.Motive, s.present(d.Revoke)); err != nil {
		return nil, err
	}
	id, _ := s.id()
	denied, proposed := s.ownDenied(id), s.proposedRevocations(id)
	p, err := s.propose(d)
	if err != nil {
		return nil, err
	}
	repeated := func(t trust.Target) bool {
		return slices.ContainsFunc(proposed, func(h *held) bool { return h.revokes(t) })
	}
	return p, s.noteRequest(d.Revoke, d.Motive, repeated, func(t trust.Target) bool { return slices.Contains(denied, t) })
}

// NoteGone follows a request to revoke machines that have already gone, and calls done once the log has its notes.
//
// A machine that this signer revoked with no motive gets one, so a repeat makes up for a crash between a denial and its note.
// A machine that has left gets a note even without a motive. That is the only trace of the request,
// and it keeps a late repeat from revoking the next holder of the name.
//
// The same request may just have revoked other machines, so it is too late to refuse it. A motive that its permit does not cover is left out.
func (s *Signer) NoteGone(targets []trust.Target, motive Motive, done func(error)) {
	wanting, err := s.unnoted(targets, motive)
	if err == nil && len(wanting) > 0 {
		err = s.checkMotive(motive, wanting)
	}
	if errors.Is(err, admit.ErrNotPermitted) || errors.Is(err, admit.ErrNoPermit) {
		s.NoteGone(targets, Motive{}, done)
		return
	}
	if err == nil {
		err = s.notes.Write(wanting, motive)
	}
	if err != nil {
		done(err)
		return
	}
	s.notes.Await(targets, done)
}

func (s *Signer) unnoted(targets []trust.Target, motive Motive) (wanting []trust.Target, _ error) {
	id, err := s.id()
	if err != nil {
		return nil, err
	}
	machines, err := s.ledger.Machines(targets)
	for i := 0; i < len(machines) && err == nil; i++ {
		var wants bool
		wants, err = s.wantsNote(id, machines[i], motive)
		if wants {
			wanting = append(wanting, targets[i])
		}
	}
	return wanting, s.fatal(err)
}

func (s *Signer) wantsNote(id trust.SignerID, m ledger.Machine, motive Motive) (bool, error) {
	switch {
	case m.End == nil || s.notes.IsWriting(m.Identity):
		return false, nil
	case m.End.Kind == trust.KindLeave:
		noted, err := s.ledger.NotedSinceLeaving(m)
		return !noted, err
	case m.End.Kind != trust.KindRevoke || motive == Motive{}:
		return false, nil
	}
	cause, err := s.ledger.Ending(m)
	if err != nil || cause.Signer != id || len(cause.Approvals) > 0 {
		return false, err
	}
	latest, err := s.notes.Latest(m.Identity)
	return latest == Motive{}, err
}
