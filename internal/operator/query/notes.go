package query

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notes"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// This file shows the requests that are logged apart from any revocation. Under version 3 of the rules each reason
// was such a note. Now only a request for machines that were out already is.

func noteIn(r trust.Record) *trust.Note {
	if sought, is := r.(*trust.Sought); is {
		return (*trust.Note)(sought)
	}
	return r.(*trust.Note)
}

// identifiedAtOnce keeps one Turn to about a millisecond.
const identifiedAtOnce = 128

// requestNote describes a logged note. It returns nil if there is none, or if the note says nothing.
func (s Scribe) requestNote(logged *trust.Logged) *control.Note {
	if logged == nil {
		return nil
	}
	n := noteIn(logged.Record)
	motive := control.Motive{Reason: n.Reason, Actor: n.Actor, Permit: n.Permit}
	if motive == (control.Motive{}) {
		return nil
	}
	return s.labelled(&control.Note{Motive: motive, Signer: SignerName(s.Authority, logged.Signer), Height: logged.Height})
}

// explainOld gives the note of the request that caused a revocation. If there is none, it may
// describe a later request instead, as a clause to follow who revoked the machine.
func (s Scribe) explainOld(revocation *trust.Entry, height uint64, old notes.OnMachine) (*control.Note, string) {
	cause, after := old.Explain(revocation, height)
	if later := s.requestNote(after); cause == nil && later != nil {
		return nil, fmt.Sprintf("; a later request, to %s, gave %s", later.Signer, later)
	}
	return s.requestNote(cause), ""
}

// requestItems are the items of a note in the log: one for each machine.
func (v View) requestItems(u *trust.Update) (items []string) {
	const noReason = "no reason was given"
	text := noReason
	if note := v.scribe().requestNote(&trust.Logged{Record: u.Record}); note != nil {
		text = note.String()
	}
	machines := noteIn(u.Record).Machines
	if ledger.IsBarrier(u) {
		return []string{"a request to amend machines found some as wished, and no signer's earlier amendment of them may follow it"}
	} else if ledger.IsKeepOut(u) {
		text = "it was out already, and no earlier request may let it in" + strings.TrimSuffix("; "+text, "; "+noReason)
	} else if len(machines) == 0 {
		return []string{"on no machine: " + text}
	}
	for _, m := range machines {
		items = append(items, fmt.Sprintf("on blocking identity %.16s: %s", m.Identity, text))
	}
	return items
}

// requestEvents has one for each machine of a note. It takes identifyNoted to name them.
func (v View) requestEvents(height uint64, u *trust.Update) (events []event) {
	by, note := Deciders(v.head.Authority(), u), v.scribe().requestNote(&trust.Logged{Height: height, Signer: u.Signer, Record: u.Record})
	for _, m := range noteIn(u.Record).Machines {
		events = append(events, event{Event: control.Event{Kind: kindNote, By: by, Identity: m.Identity, Note: note}, noted: m})
	}
	return events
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

// identifyNoted finds the machines of notes, which name them only by their identities.
func identifyNoted(events []event, turn Turn) error {
	var noted []*event
	for i := range events {
		if events[i].noted != (trust.Target{}) {
			noted = append(noted, &events[i])
		}
	}
	for some := range slices.Chunk(noted, identifiedAtOnce) {
		err := turn(func(l *ledger.Ledger) error {
			for _, e := range some {
				m, err := l.Identified(e.Identity)
				if err == nil && m.Credential != nil {
					*e = e.about(m.Credential)
					e.Detail, err = describeIfLater(l, m, e.Note)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return identifyBySlot(slices.DeleteFunc(noted, func(e *event) bool { return e.machine != nil || !e.noted.StandsIn() }), turn)
}

// identifyBySlot is for notes that were made while blocks were missing, whose stand-ins the ledger never held.
func identifyBySlot(noted []*event, turn Turn) error {
	if len(noted) == 0 {
		return nil
	}
	bySlot := map[uint32][]*event{}
	for _, e := range noted {
		bySlot[e.noted.Slot] = append(bySlot[e.noted.Slot], e)
	}
	holders, _, err := turn.search(func(m ledger.Machine) bool { return bySlot[m.Slot] != nil })
	for _, m := range holders {
		for _, e := range bySlot[m.Slot] {
			if e.noted.MayName(m.Target()) {
				*e = e.about(m.Credential)
			}
		}
	}
	return err
}
