package query

import (
	"math"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

const (
	// eventPageBytes is about how much of the log one page of events reads.
	eventPageBytes = 512 << 10
	// gapIndex puts a gap after every event of its last block, so a follower that had read part of that block is told too.
	gapIndex = math.MaxUint32 - 1
	// identifiedAtOnce keeps one Turn to about a millisecond.
	identifiedAtOnce = 128
)

// A Turn runs a function on the ledger's goroutine, and waits for it.
type Turn func(func(*ledger.Ledger) error) error

// search returns the current and former machines that are wanted, and the ledger's Earlier credentials.
func (turn Turn) search(wanted func(ledger.Machine) bool) ([]ledger.Machine, map[uint32]*trust.Credential, error) {
	var find func() ([]ledger.Machine, error)
	var earlier map[uint32]*trust.Credential
	err := turn(func(l *ledger.Ledger) error {
		find, earlier = l.Search(ledger.Filter{Former: true, Also: wanted}), l.Earlier()
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	found, err := find()
	return found, earlier, err
}

// An event has the credential of its machine, if it concerns one that is known.
type event struct {
	control.Event
	machine *trust.Credential
	// noted is how a note names its machine.
	noted trust.Target
}

func (e event) about(k *trust.Credential) event {
	e.machine, e.Name, e.Identity, e.MeshIP, e.Depot = k, k.Name, k.Identity, k.MeshAddress(), k.Depot
	return e
}

// EventKinds lists every kind of event.
func EventKinds() []string {
	kinds := []string{"gap", kindCutOff, kindReinstate, migrate.KindBookkeeping}
	for kind := trust.KindAdmit; !strings.HasPrefix(kind.String(), "kind-"); kind++ {
		if kind != trust.KindDenial { // to an operator that is a revocation
			kinds = append(kinds, kind.String())
		}
	}
	return kinds
}

// Events returns a page of the events after the query's place. Any goroutine but the ledger's may call it.
func (v View) Events(q control.EventQuery, turn Turn) (control.Events, error) {
	for _, kind := range q.Kinds {
		if !slices.Contains(EventKinds(), kind) {
			return control.Events{}, control.Errorf(control.Invalid, "no event has the kind %q", kind).WithHint("the kinds are %s", strings.Join(EventKinds(), ", "))
		}
	}
	page := control.Events{Head: v.head.Height()}
	events, through, err := v.allEvents(BlocksBefore(q.After), turn)
	if err == nil {
		err = identifyNoted(events, turn)
	}
	if err != nil {
		return page, err
	}
	wanted, err := eventFilter(q, turn)
	page.Through, page.List = through, make([]control.Event, 0, len(events))
	for i := 0; err == nil && i < len(events); i++ {
		if wanted(&events[i]) {
			page.List = append(page.List, events[i].Event)
		}
	}
	return page, err
}

// BlocksBefore returns the height up to which no event comes after a place.
func BlocksBefore(after control.EventID) uint64 {
	if after == control.EndOf(after.Height) || after.Height == 0 {
		return after.Height
	}
	return after.Height - 1
}

func (v View) allEvents(after uint64, turn Turn) (events []event, through uint64, _ error) {
	if after >= v.head.Height() {
		return nil, after, nil
	}
	if gap := v.Ledger.GapAt(after + 1); gap != nil {
		e := otherEvent(v.gapEntry(gap))
		e.ID = control.EventID{Height: gap.End(), Index: gapIndex}
		return []event{e}, gap.End(), nil
	}
	blocks, err := v.Ledger.Blocks(after, eventPageBytes)
	for i := 0; err == nil && i < len(blocks) && blocks[i].Header.Height <= v.head.Height(); i++ {
		events, err = v.appendBlock(events, &blocks[i].Block, turn)
		after++
	}
	return events, after, err
}

// appendBlock numbers a block's events. Followers store those numbers, so appendEntry must never
// give more or fewer for an old kind of update. The changes of standing therefore come last.
func (v View) appendBlock(events []event, block *trust.Block, turn Turn) ([]event, error) {
	entries, err := block.Entries()
	if err != nil {
		return nil, err
	}
	first := len(events)
	for i := range entries {
		events = v.appendEntry(events, &block.Header, &entries[i])
	}
	for i := range events[first:] {
		events[first+i].ID.Index = uint32(i)
	}
	standing, err := v.standingEvents(&block.Header, entries, uint32(len(events)-first), turn)
	events = append(events, standing...)
	height, time := block.Header.Height, HeaderTime(&block.Header)
	for i := range events[first:] {
		e := &events[first+i]
		e.ID.Height, e.Height, e.Time = height, height, time
	}
	return events, err
}

func (v View) appendEntry(events []event, header *trust.Header, e *trust.Entry) []event {
	u := &e.Update
	switch u.Kind {
	case trust.KindAdmit, trust.KindRotate, trust.KindRevoke, trust.KindDenial, trust.KindLeave, trust.KindRevouch, trust.KindRestore, trust.KindReclaim:
		for item, outcome := range e.Outcomes {
			if outcome.Refusal == 0 {
				events = append(events, v.machineEvent(header.Height, u, item, outcome))
			}
		}
	case trust.KindNote:
		by := Deciders(v.head.Authority(), u)
		note := Note(v.head.Authority(), &trust.Logged{Height: header.Height, Signer: u.Signer, Record: u.Record}, v.labels)
		for _, m := range u.Record.(*trust.Note).Machines {
			events = append(events, event{Event: control.Event{Kind: u.Kind.String(), By: by, Identity: m.Identity, Note: note}, noted: m})
		}
	default:
		if u.Kind.IsRecord() && e.Outcomes[0].Refusal != 0 {
			break
		}
		entry := v.logEntry(header, e)
		if u.Kind == trust.KindWithdraw {
			withdrawals := v.newWithdrawalReader()
			withdrawals.note(0, &v.head.OpeningOf(header.Epoch).Summary.Authority, e)
			entry = withdrawals.describe([]control.LogEntry{entry})[0]
		}
		events = append(events, otherEvent(entry))
	}
	return events
}

// otherEvent is the one event of an update that concerns no single machine.
func otherEvent(entry control.LogEntry) event {
	return event{Event: control.Event{Height: entry.Height, Time: entry.Time, Kind: entry.Kind, By: entry.By, Detail: strings.Join(entry.Items, "; ")}}
}

func (v View) machineEvent(height uint64, u *trust.Update, item int, outcome trust.Outcome) event {
	e, k := event{Event: control.Event{Kind: u.Kind.String()}}, v.named(outcome.Old)
	switch u.Kind {
	case trust.KindAdmit:
		admission := &u.Admissions[item]
		k = &trust.Credential{Subject: admission.Subject, Slot: outcome.Slot, Fresh: outcome.Fresh, Admitted: height}
		e.By, e.Token = Deciders(v.head.Authority(), u), admission.Token
	case trust.KindRevoke, trust.KindDenial:
		e.Kind, e.By = trust.KindRevoke.String(), Deciders(v.head.Authority(), u)
	case trust.KindRevouch:
		e.By = Deciders(v.head.Authority(), u)
	case trust.KindRestore, trust.KindReclaim:
		k = u.Credential
	default:
		e.By = []string{k.Name}
	}
	return e.about(k)
}

// identifyNoted finds the machines of notes, which name them only by their identities.
func identifyNoted(events []event, turn Turn) error {
	var noted []*event
	for i := range events {
		if events[i].Kind == trust.KindNote.String() {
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

// eventFilter lets a gap through every filter, since any event may be missing there.
func eventFilter(q control.EventQuery, turn Turn) (func(*event) bool, error) {
	depots := map[string]bool{}
	for _, depot := range q.Depots {
		depots[trust.FoldName(depot)], depots[trust.UnknownDepot(trust.DepotOf(depot))] = true, true
	}
	isMeant, err := machineFilter(ReadText(q.Machine), turn)
	return func(e *event) bool {
		if e.ID.Height == q.After.Height && e.ID.Index <= q.After.Index {
			return false
		}
		return e.Kind == "gap" || (len(q.Kinds) == 0 || slices.Contains(q.Kinds, e.Kind)) &&
			(len(depots) == 0 || depots[trust.FoldName(e.Depot)]) && (q.Machine == "" || isMeant(e))
	}, err
}

// machineFilter takes every holder of a name or mesh address, so that a follower misses nothing when that passes on.
// It takes an identity's machine under each form that recoveries have given it.
func machineFilter(text Text, turn Turn) (func(*event) bool, error) {
	var owner ledger.Machine
	if text.isWholeKey() {
		err := turn(func(l *ledger.Ledger) (err error) {
			owner, err = l.Identified(text.key)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return func(e *event) bool {
		if text.digits != "" && strings.HasPrefix(e.Identity.String(), text.digits) {
			return true
		}
		k := e.machine
		return k != nil && (text.Fit(k).PassesOn() || owner.Credential != nil && control.SameMachine(k.Target(), owner.Target()))
	}, nil
}
