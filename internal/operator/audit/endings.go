package audit

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notes"
	"meshlock/internal/operator/query"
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

// A Suspension is the entry that suspended a machine, and its height. The entry is nil if lost blocks may have it.
type Suspension struct {
	Cause  *trust.Entry
	Height uint64
}

// Scribe words the log's decisions.
func (r *Result) Scribe() query.Scribe {
	return query.Scribe{
		Authority: r.Head.Authority(),
		Label:     func(key trust.PublicKey) string { return r.permitLabels[key] },
		Reason:    func(digest trust.Hash) *trust.Reason { return r.reasons[digest] },
	}
}

// OldNotes returns the notes about a machine that was revoked.
func (r *Result) OldNotes(e Ending) notes.OnMachine {
	on := notes.OnMachine{Network: r.Head.Network, Records: r.discards}
	for _, subject := range notes.SubjectsOf(e.last, &e.Cause.Update) {
		on.Notes = append(on.Notes, r.notes[subject]...)
	}
	return on
}

// noteCredential keeps a credential or stand-in if the Point asks about it. It goes on past the Point, since a machine may be given by a later key.
func (p *pass) noteCredential(k *trust.Credential) {
	if name := p.namesAt[k.Slot]; name != "" && !k.StandsIn() {
		k = called(k, name)
	}
	if p.point.Machine != nil && !p.passedOn[k.Slot] && p.point.Machine(k) {
		p.Picked[k.Slot] = append(p.Picked[k.Slot], k)
	}
}

// noteEnding keeps the end of a machine, if the Point asks about that machine and has not been passed.
func (p *pass) noteEnding(k *trust.Credential, height uint64, cause *trust.Entry) {
	if p.passed {
		p.passedOn[k.Slot] = true
		return
	}
	delete(p.Suspended, k.Slot)
	if picked := p.Picked[k.Slot]; picked != nil {
		p.Endings = append(p.Endings, Ending{cmp.Or(p.earlier[k.Slot], k), height, cause, picked, k})
		delete(p.Picked, k.Slot)
	}
}

// noteEffect follows an effect that may end a machine, or give it a credential.
func (p *pass) noteEffect(e trust.Effect, height uint64, cause *trust.Entry) {
	if e.Kind == trust.KindAmend {
		p.noteAmend(e)
		return
	} else if ledger.KeepsCredential(e) {
		p.noteStanding(e, height, cause)
		return
	}
	if e.Kind == trust.KindReinstate {
		p.noteReturn(e.New)
	}
	if e.New != nil {
		p.noteCredential(e.New)
	} else if e.Old != nil {
		p.noteEnding(e.Old, height, cause)
	}
	if e.Old != nil {
		delete(p.earlier, e.Old.Slot)
	}
}

// noteReturn lets the earlier keys of a machine that is in again lead to it, if the Point asks about that machine.
func (p *pass) noteReturn(k *trust.Credential) {
	for _, e := range slices.Backward(p.Endings) {
		if !p.passed && sameIdentity(e.Machine, k) {
			if p.Picked[k.Slot] = slices.Clip(e.Picked); !k.HasName(e.Machine.Name) { // lost blocks have renamed it
				p.rename(k)
			}
			return
		}
	}
}

// sameIdentity goes by as much of an identity as a stand-in has.
func sameIdentity(a, b *trust.Credential) bool {
	return a.Identity == b.Identity || (a.StandsIn() || b.StandsIn()) && [8]byte(a.Identity[:]) == [8]byte(b.Identity[:])
}

func (p *pass) noteStanding(e trust.Effect, height uint64, cause *trust.Entry) {
	switch slot := e.Old.Slot; {
	case p.passed:
	case e.Kind == trust.KindResume:
		delete(p.Suspended, slot)
	default:
		if p.Suspended[slot] = (Suspension{cause, height}); p.Picked[slot] != nil {
			p.Interruptions++
		}
	}
}

// noteLostStandings goes by the roster at the end of a gap.
func (p *pass) noteLostStandings(landing *trust.State) {
	if p.passed {
		return
	}
	clear(p.Suspended)
	for slot := range landing.Roster.Slots() {
		if landing.Roster.Entry(slot).Standing.Suspended() {
			p.Suspended[slot] = Suspension{}
		}
	}
}

// keepReason goes on past the Point, since a reason may be sealed after its statement.
func (p *pass) keepReason(e *trust.Entry) {
	if reason := ledger.ReasonIn(e); reason != nil {
		p.reasons[reason.Digest()] = reason
	}
}

// keepRecord keeps the records that explain decisions.
func (p *pass) keepRecord(logged *trust.Logged) {
	if logged == nil {
		return
	}
	switch record := logged.Record.(type) {
	case *trust.Permit:
		p.permitLabels[record.Key] = record.Label
	case *trust.Discard:
		p.discards = append(p.discards, logged)
	case *trust.Sought: // it has the motive of a sealed twin
		if !ledger.IsKeepOut(new(trust.NewRecord(record))) {
			p.keepRecord(&trust.Logged{Height: logged.Height, Signer: logged.Signer, Record: (*trust.Note)(record)})
		}
	case *trust.Note:
		for _, m := range record.Machines {
			subject := notes.SubjectOf(m.Identity)
			p.notes[subject] = append(p.notes[subject], logged)
		}
	}
}
