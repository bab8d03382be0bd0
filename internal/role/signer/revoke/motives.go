package revoke

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/notes"
)

// This file decides which revocations get a note. The log shows a signer's latest note about a machine as the reason for revoking it.

func (rv *Revoker) checkMotive(motive notes.Motive, targets []trust.Target) error {
	if motive == (notes.Motive{}) {
		return nil
	}
	if err := motive.Check(); err != nil {
		return err
	}
	if err := rv.cfg.RequireRecords(); err != nil || motive.Permit == (trust.PublicKey{}) {
		return err
	}
	return rv.checkPermit(motive.Permit, targets)
}

// RevokeFor is Revoke with a motive. The denials leave first, and done also waits until the log has the motive.
func (rv *Revoker) RevokeFor(targets []trust.Target, motive notes.Motive, done func(ledger.Receipt, error)) {
	if err := rv.WithMotive(targets, motive, func() error { return rv.deny(targets) }); err != nil {
		done(ledger.Receipt{}, err)
		return
	}
	rv.Revoke(targets, func(receipt ledger.Receipt, err error) {
		if err != nil {
			done(receipt, err)
			return
		}
		rv.cfg.Notes.Await(targets, func(err error) { done(receipt, err) })
	})
}

// WithMotive checks the motive of a request, calls act to deny or to propose, and logs the motive for the machines that are
// still in. A request without one blanks the note of an earlier request that came to nothing, and leaves that of a request which is still open.
func (rv *Revoker) WithMotive(targets []trust.Target, motive notes.Motive, act func() error) error {
	if err := rv.checkMotive(motive, rv.view.Present(targets)); err != nil {
		return err
	}
	requested := rv.requested()
	if err := act(); err != nil {
		return err
	}
	news, err := rv.cfg.Notes.Unsaid(rv.view.Present(targets), motive)
	if rv.view.Fatal(err) != nil {
		return err
	}
	if motive == (notes.Motive{}) {
		news = slices.DeleteFunc(news, requested)
	}
	return rv.cfg.Notes.Write(news, motive)
}

// requested returns a test for the machines that this signer has so far denied, or proposed to revoke.
func (rv *Revoker) requested() func(trust.Target) bool {
	id, _ := rv.view.ID()
	denied, proposed := rv.ownDenied(id), rv.cfg.Proposed()
	return func(target trust.Target) bool {
		isTarget := func(k trust.Credential) bool { return k.Identity == target.Identity }
		revokes := func(p *proposal.Proposal) bool { return slices.ContainsFunc(p.Machines, isTarget) }
		return slices.Contains(denied, target) || slices.ContainsFunc(proposed, revokes)
	}
}

// NoteGone follows a request to revoke machines that have already gone, and calls done once the log has its notes.
//
// A machine that this signer revoked with no motive gets one, so a repeat makes up for a crash between a denial and its note.
// A machine that has left gets a note even without a motive. That is the only trace of the request,
// and it keeps a late repeat from revoking the next holder of the name.
func (rv *Revoker) NoteGone(targets []trust.Target, motive notes.Motive, done func(error)) {
	wanting, err := rv.unnoted(targets, motive)
	if err == nil && len(wanting) > 0 {
		err = rv.checkMotive(motive, wanting)
	}
	if err == nil {
		err = rv.cfg.Notes.Write(wanting, motive)
	}
	if err != nil {
		done(err)
		return
	}
	rv.cfg.Notes.Await(targets, done)
}

func (rv *Revoker) unnoted(targets []trust.Target, motive notes.Motive) (wanting []trust.Target, _ error) {
	id, err := rv.view.ID()
	if err != nil || !rv.view.Head().Authority().HasRecords() {
		return nil, err
	}
	machines, err := rv.view.Ledger.Machines(targets)
	for i := 0; i < len(machines) && err == nil; i++ {
		var wants bool
		wants, err = rv.wantsNote(id, machines[i], motive)
		if wants {
			wanting = append(wanting, targets[i])
		}
	}
	return wanting, rv.view.Fatal(err)
}

func (rv *Revoker) wantsNote(id trust.SignerID, m ledger.Machine, motive notes.Motive) (bool, error) {
	switch {
	case m.End == nil || rv.cfg.Notes.IsWriting(m.Identity):
		return false, nil
	case m.End.Kind == trust.KindLeave:
		noted, err := rv.view.Ledger.NotedSinceLeaving(m)
		return !noted, err
	case m.End.Kind != trust.KindRevoke || motive == notes.Motive{}:
		return false, nil
	}
	cause, err := rv.view.Ledger.Ending(m)
	if err != nil || cause.Signer != id || len(cause.Approvals) > 0 {
		return false, err
	}
	latest, err := rv.cfg.Notes.Latest(m.Identity)
	return latest == notes.Motive{}, err
}
