package query

import (
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
)

// eventPageBytes is about how much of the log one page of events reads.
const eventPageBytes = 512 << 10

// EventKinds lists every kind of event.
func EventKinds() []string {
	kinds := []string{"gap", migrate.KindBookkeeping}
	for kind := trust.KindAdmit; !strings.HasPrefix(kind.String(), "kind-"); kind++ {
		if kind != trust.KindDenial { // to an operator that is a revocation
			kinds = append(kinds, kind.String())
		}
	}
	return kinds
}

// Events returns a page of the events after the query's place. It reads only blocks, so any goroutine may call it.
// A note names its machines only by their identities, and identify must give the credential of each, or nil.
func (v View) Events(q control.EventQuery, identify func([]trust.PublicKey) ([]*trust.Credential, error)) (control.Events, error) {
	for _, kind := range q.Kinds {
		if !slices.Contains(EventKinds(), kind) {
			return control.Events{}, control.Errorf(control.Invalid, "no event has the kind %q", kind).WithHint("the kinds are %s", strings.Join(EventKinds(), ", "))
		}
	}
	page, err := v.allEvents(BlocksBefore(q.After))
	if err == nil {
		err = identifyNoted(page.List, identify)
	}
	wanted := eventFilter(q)
	page.List = slices.DeleteFunc(page.List, func(e control.Event) bool { return !wanted(&e) })
	return page, err
}

// BlocksBefore returns the height up to which no event comes after a place.
func BlocksBefore(after control.EventID) uint64 {
	if after == control.EndOf(after.Height) || after.Height == 0 {
		return after.Height
	}
	return after.Height - 1
}

func (v View) allEvents(after uint64) (control.Events, error) {
	page := control.Events{Through: after, Head: v.head.Height()}
	if after >= page.Head {
		return page, nil
	}
	if gap := v.Ledger.GapAt(after + 1); gap != nil {
		page.List, page.Through = []control.Event{otherEvent(v.gapEntry(gap))}, gap.End()
		page.List[0].ID.Height = gap.End()
		return page, nil
	}
	blocks, err := v.Ledger.Blocks(after, eventPageBytes)
	for i := 0; err == nil && i < len(blocks) && blocks[i].Header.Height <= page.Head; i++ {
		page.List, err = v.appendBlock(page.List, &blocks[i].Block)
		page.Through++
	}
	return page, err
}

// appendBlock numbers a block's events. Followers store those numbers, so an event must never be added to or taken from an old kind of update.
func (v View) appendBlock(events []control.Event, block *trust.Block) ([]control.Event, error) {
	entries, err := block.Entries()
	first := len(events)
	for i := range entries {
		events = v.appendEntry(events, &block.Header, &entries[i])
	}
	height, time := block.Header.Height, HeaderTime(&block.Header)
	for i := range events[first:] {
		e := &events[first+i]
		e.ID, e.Height, e.Time = control.EventID{Height: height, Index: uint32(i)}, height, time
	}
	return events, err
}

func (v View) appendEntry(events []control.Event, header *trust.Header, e *trust.Entry) []control.Event {
	u := &e.Update
	switch u.Kind {
	case trust.KindAdmit, trust.KindRotate, trust.KindRevoke, trust.KindDenial, trust.KindLeave, trust.KindRevouch, trust.KindRestore, trust.KindReclaim:
		for item, outcome := range e.Outcomes {
			if outcome.Refusal == 0 {
				events = append(events, v.machineEvent(u, item, outcome))
			}
		}
	case trust.KindNote:
		by := Deciders(v.head.Authority(), u)
		note := Note(v.head.Authority(), &trust.Logged{Height: header.Height, Signer: u.Signer, Record: u.Record}, v.labels)
		for _, m := range u.Record.(*trust.Note).Machines {
			events = append(events, control.Event{Kind: u.Kind.String(), By: by, Identity: m.Identity, Note: note})
		}
	default:
		if u.Kind.IsRecord() && e.Outcomes[0].Refusal != 0 {
			break
		}
		entry := v.logEntry(header, e)
		if u.Kind == trust.KindWithdraw {
			withdrawals := v.newWithdrawalReader()
			withdrawals.note(0, &v.head.Epochs[header.Epoch].Summary.Authority, e)
			entry = withdrawals.describe([]control.LogEntry{entry})[0]
		}
		events = append(events, otherEvent(entry))
	}
	return events
}

// otherEvent is the one event of an update that concerns no single machine.
func otherEvent(entry control.LogEntry) control.Event {
	return control.Event{Height: entry.Height, Time: entry.Time, Kind: entry.Kind, By: entry.By, Detail: strings.Join(entry.Items, "; ")}
}

func (v View) machineEvent(u *trust.Update, item int, outcome trust.Outcome) control.Event {
	event, k := control.Event{Kind: u.Kind.String()}, outcome.Old
	switch u.Kind {
	case trust.KindAdmit:
		admission := &u.Admissions[item]
		k = &trust.Credential{Subject: admission.Subject, Slot: outcome.Slot, Fresh: outcome.Fresh}
		event.By, event.Token = Deciders(v.head.Authority(), u), admission.Token
	case trust.KindRevoke, trust.KindDenial:
		event.Kind, event.By = trust.KindRevoke.String(), Deciders(v.head.Authority(), u)
	case trust.KindRevouch:
		event.By = Deciders(v.head.Authority(), u)
	case trust.KindRestore, trust.KindReclaim:
		k = u.Credential
	default:
		event.By = []string{k.Name}
	}
	describeMachine(&event, k)
	return event
}

func describeMachine(event *control.Event, k *trust.Credential) {
	event.Name, event.Identity, event.MeshIP, event.Depot = k.Name, k.Identity, k.MeshAddress(), k.Depot
}

func identifyNoted(events []control.Event, identify func([]trust.PublicKey) ([]*trust.Credential, error)) error {
	var noted []*control.Event
	var identities []trust.PublicKey
	for i := range events {
		if e := &events[i]; e.Kind == trust.KindNote.String() {
			noted, identities = append(noted, e), append(identities, e.Identity)
		}
	}
	credentials, err := identify(identities)
	for i, k := range credentials {
		if k != nil {
			describeMachine(noted[i], k)
		}
	}
	return err
}

// eventFilter lets a gap through every filter, since any event may be missing there.
func eventFilter(q control.EventQuery) func(*control.Event) bool {
	depots := map[string]bool{}
	for _, depot := range q.Depots {
		depots[trust.FoldName(depot)], depots[trust.UnknownDepot(trust.DepotOf(depot))] = true, true
	}
	machine := trust.FoldName(q.Machine)
	var identity trust.PublicKey
	isIdentity := identity.UnmarshalText([]byte(q.Machine)) == nil
	address, notAddress := netip.ParseAddr(q.Machine)
	return func(e *control.Event) bool {
		if e.ID.Height == q.After.Height && e.ID.Index <= q.After.Index {
			return false
		}
		return e.Kind == "gap" || (len(q.Kinds) == 0 || slices.Contains(q.Kinds, e.Kind)) &&
			(len(depots) == 0 || depots[trust.FoldName(e.Depot)]) &&
			(machine == "" || isIdentity && e.Identity == identity || notAddress == nil && e.MeshIP == address || trust.FoldName(e.Name) == machine)
	}
}
