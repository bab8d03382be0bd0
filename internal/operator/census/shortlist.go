package census

import (
	"slices"
	"strings"

	"meshlock/internal/operator/control"
)

// A shortlist gathers the machines that a query lists, both in the roster's order and by urgency.
type shortlist struct {
	first     []control.MachineReport
	byUrgency [4][]control.MachineReport
	leftOut   int
}

func (l *shortlist) offer(report *control.MachineReport, q *control.FleetQuery) {
	well := report.Answer == control.Confirmed && (q.LockOff || len(report.Conditions) == 0 && report.Release != control.OldRelease)
	if well && !q.All || len(q.Only) > 0 && !slices.Contains(q.Only, report.Identity) {
		return
	}
	if len(l.first) < q.Limit {
		l.first = append(l.first, *report)
	} else {
		l.leftOut++
	}
	if list := &l.byUrgency[urgency(report, q)]; len(*list) < q.Limit {
		*list = append(*list, *report)
	}
}

func (l *shortlist) chosen() []control.MachineReport {
	if l.leftOut == 0 {
		return l.first
	}
	return slices.Concat(l.byUrgency[:]...)[:len(l.first)]
}

// urgency puts the worst first, so that a limit leaves out the least. A list of all machines keeps the roster's order.
func urgency(report *control.MachineReport, q *control.FleetQuery) int {
	switch {
	case q.All, report.Answer == control.Behind:
		return 0
	case slices.ContainsFunc(report.Conditions, func(name string) bool { return strings.HasSuffix(name, "alarm") }), report.Answer == control.ShutOut:
		return 1
	case report.Answer != control.Confirmed && report.Answer != control.Unasked:
		return 2
	}
	return 3
}
