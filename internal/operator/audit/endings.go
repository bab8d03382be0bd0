package audit

import (
	"cmp"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// An Ending is how a machine went out of the roster.
type Ending struct {
	// Machine is its last credential that the file has.
	Machine *trust.Credential
	// Height is that of the block which ended it, or of the last of the lost blocks among which it went.
	Height uint64
	// Cause is the update that revoked it or by which it left. It is nil if that update is lost.
	Cause *trust.Entry
	// Picked is what the Point picked among all its credentials.
	Picked []*trust.Credential
	// last is the credential or stand-in with which it went.
	last *trust.Credential
}

// NotesOn returns the notes about a machine that was revoked, oldest first.
func (r *Result) NotesOn(e Ending) (notes []*trust.Logged) {
	for _, subject := range ledger.SubjectsOf(e.last, &e.Cause.Update) {
		notes = append(notes, r.notes[subject]...)
	}
	ledger.SortNotes(notes)
	return ledger.History{Network: r.Head.Network, Records: r.discards}.WithoutOtherRequests(notes, e.Cause, e.Height)
}

// noteCredential keeps a credential or stand-in if the Point asks about it. It goes on past the Point, since a machine may be given by a later key.
func (p *pass) noteCredential(k *trust.Credential) {
	if p.point.Machine != nil && !p.passedOn[k.Slot] && p.point.Machine(k) {
		p.Picked[k.Slot] = append(p.Picked[k.Slot], k)
	}
}

// noteEnding keeps the end of a machine, if the Point asks about that machine and has not been passed.
func (p *pass) noteEnding(k *trust.Credential, height uint64, cause *trust.Entry) {
	if p.passed {
		p.passedOn[k.Slot] = true
	} else if picked := p.Picked[k.Slot]; picked != nil {
		p.Endings = append(p.Endings, Ending{cmp.Or(p.earlier[k.Slot], k), height, cause, picked, k})
		delete(p.Picked, k.Slot)
	}
}

// noteEffect follows an effect that may end a machine, or give it a credential.
func (p *pass) noteEffect(e trust.Effect, height uint64, cause *trust.Entry) {
	if e.New != nil {
		p.noteCredential(e.New)
	} else if e.Old != nil {
		p.noteEnding(e.Old, height, cause)
	}
	if e.Old != nil {
		delete(p.earlier, e.Old.Slot)
	}
}

// keepRecord keeps what explains revocations. It goes on past the Point, since a note is sealed after its revocation.
func (p *pass) keepRecord(logged *trust.Logged) {
	if logged == nil || p.point.Machine == nil {
		return
	}
	switch record := logged.Record.(type) {
	case *trust.Permit:
		p.PermitLabels[record.Key] = record.Label
	case *trust.Discard:
		p.discards = append(p.discards, logged)
	case *trust.Note:
		for _, m := range record.Machines {
			subject := ledger.SubjectOf(m.Identity)
			p.notes[subject] = append(p.notes[subject], logged)
		}
	}
}
