package query

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notes"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// This file says who decided an update, and why.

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

// A Scribe words the decisions in a log, for a server or an audit.
type Scribe struct {
	// Authority is the latest, which names every signer.
	Authority *trust.Authority
	Label     PermitLabels
	// Reason finds a reason by its digest, or returns nil.
	Reason func(trust.Hash) *trust.Reason
	// Proposer says who proposed an approved update, which the log does not. It may be nil.
	Proposer func(*trust.Update) (id trust.SignerID, known bool)
}

func (v View) scribe() Scribe {
	return Scribe{v.head.Authority(), v.labels, func(digest trust.Hash) *trust.Reason {
		reason, _, _ := v.Ledger.Reason(digest) // one that cannot be read is missing
		return reason
	}, v.Proposer}
}

// Deciders names the signers on whose word an update acts.
func Deciders(a *trust.Authority, u *trust.Update) []string {
	names := []string{}
	for _, id := range ledger.Deciders(u) {
		names = append(names, SignerName(a, id))
	}
	return names
}

// deciders puts the proposer of an approved update first, if that is known.
func (s Scribe) deciders(u *trust.Update) (names []string, proposer string) {
	names = Deciders(s.Authority, u)
	if len(u.Approvals) == 0 || u.Kind == trust.KindChange || s.Proposer == nil {
		return names, ""
	}
	id, known := s.Proposer(u)
	i := slices.Index(ledger.Deciders(u), id)
	if !known || i < 0 {
		return names, ""
	}
	return slices.Concat(names[i:i+1], names[:i], names[i+1:]), names[i]
}

// Who says on whose word an update at a height did something to a machine.
func (s Scribe) Who(act control.Act, u *trust.Update, height uint64) string {
	switch names, proposer := s.deciders(u); {
	case u.Kind == trust.KindHeal && u.Heal.HasSubject():
		return fmt.Sprintf("it was %s at height %d, which was %s", act.Done(), height, causeOfHeal(u.Heal))
	case u.Kind == trust.KindHeal:
		return fmt.Sprintf("it was %s on a lost branch of the log, and that was carried over at height %d", act.Done(), height)
	case u.Kind == trust.KindEnd:
		return whoEnded(act, u, height)
	case proposer != "":
		return fmt.Sprintf("it was %s at height %d, proposed by %s and approved by %s", act.Done(), height, proposer, strings.Join(names, ", "))
	case len(u.Approvals) > 0:
		return fmt.Sprintf("it was %s at height %d, approved by %s", act.Done(), height, strings.Join(names, ", "))
	default:
		return fmt.Sprintf("%s %s it at height %d", names[0], act.Done(), height)
	}
}

// Note describes the motive that an update at a height signs, or returns nil if the log has nothing of one.
func (s Scribe) Note(u *trust.Update, height uint64) *control.Note {
	motive := control.Motive{Permit: u.Motive().Permit}
	if reason := s.Reason(u.Motive().Reason); reason != nil {
		motive.Reason, motive.Actor = reason.Text, reason.Actor
	}
	if motive == (control.Motive{}) {
		return nil
	}
	note := &control.Note{Motive: motive, Height: height}
	if len(u.Approvals) == 0 { // the log does not say which approver wrote a proposal
		note.Signer = Deciders(s.Authority, u)[0]
	}
	return s.labelled(note)
}

func (s Scribe) labelled(note *control.Note) *control.Note {
	if note.Permit != (trust.PublicKey{}) {
		note.PermitLabel = s.Label(note.Permit)
	}
	return note
}

// Revoked describes the entry that revoked a machine at a height, in words and in fields. It leaves out the time.
// The old notes are those about that machine, if the entry is from before version 4 of the rules.
func (s Scribe) Revoked(e *trust.Entry, height uint64, old notes.OnMachine) (who, later string, _ *control.Decision) {
	decision := s.Decision(&e.Update, height)
	if e.Update.Revokes() {
		decision.Note, later = s.explainOld(e, height, old)
	}
	return s.Who(control.Revoke, &e.Update, height), later, decision
}

// Decision describes an update at a height. It leaves out the time.
func (s Scribe) Decision(u *trust.Update, height uint64) *control.Decision {
	return &control.Decision{Height: height, By: Deciders(s.Authority, u), Note: s.Note(u, height), Cause: causeOf(u)}
}

// dated gives a decision the date of its block.
func (v View) dated(d *control.Decision) *control.Decision {
	if block, err := v.Ledger.Decoded(d.Height); err == nil { // the decision was just read from it
		d.Time = HeaderTime(&block.Header)
	}
	return d
}

// describeRevoked says in words and in fields when a machine was revoked, by whom and why.
func (v View) describeRevoked(m ledger.Machine) (string, *control.Decision) {
	ending, err := v.Ledger.Ending(m)
	var old notes.OnMachine
	if err == nil {
		old, err = v.Ledger.OldNotes(m.Credential, ending, v.records)
	}
	if err != nil {
		return fmt.Sprintf("it was revoked at height %d, but %v", m.End.Height, err), nil
	}
	who, later, decision := v.scribe().Revoked(ending, m.End.Height, old)
	return who + later, v.dated(decision)
}

// describeSuspended is describeRevoked for a machine that the head shows suspended.
func (v View) describeSuspended(slot uint32) (string, *control.Suspension) {
	e, height, err := v.Ledger.Suspension(slot, v.head.Height())
	who, suspension := v.scribe().Suspended(v.head.Roster.Entry(slot).Standing.Holder, e, height)
	if err != nil {
		return fmt.Sprintf("it is suspended, but %v", err), suspension
	} else if e != nil {
		v.dated(&suspension.Decision)
	}
	return who, suspension
}

// Suspended describes a suspension by its holder, and by the latest entry that made it, which is nil if lost blocks may have that.
func (s Scribe) Suspended(holder roster.Holder, e *trust.Entry, height uint64) (string, *control.Suspension) {
	who, suspension := "it is suspended, and lost blocks may say by whom", &control.Suspension{Decision: control.Decision{By: []string{}}}
	if e != nil {
		who, suspension.Decision = s.Who(control.Suspend, &e.Update, height), *s.Decision(&e.Update, height)
	}
	if id, single := holder.Signer(); single && s.Authority.Active(trust.SignerID(id)) != nil {
		suspension.Resumer = SignerName(s.Authority, trust.SignerID(id))
	} else if holder == roster.Idleness {
		suspension.Resumer = control.AnySigner
	}
	return who, suspension
}

// returnsOf lists the revocations of a machine that have been undone, oldest first.
func (v View) returnsOf(identity trust.PublicKey) (returns []control.Return) {
	past, _ := v.Ledger.PastOf(identity) // the machine's state does not rest on them
	for _, p := range past {
		if p.Returned > v.head.Height() {
			break
		}
		r := control.Return{Revoked: v.Describe(p.Machine).Revoked}
		if e, err := v.Ledger.Effecting(p.Returned, trust.KindReinstate, p.Credential); err == nil {
			r.Reinstated = v.dated(v.scribe().Decision(&e.Update, p.Returned))
		}
		returns = append(returns, r)
	}
	return returns
}
