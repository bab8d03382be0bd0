package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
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
)

// A Turn runs a function on the ledger's goroutine, and waits for it.
type Turn func(func(*ledger.Ledger) error) error

// search returns the current and former machines that are wanted, and the ledger's Earlier credentials.
func (turn Turn) search(wanted func(ledger.Machine) bool) ([]ledger.Machine, map[uint32]*trust.Credential, error) {
	var find func() ([]ledger.Machine, error)
	var earlier map[uint32]*trust.Credential
	err := turn(func(l *ledger.Ledger) error {
		find, earlier = l.Search(ledger.Filter{Former: true, Past: true, Also: wanted}), l.Earlier()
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
	// was has the name and depot that an amendment replaced.
	was trust.Label
	// noted is how a note of a request names its machine.
	noted trust.Target
}

func (e event) about(k *trust.Credential) event {
	e.machine, e.Name, e.Identity, e.MeshIP, e.Depot = k, k.Name, k.Identity, k.MeshAddress(), k.Depot
	return e
}

// EventKinds lists every kind of event.
func EventKinds() []string {
	kinds := []string{"gap", kindCutOff, migrate.KindBookkeeping}
	for kind := trust.KindAdmit; !strings.HasPrefix(kind.String(), "kind-"); kind++ {
		if _, renamed := shownAs[kind]; !renamed && kind != trust.KindFreed {
			kinds = append(kinds, kind.String())
		}
	}
	return kinds
}

// shownAs has the kinds of update that mean the same to an operator as another.
var shownAs = map[trust.Kind]trust.Kind{
	trust.KindDenial: trust.KindRevoke, trust.KindHold: trust.KindRevoke, trust.KindOrder: trust.KindRevoke, trust.KindEnd: trust.KindRevoke,
	trust.KindResumption: trust.KindResume, trust.KindAmendment: trust.KindAmend, trust.KindCancel: trust.KindDiscard, trust.KindReason: trust.KindNote, trust.KindSought: trust.KindNote,
}

// KindOf returns the kind under which an update is shown.
func KindOf(u *trust.Update) trust.Kind {
	if u.Kind == trust.KindHold || u.Kind == trust.KindOrder || u.Kind == trust.KindEnd {
		return ledger.Did(u, 0)
	} else if ledger.IsKeepOut(u) {
		return u.Kind
	}
	return cmp.Or(shownAs[u.Kind], u.Kind)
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
// give more or fewer for an old kind of update. The changes of standing and the notes therefore come last.
func (v View) appendBlock(events []event, block *trust.Block, turn Turn) ([]event, error) {
	entries, err := block.Entries()
	if err != nil {
		return nil, err
	}
	first := len(events)
	for i := range entries {
		if events, err = v.appendEntry(events, &block.Header, &entries[i]); err != nil {
			return nil, err
		}
	}
	for i := range events[first:] {
		events[first+i].ID.Index = uint32(i)
	}
	numbered := uint32(len(events) - first)
	standing, standingErr := v.standingEvents(&block.Header, entries, numbered, turn)
	notes, err := v.noteEvents(block.Header.Height, entries)
	if slices.ContainsFunc(entries, changesStanding) {
		numbered += roster.MaxSlots
	}
	for i := range notes {
		notes[i].ID.Index = numbered + uint32(i)
	}
	events, err = append(append(events, standing...), notes...), cmp.Or(standingErr, err)
	height, time := block.Header.Height, HeaderTime(&block.Header)
	for i := range events[first:] {
		e := &events[first+i]
		e.ID.Height, e.Height, e.Time = height, height, time
	}
	return events, err
}

func (v View) appendEntry(events []event, header *trust.Header, e *trust.Entry) ([]event, error) {
	switch u := &e.Update; {
	case ledger.IsKeepOut(u):
		return events, nil
	case u.Kind == trust.KindNote, u.Kind == trust.KindSought:
		return append(events, v.requestEvents(header.Height, u)...), nil
	case u.Kind == trust.KindReason, u.Kind.IsRecord() && e.Outcomes[0].Refusal != 0:
		return events, nil //nolint:nilerr // a refused record is no event
	case concernsMachines(u.Kind):
		machines, err := v.machineEvents(header.Height, e)
		if u.Kind == trust.KindHeal {
			machines = append(machines, event{Event: control.Event{Kind: u.Kind.String(), Detail: describeHeal(u.Heal)}})
		}
		return append(events, machines...), err
	}
	entry := v.logEntry(header, e)
	if e.Update.Kind == trust.KindWithdraw {
		withdrawals := v.newWithdrawalReader()
		withdrawals.note(0, &v.head.OpeningOf(header.Epoch).Summary.Authority, e)
		entry = withdrawals.describe([]control.LogEntry{entry})[0]
	}
	return append(events, otherEvent(entry)), nil
}

// concernsMachines reports whether each machine of such an update gets an event.
func concernsMachines(kind trust.Kind) bool {
	return slices.Contains([]trust.Kind{trust.KindAdmit, trust.KindRotate, trust.KindRevoke, trust.KindLeave, trust.KindRevouch,
		trust.KindRestore, trust.KindReclaim, trust.KindResume, trust.KindReinstate, trust.KindHeal, trust.KindAmend}, cmp.Or(shownAs[kind], kind))
}

const carriedOver = "carried over from a lost branch"

// causeOfHeal says why a heal does something to a machine.
func causeOfHeal(h *trust.Heal) string {
	if h.HasSubject() {
		return "carried out by a quorum of signers, to finish an approved revocation, suspension or removal"
	}
	return carriedOver
}

func describeHeal(h *trust.Heal) string {
	if h.HasSubject() {
		return fmt.Sprintf("restrictions of %d machines are %s", len(h.Ends), causeOfHeal(h))
	} else if h.Final != nil && h.Final.Shared == h.Rival.Height && h.Items() == 0 {
		return fmt.Sprintf("block %.16s at height %d is confirmed as this log's own, for a machine that had stopped there", h.Rival.Hash, h.Rival.Height)
	}
	text := fmt.Sprintf("restrictions of %d machines and the ends of %d tokens or permits are %s, whose head was %.16s at height %d", len(h.Ends), len(h.Tokens), carriedOver, h.Rival.Hash, h.Rival.Height)
	if h.Final != nil {
		text += "; that branch is superseded"
	}
	return text
}

// otherEvent is the one event of an update that concerns no single machine.
func otherEvent(entry control.LogEntry) event {
	return event{Event: control.Event{Height: entry.Height, Time: entry.Time, Kind: entry.Kind, By: entry.By, Detail: strings.Join(entry.Items, "; ")}}
}

// machineEvents returns one for each machine that an entry changed.
func (v View) machineEvents(height uint64, e *trust.Entry) (events []event, _ error) {
	u := &e.Update
	by, note := Deciders(v.head.Authority(), u), v.scribe().Note(u, height)
	for item, outcome := range e.Outcomes {
		did := ledger.Did(u, item)
		if outcome.Refusal != 0 || did == trust.KindWithdraw {
			continue
		}
		k, err := v.Ledger.Concerned(height, e, item)
		if err != nil {
			return nil, err
		}
		one := event{Event: control.Event{Kind: did.String(), By: by, Note: note}}
		switch k = v.named(k); u.Kind {
		case trust.KindAdmit:
			one.Token, one.Detail = u.Admissions[item].Token, strings.TrimSpace(withTags(v.head.Settings(), u.Admissions[item].Tags)+withTerm(u.Admissions[item].Term))
		case trust.KindAmend, trust.KindAmendment:
			m, next := &u.Amendment.Machines[item], *k
			one.was, one.Detail = k.Label(), k.Name+" gets "+proposal.DescribeAmend(v.head.Settings(), m)
			next.Name, next.Depot = cmp.Or(m.Name, k.Name), cmp.Or(m.Depot, k.Depot)
			k = &next
		case trust.KindRestore, trust.KindReclaim:
			k, one.By = u.Credential, nil
		case trust.KindRotate, trust.KindLeave:
			one.By = []string{k.Name}
		case trust.KindHeal:
			one.Detail = causeOfHeal(u.Heal)
		case trust.KindEnd:
			one.Detail = causes[u.Ending.Cause].why
		case trust.KindReinstate:
			one.Detail = "its revocation is undone"
		}
		events = append(events, one.about(k))
	}
	return events, nil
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
			(len(depots) == 0 || depots[trust.FoldName(e.Depot)] || e.was.Depot != "" && depots[trust.FoldName(e.was.Depot)]) && (q.Machine == "" || isMeant(e))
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
		if text.digits != "" && strings.HasPrefix(e.Identity.String(), text.digits) || e.was.Name != "" && trust.FoldName(e.was.Name) == trust.FoldName(text.text) {
			return true
		}
		k := e.machine
		return k != nil && (text.Fit(k).PassesOn() || owner.Credential != nil && control.SameMachine(k.Target(), owner.Target()))
	}, nil
}
