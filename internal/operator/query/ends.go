package query

import (
	"fmt"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// This file words the ends that nobody commanded.

var causes = [trust.Causes]struct{ name, why string }{
	trust.CauseTime:      {"time", "its time was up"},
	trust.CauseIdle:      {"idle", "it had stayed away"},
	trust.CauseAbandoned: {"abandoned", "it was suspended as idle, and had stayed away for as long again"},
}

func whoEnded(act control.Act, u *trust.Update, height uint64) string {
	return fmt.Sprintf("it was %s at height %d by a quorum's vote, because %s", act.Done(), height, causes[u.Ending.Cause].why)
}

// causeOf returns the Cause of an update's decision, which is empty unless it is an end.
func causeOf(u *trust.Update) string {
	if u.Kind != trust.KindEnd {
		return ""
	}
	return causes[u.Ending.Cause].name
}

// termOf returns the term that a machine has, or had when it went.
func (v View) termOf(m ledger.Machine) control.Term {
	if m.End != nil {
		return control.TermOf(ledger.TaggingAtEnd(m, v.records).Term)
	} else if entry := v.head.Roster.Entry(m.Slot); entry.Binding.Term != (roster.Term{}) && v.head.Holds(m.Target()) {
		return control.TermOf(entry.Binding.Term)
	}
	return control.Term{}
}

// withTerm is the end of a sentence about a machine.
func withTerm(term roster.Term) string {
	if term == (roster.Term{}) {
		return ""
	}
	return " to end " + control.TermOf(term).Ends()
}

// LifeOf describes a batch's.
func LifeOf(l trust.Life) control.Life {
	return control.Life{MemberFor: l.MemberFor, Ephemeral: l.Idle, Replaces: l.Name}
}

func withLife(l trust.Life) string {
	if l == (trust.Life{}) {
		return ""
	}
	return " (" + LifeOf(l).Terms() + ")"
}
