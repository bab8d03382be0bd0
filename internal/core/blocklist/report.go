package blocklist

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// ReportFor is how long, by the log's dates, a Lapsed hold is reported.
const ReportFor = 24 * time.Hour

// A Case is one machine that is still in the log, and a denial that names it.
type Case struct {
	// Machine has the start of the identity, if the denial or the roster does.
	Machine trust.Ref
	// Signers has the one signer of a hold, or the approvers.
	Signers []trust.SignerID
	// Hold says that a burn of its signer's tickets ends it. A dismissal ends any other that is Stale.
	Hold    bool
	Suspend bool
	Fate    Fate
}

// Cases lists them all, in the order of arrival. It leaves out a Lapsed one whose machine is blocked all the same.
func (l *List) Cases() (cases []Case) {
	for _, e := range l.entries {
		if e.now == voided || e.now == ended {
			continue
		}
		signers := Signers(e.denial)
		for item := range e.count() {
			machine := e.ref(item)
			if e.done(l.head, item) || e.now == Lapsed && l.deniesSlot(machine.Slot) {
				continue
			}
			cases = append(cases, Case{Identified(machine, l.head), signers, isHold(e.rule), suspends(e.rule), e.now})
		}
	}
	return cases
}

func suspends(r rule) bool {
	switch r := r.(type) {
	case hold:
		return r.Suspend
	case order:
		return r.Revocation.Suspend
	}
	return false
}

// Trouble is what a node's denials need a person for.
type Trouble struct {
	// Stale and Lapsed list the machines whose denials have those fates, by slot.
	Stale, Lapsed []trust.Ref
	// Unremoved lists the signers whose removal or release is stale.
	Unremoved []trust.SignerID
}

// Any reports whether there is any trouble.
func (t Trouble) Any() bool { return len(t.Stale)+len(t.Lapsed)+len(t.Unremoved) > 0 }

// Trouble reports on the list. It leaves out a machine or a key for which another denial is Pending.
// It also leaves out a machine that the head has yet to show, since the node can neither judge its denial nor name it.
func (l *List) Trouble() (t Trouble) {
	best := map[uint32]Case{}
	for _, c := range l.Cases() {
		if !c.Machine.In(l.head.Entry(c.Machine.Slot)) {
			continue
		}
		if known, found := best[c.Machine.Slot]; !found || c.Fate < known.Fate {
			best[c.Machine.Slot] = c
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(best)) {
		if c := best[slot]; c.Fate == Stale {
			t.Stale = append(t.Stale, c.Machine)
		} else if c.Fate == Lapsed {
			t.Lapsed = append(t.Lapsed, c.Machine)
		}
	}
	keys := map[Fate][]trust.SignerID{}
	for _, e := range l.entries {
		if r, is := e.rule.(removal); is {
			keys[e.now] = append(keys[e.now], r.keys(l, l.head)...)
		}
	}
	t.Unremoved = slices.DeleteFunc(keys[Stale], func(id trust.SignerID) bool { return slices.Contains(keys[Pending], id) })
	slices.Sort(t.Unremoved)
	t.Unremoved = slices.Compact(t.Unremoved)
	return t
}
