package query

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
)

// PermitLabels gives the label of a permit, or "" for a key that is none.
type PermitLabels func(key trust.PublicKey) string

// labelsIn reads the records only if a label is asked for.
func labelsIn(records []*trust.Logged) PermitLabels {
	labels := sync.OnceValue(func() map[trust.PublicKey]string {
		labels := map[trust.PublicKey]string{}
		for _, logged := range records {
			if permit, isPermit := logged.Record.(*trust.Permit); isPermit {
				labels[permit.Key] = permit.Label
			}
		}
		return labels
	})
	return func(key trust.PublicKey) string { return labels()[key] }
}

// Note describes a logged note. It returns nil if there is none, or if the note says nothing.
func Note(a *trust.Authority, logged *trust.Logged, label PermitLabels) *control.Note {
	if logged == nil {
		return nil
	}
	note := &control.Note{Motive: motive.OfNote(logged.Record.(*trust.Note)), Signer: SignerName(a, logged.Signer), Height: logged.Height}
	if note.Motive == (control.Motive{}) {
		return nil
	}
	if note.Permit != (trust.PublicKey{}) {
		note.PermitLabel = label(note.Permit)
	}
	return note
}

// Deciders names the signers on whose word an update revoked its machines.
func Deciders(a *trust.Authority, u *trust.Update) (names []string) {
	if len(u.Approvals) == 0 {
		return []string{SignerName(a, u.Signer)}
	}
	for _, approval := range u.Approvals {
		names = append(names, SignerName(a, approval.Signer))
	}
	return names
}

func (v View) history() ledger.History {
	return ledger.History{Network: v.head.Network, Records: v.records}
}

// noteOn returns the note that explains why an entry at a height revoked a machine, or nil.
func (v View) noteOn(revocation *trust.Entry, height uint64, k *trust.Credential) (*control.Note, error) {
	all, err := v.Ledger.NotesOnRevoked(k, revocation, height, v.history())
	return Note(v.head.Authority(), ledger.NoteOn(&revocation.Update, all), v.labels), err
}

// describeRevoked says in words and in fields when a machine was revoked, by whom and why.
func (v View) describeRevoked(m ledger.Machine) (string, *control.Revoked) {
	block, blockErr := v.Ledger.Decoded(m.End.Height)
	ending, err := v.Ledger.Ending(m)
	var all []*trust.Logged
	err = cmp.Or(blockErr, err)
	if err == nil {
		all, err = v.Ledger.NotesOnRevoked(m.Credential, ending, m.End.Height, v.history())
	}
	if err != nil {
		return fmt.Sprintf("it was revoked at height %d, but %v", m.End.Height, err), nil
	}
	u := &ending.Update
	note, later := Explain(v.head.Authority(), u, m.End.Height, all, v.labels)
	return v.whoRevoked(u, m.End.Height) + later, &control.Revoked{Height: m.End.Height, Time: HeaderTime(&block.Header), By: Deciders(v.head.Authority(), u), Note: note}
}

// Explain picks, from all the notes about a machine, that of the request which caused its revocation at a height.
// If there is none, it may describe a later request instead, as a clause to follow who revoked the machine.
func Explain(a *trust.Authority, revocation *trust.Update, height uint64, all []*trust.Logged, label PermitLabels) (cause *control.Note, later string) {
	cause = Note(a, ledger.NoteOn(revocation, all), label)
	if note := Note(a, ledger.NoteAfter(revocation, height, all), label); cause == nil && note != nil {
		later = fmt.Sprintf("; a later request, to %s, gave %s", note.Signer, note)
	}
	return cause, later
}

// describeIfLater says so of a note by a signer that was asked only once others had revoked the machine.
func describeIfLater(l *ledger.Ledger, m ledger.Machine, note *control.Note) (string, error) {
	if note == nil || m.End == nil || m.End.Kind != trust.KindRevoke || m.End.Height > note.Height {
		return "", nil
	}
	revocation, err := l.Ending(m)
	if err != nil || slices.Contains(Deciders(l.State().Authority(), &revocation.Update), note.Signer) {
		return "", err
	}
	return "a later request, which revoked nothing", nil
}

// noteItems are the items of a note in the log: one for each machine.
func (v View) noteItems(u *trust.Update) (items []string) {
	text := "no reason was given"
	if note := Note(v.head.Authority(), &trust.Logged{Record: u.Record}, v.labels); note != nil {
		text = note.String()
	}
	machines := u.Record.(*trust.Note).Machines
	if len(machines) == 0 {
		return []string{"on no machine: " + text}
	}
	for _, m := range machines {
		items = append(items, fmt.Sprintf("on revoking identity %.16s: %s", m.Identity, text))
	}
	return items
}
