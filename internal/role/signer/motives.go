package signer

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/notes"
)

// This file decides which requests get a note. A motive belongs to the request that caused a revocation, and the log
// shows a signer's last word about a machine as that motive. So:
//
//   - A request that has the signer sign something new makes its own motive the last word, even if that is blank.
//   - A repeat of that request fills in what was left out. Until the revocation is sealed, it can also correct the reason.
//   - Any other request leaves the last word alone.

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
	enforced := s.enforcedRequests()
	err := s.checkMotive(motive, s.view.Present(targets))
	if err == nil {
		err = s.deny(targets)
	}
	var overtaken subjects
	if err == nil {
		overtaken, err = s.noteRequest(targets, motive, enforced)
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
		receipt.Outcomes = slices.Clone(receipt.Outcomes)
		for i, t := range targets {
			if overtaken.has(t) {
				receipt.Outcomes[i].Refusal = trust.ErrNoSuchMachine
			}
		}
		s.notes.Await(targets, func(err error) { done(receipt, err) })
	})
}

// subjects is a set of machines, under any of their stand-ins.
type subjects map[ledger.Subject]bool

func (set subjects) has(t trust.Target) bool { return set[ledger.SubjectOf(t.Identity)] }

func (set subjects) add(targets []trust.Target) {
	for _, t := range targets {
		set[ledger.SubjectOf(t.Identity)] = true
	}
}

// enforcedRequests returns the machines that are blocked on this signer's word.
func (s *Signer) enforcedRequests() subjects {
	id, _ := s.view.ID()
	enforced := subjects{}
	enforced.add(s.ownDenied(id))
	for _, h := range s.proposals {
		if h.approvedBy(id) && s.missing(h) == 0 {
			enforced.add(slices.Concat(h.Targets()...))
		}
	}
	return enforced
}

// A statement is what is to be said about some machines.
type statement struct {
	motive   Motive
	machines []trust.Target
}

type statements []statement

func (list *statements) add(motive Motive, machines ...trust.Target) {
	at := slices.IndexFunc(*list, func(s statement) bool { return s.motive == motive })
	if at < 0 {
		at, *list = len(*list), append(*list, statement{motive: motive})
	}
	(*list)[at].machines = append((*list)[at].machines, machines...)
}

func (s *Signer) say(list statements) error {
	for _, each := range list {
		if err := s.notes.Write(each.machines, each.motive); err != nil {
			return err
		}
	}
	return nil
}

// noteRequest logs a motive for those of some machines that are still in. Signed are those
// for which the request did nothing new. It returns those of them that it leaves to another request.
func (s *Signer) noteRequest(targets []trust.Target, motive Motive, signed subjects) (overtaken subjects, _ error) {
	var news statements
	var unchanged, fresh []trust.Target
	overtaken = subjects{}
	for _, t := range s.view.Present(targets) {
		latest, err := s.notes.Latest(t.Identity)
		if err != nil {
			return nil, err
		}
		said, own := motive, true
		if !signed.has(t) {
			fresh = append(fresh, t)
		} else if latest != (Motive{}) || s.notes.KeptSilent(t.Identity) { // or else a crash has lost its note
			said, own = latest.Repeated(motive)
		}
		switch {
		case !own:
			overtaken.add([]trust.Target{t})
		case said != latest:
			news.add(said, t)
		case !signed.has(t):
			unchanged = append(unchanged, t)
		}
	}
	if motive == (Motive{}) && len(fresh) > 0 {
		s.notes.KeepSilent(fresh)
	} else if motive.Permit != (trust.PublicKey{}) && len(unchanged) > 0 { // notes are a permit's daily count
		uncounted, err := s.notes.Uncounted(motive.Permit, unchanged, s.stamps.FirstSince(s.networkTime().Truncate(permitDay)))
		if s.view.Fatal(err) != nil {
			return nil, err
		}
		news.add(motive, uncounted...)
	}
	return overtaken, s.say(news)
}

// proposeRevocation is propose for a draft that revokes. Its note is logged at once, so approvers can read it.
func (s *Signer) proposeRevocation(d Draft) (*proposal.Proposal, error) {
	if err := s.checkMotive(d.Motive, s.view.Present(d.Revoke)); err != nil {
		return nil, err
	}
	p, err := s.Draft(d)
	if err != nil {
		return nil, err
	}
	review, err := s.approveFor(p, d.Motive)
	return review.Proposal, err
}

// Endorse is Approve as an operator's request, which gives no motive of its own.
func (s *Signer) Endorse(p *proposal.Proposal) (Review, error) {
	if _, _, err := s.verify(p); err != nil {
		return Review{}, err
	}
	return s.approveFor(p, Motive{})
}

