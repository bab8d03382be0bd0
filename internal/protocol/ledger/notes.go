package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A note says why a signer had some machines revoked. It is sealed apart from the revocation, before or
// after it, so the ledger indexes notes by machine. It also indexes them by permit, for the permits' daily limits.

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
		if k := w.leaver(m.Identity, stored); k != nil {
			w.putVacated(k, trust.KindRevoke)
		}
	}
}

// leaver returns the credential of a machine that has left, or nil. A row that cannot be read is reported by whoever next reads it.
func (w *writer) leaver(identity trust.PublicKey, stored reader) *trust.Credential {
	if k := w.leavers[identity]; k != nil {
		return k
	}
	var m Machine
	if found, err := stored.get(formerRows.key(identity[:]...), &m); found && err == nil && m.End.Kind == trust.KindLeave {
		return m.Credential
	}
	return nil
}

func askedBy(signer trust.SignerID, permit trust.PublicKey) []byte {
	return binary.BigEndian.AppendUint64(askedRows.key(permit[:]...), uint64(signer))
}

func askedFrom(signer trust.SignerID, permit trust.PublicKey, height uint64) []byte {
	return binary.BigEndian.AppendUint64(askedBy(signer, permit), height)
}

// Notes returns every signer's notes about a machine, oldest first, without their lists of machines. Any goroutine may call it.
func (l *Ledger) Notes(identity trust.PublicKey) (notes []*trust.Logged, _ error) {
	from := noteRows.key(identity[:]...)
	err := l.scanTo(from, kv.PrefixEnd(from), func(key, row []byte) error {
		notes = append(notes, new(trust.Logged))
		return decode(key, bytes.Clone(row), notes[len(notes)-1])
	})
	if err != nil {
		return nil, err
	}
	return notes, nil
}

// NotedSinceLeaving reports whether any signer was asked to revoke a machine after that had left.
func (l *Ledger) NotedSinceLeaving(m Machine) (bool, error) {
	notes, err := l.Notes(m.Identity)
	return len(notes) > 0 && notes[len(notes)-1].Height >= m.End.Height, err
}

// NoteOn picks, from the notes about a machine, the one that explains the update which revoked it: the latest
// by a signer on whose word that was done. It returns nil if there is none. No other signer can put words in their mouths.
func NoteOn(revocation *trust.Update, notes []*trust.Logged) *trust.Logged {
	for _, note := range slices.Backward(notes) {
		approved := slices.ContainsFunc(revocation.Approvals, func(v trust.Vote) bool { return v.Signer == note.Signer })
		if approved || len(revocation.Approvals) == 0 && note.Signer == revocation.Signer {
			return note
		}
	}
	return nil
}

// AskedBy returns the machines of a signer's notes that name a permit, from a height upward.
func (l *Ledger) AskedBy(signer trust.SignerID, permit trust.PublicKey, from uint64) (identities []trust.PublicKey, _ error) {
	err := l.scanTo(askedFrom(signer, permit, from), kv.PrefixEnd(askedBy(signer, permit)), func(key, row []byte) error {
		identities = append(identities, trust.PublicKey{})
		return decode(key, row, &identities[len(identities)-1])
	})
	return identities, err
}
