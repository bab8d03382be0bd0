package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A note says why a signer had some machines revoked. It is sealed apart from the revocation, before or
// after it, so the ledger indexes notes by machine. It also indexes them by permit, for the permits' daily limits.

// A Subject is the start of an identity, by which notes about one machine are found. The rest of a
// stand-in's identity changes with each recovery. A stand-in whose entry has a binding shares it with its machine.
type Subject [8]byte

// SubjectOf returns the Subject of an identity.
func SubjectOf(identity trust.PublicKey) Subject { return Subject(identity[:]) }

// SubjectsOf returns all under which a revoked machine may have been noted: its own, the one by which its
// revocation named it, and that of a stand-in without a binding.
func SubjectsOf(k *trust.Credential, revocation *trust.Update) []Subject {
	fingerprint := k.Fingerprint()
	subjects := []Subject{SubjectOf(k.Identity), Subject(fingerprint[:])}
	for _, t := range revocation.Targets {
		if t.Slot == k.Slot && !slices.Contains(subjects, SubjectOf(t.Identity)) && t.MayName(k.Target()) {
			subjects = append(subjects, SubjectOf(t.Identity))
		}
	}
	return subjects
}

// putNote writes the rows of a logged note.
func (w *writer) putNote(logged *trust.Logged, stored reader) {
	note := *logged.Record.(*trust.Note)
	machines := note.Machines
	note.Machines = nil
	for _, m := range machines {
		key := binary.BigEndian.AppendUint64(noteRows.key(m.Identity[:]...), logged.Height)
		w.put(binary.BigEndian.AppendUint64(key, uint64(logged.Signer)), &trust.Logged{Height: logged.Height, Signer: logged.Signer, Record: &note})
		if note.Permit != (trust.PublicKey{}) {
			w.put(append(askedFrom(logged.Signer, note.Permit, logged.Height), m.Identity[:]...), &m.Identity)
		}
		if w.noted == nil {
			w.noted = map[Subject]bool{}
		}
		w.noted[SubjectOf(m.Identity)] = true
		if gone := w.former(m.Identity, stored); gone != nil && gone.End.Kind == trust.KindLeave {
			w.putVacated(gone.Credential, trust.KindRevoke)
		}
	}
}

// isNoted is also true if the rows cannot be read.
func (w *writer) isNoted(identity trust.PublicKey, stored reader) bool {
	notes, err := stored.notesUnder(SubjectOf(identity))
	return w.noted[SubjectOf(identity)] || len(notes) > 0 || err != nil
}

// Notes returns every signer's notes about a machine, oldest first, without their lists of machines. Any goroutine may call it.
func (l *Ledger) Notes(identity trust.PublicKey) ([]*trust.Logged, error) {
	return l.notesUnder(SubjectOf(identity))
}

// NotesOnRevoked is Notes for all the SubjectsOf a machine that was revoked at a height, WithoutOtherRequests.
func (l *Ledger) NotesOnRevoked(k *trust.Credential, revocation *trust.Entry, height uint64, history History) ([]*trust.Logged, error) {
	subjects := SubjectsOf(k, &revocation.Update)
	notes, err := l.notesUnder(subjects...)
	if len(notes) > 1 && len(revocation.Update.Approvals) > 0 {
		err = l.ListMachines(notes, subjects...)
	}
	return history.WithoutOtherRequests(notes, revocation, height), err
}

func (r reader) notesUnder(subjects ...Subject) (notes []*trust.Logged, _ error) {
	for _, subject := range subjects {
		from := noteRows.key(subject[:]...)
		err := r.scanTo(from, kv.PrefixEnd(from), func(key, row []byte) error {
			notes = append(notes, new(trust.Logged))
			return decode(key, bytes.Clone(row), notes[len(notes)-1])
		})
		if err != nil {
			return nil, err
		}
	}
	SortNotes(notes)
	return notes, nil
}

// SortNotes puts the notes about one machine in the order that NoteOn needs.
func SortNotes(notes []*trust.Logged) {
	slices.SortStableFunc(notes, func(a, b *trust.Logged) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Signer, b.Signer))
	})
}

// Noted reports whether the log has a request to revoke a machine that has left. Any goroutine may call it, with the ledger's Records.
// A discard names no machines, so any that a note's signer made before the machine left is taken to have ended that request.
func (l *Ledger) Noted(m Machine, records []*trust.Logged) (bool, error) {
	notes, err := l.Notes(m.Identity)
	return slices.ContainsFunc(notes, func(note *trust.Logged) bool {
		return !slices.ContainsFunc(records, func(r *trust.Logged) bool {
			_, isDiscard := r.Record.(*trust.Discard)
			return isDiscard && r.Signer == note.Signer && note.Height <= r.Height && r.Height < m.End.Height
		})
	}), err
}

// Decided reports whether an update revoked its machines on a signer's word.
func Decided(revocation *trust.Update, signer trust.SignerID) bool {
	if len(revocation.Approvals) == 0 {
		return revocation.Signer == signer
	}
	return slices.ContainsFunc(revocation.Approvals, func(v trust.Vote) bool { return v.Signer == signer })
}

// NoteOn picks, from the notes about a machine, the one that explains the update which revoked it: the latest last word
// of a signer that Decided it. It returns nil if there is none. No other signer can put words in their mouths.
func NoteOn(revocation *trust.Update, notes []*trust.Logged) *trust.Logged {
	return lastWord(notes, func(n *trust.Logged) bool { return Decided(revocation, n.Signer) })
}

// NoteAfter is NoteOn for a request that came to another signer once the revocation had been sealed at a height.
func NoteAfter(revocation *trust.Update, height uint64, notes []*trust.Logged) *trust.Logged {
	return lastWord(notes, func(n *trust.Logged) bool { return n.Height >= height && !Decided(revocation, n.Signer) })
}

// lastWord returns the latest of the wanted notes that says something. A blank note takes back only its own signer's words.
func lastWord(notes []*trust.Logged, wanted func(*trust.Logged) bool) *trust.Logged {
	var blanked []trust.SignerID
	for _, logged := range slices.Backward(notes) {
		if isBlank(logged.Record.(*trust.Note)) {
			blanked = append(blanked, logged.Signer)
		} else if wanted(logged) && !slices.Contains(blanked, logged.Signer) {
			return logged
		}
	}
	return nil
}

func isBlank(n *trust.Note) bool {
	return n.Reason == "" && n.Actor == "" && n.Permit == trust.PublicKey{}
}