func (s *Signer) approveFor(p *proposal.Proposal, motive Motive) (Review, error) {
	id, _ := s.view.ID()
	h := s.findHeld(digestOf(p))
	repeat := h != nil && !h.discarded && h.approvedBy(id)
	if motive == (Motive{}) {
		// This comes first, so that the log never has the revocation beside the note of a request that came to nothing.
		if err := s.noteProposal(p, motive, repeat); err != nil {
			return Review{}, err
		}
	}
	review, err := s.Approve(p)
	if err == nil && motive != (Motive{}) {
		err = s.noteProposal(p, motive, repeat)
	}
	return review, err
}

// NoteGone follows a request to revoke machines that have already gone, and calls done once the log has its notes.
//
// The same request may just have revoked other machines, so it is too late to refuse it. A motive that its permit does not cover is left out.
func (s *Signer) NoteGone(targets []trust.Target, motive Motive, done func(error)) {
	s.noteGone(targets, motive, true, done)
}

// NoteLost is NoteGone for machines that the request does not name, and that an interrupted run of it may have revoked.
// So may any other request have, so it only makes up for notes that a crash has lately lost.
func (s *Signer) NoteLost(targets []trust.Target, motive Motive, done func(error)) {
	s.noteGone(targets, motive, false, done)
}

func (s *Signer) noteGone(targets []trust.Target, motive Motive, named bool, done func(error)) {
	news, err := s.unnoted(targets, motive, named)
	for i := 0; i < len(news) && err == nil; i++ {
		err = s.checkMotive(motive, news[i].machines)
	}
	if errors.Is(err, admit.ErrNotPermitted) || errors.Is(err, admit.ErrNoPermit) {
		s.noteGone(targets, Motive{}, named, done)
		return
	}
	if err == nil {
		err = s.say(news)
	}
	if err != nil {
		done(err)
		return
	}
	s.notes.Await(targets, done)
}

func (s *Signer) unnoted(targets []trust.Target, motive Motive, named bool) (news statements, _ error) {
	if _, err := s.view.ID(); err != nil {
		return nil, err
	}
	lastDay := sync.OnceValue(func() uint64 { return s.stamps.FirstSince(s.networkTime().Add(-permitDay)) })
	machines, err := s.ledger.Machines(targets)
	for i := 0; i < len(machines) && err == nil; i++ {
		switch m := machines[i]; {
		case m.End == nil, !named && m.End.Height < lastDay():
		case m.End.Kind == trust.KindLeave:
			// Even a blank note keeps a late repeat from revoking the next holder of the name.
			var noted bool
			noted, err = s.ledger.Noted(m, s.ledger.Records())
			if guarded := noted && s.ledger.MayHaveRevokedName(m.NameHash()); !guarded && !s.notes.IsWriting(m.Identity) {
				news.add(motive, targets[i])
			}
		case m.End.Kind == trust.KindRevoke && motive != Motive{}:
			var said Motive
			if said, err = s.afterword(m, motive, named, lastDay); said != (Motive{}) {
				news.add(said, targets[i])
			}
		}
	}
	return news, s.view.Fatal(err)
}

// afterword returns what a request adds to the log about a machine that has been revoked, if anything.
func (s *Signer) afterword(m ledger.Machine, motive Motive, named bool, lastDay func() uint64) (nothing Motive, _ error) {
	id, _ := s.view.ID()
	ending, err := s.ledger.Ending(m)
	if err != nil {
		return nothing, err
	}
	revocation := &ending.Update
	logged, loggedErr := s.ledger.NotesOnRevoked(m.Credential, ending, m.End.Height, s.ledger.History())
	cause, err := s.notes.Latest(m.Identity)
	if err := cmp.Or(loggedErr, err); err != nil {
		return nothing, err
	}
	note := ledger.NoteOn(revocation, logged)
	if !ledger.Decided(revocation, id) {
		// It may be a retry whose first signer died with the note. This signer's word is never taken for the cause.
		if note != nil || cause == motive || s.notes.IsWriting(m.Identity) || ledger.NoteAfter(revocation, m.End.Height, logged) != nil {
			return nothing, nil
		}
		return motive, nil
	}
	if note != nil && !s.notes.IsWriting(m.Identity) {
		cause = notes.MotiveOf(note.Record.(*trust.Note))
	}
	if cause == nothing && len(revocation.Approvals) == 0 && !s.notes.KeptSilent(m.Identity) && s.notes.Remembers(m.End.Height) && m.End.Height >= lastDay() {
		return motive, nil // a crash has lost the note. Of older revocations an old disk may just know nothing.
	}
	if said, _ := cause.Repeated(motive); named && said != cause && (cause.Reason == "" || said.Reason == cause.Reason) {
		return said, nil
	}
	return nothing, nil
}
