package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notes"
)

// Blocks of version 3 of the rules hold notes. The ledger indexes them as 0.9.1 does, so that release can still open the store.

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
			w.noted = map[notes.Subject]bool{}
		}
		w.noted[notes.SubjectOf(m.Identity)] = true
		if gone := w.former(m.Identity, stored); gone != nil && gone.End.Kind == trust.KindLeave {
			w.putVacated(gone.Credential, trust.KindRevoke)
		}
	}
}

// isNoted is also true if the rows cannot be read.
func (w *writer) isNoted(identity trust.PublicKey, stored reader) bool {
	found, err := stored.notesUnder(notes.SubjectOf(identity))
	return w.noted[notes.SubjectOf(identity)] || len(found) > 0 || err != nil
}

// OldNotes returns the notes about a machine that an entry ended. Any goroutine may call it, with the ledger's Records.
func (l *Ledger) OldNotes(k *trust.Credential, ending *trust.Entry, records []*trust.Logged) (notes.OnMachine, error) {
	if l.State().Epochs[0].Summary.Authority.HasTickets() {
		return notes.OnMachine{}, nil
	}
	subjects := notes.SubjectsOf(k, &ending.Update)
	found, err := l.notesUnder(subjects...)
	if len(found) > 1 && len(ending.Update.Approvals) > 0 {
		err = l.listMachines(found, subjects)
	}
	return notes.OnMachine{Network: l.State().Network, Notes: found, Records: records}, err
}

func (r reader) notesUnder(subjects ...notes.Subject) (found []*trust.Logged, _ error) {
	for _, subject := range subjects {
		err := r.scanUnder(noteRows.key(subject[:]...), func(key, row []byte) error {
			found = append(found, new(trust.Logged))
			return decode(key, bytes.Clone(row), found[len(found)-1])
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// listMachines gives notes that were read under some subjects their lists of machines, which only the blocks have.
func (l *Ledger) listMachines(found []*trust.Logged, subjects []notes.Subject) error {
	isSubject := func(t trust.Target) bool { return slices.Contains(subjects, notes.SubjectOf(t.Identity)) }
	for _, logged := range found {
		all, err := l.notesIn(logged.Height)
		if err != nil {
			return err
		}
		for _, whole := range all {
			if whole.Signer == logged.Signer && slices.ContainsFunc(whole.Record.(*trust.Note).Machines, isSubject) {
				logged.Record = whole.Record
			}
		}
	}
	return nil
}

func (l *Ledger) notesIn(height uint64) (found []trust.Logged, _ error) {
	if known, read := l.blockNotes.Load(height); read {
		return known.([]trust.Logged), nil
	}
	block, err := l.Decoded(height)
	if err != nil {
		return nil, err
	}
	for i := range block.Entries {
		if u := &block.Entries[i].Update; u.Kind == trust.KindNote {
			found = append(found, trust.Logged{Height: height, Signer: u.Signer, Record: u.Record})
		}
	}
	l.blockNotes.Store(height, found)
	return found, nil
}
