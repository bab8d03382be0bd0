package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// forkChecks apply to the end of a record, from where the log is made to fork. Their history has the branch that won.
var forkChecks = []check{
	{"fork made", "residents that showed a head which the final log lacks", (*history).forkMade},
	{"fork forward", "statuses of a machine no lower than its last", (*history).forward},
	{"fork healed", "servers and residents that ended well on one branch, 60 s after the last fault at most", (*history).forkHealed},
	{"fork keeps out", "attempts by a machine that either branch had shut out, none answered", (*history).forkKeepsOut},
	{"fork talk", "residents that answered each other within 5 s of the heal", (*history).forkTalk},
}

// splitAtFork returns the events before a fork and after it. The second part has the archives too, which fill the log's gaps.
func splitAtFork(events []record.Event) (before, after []record.Event) {
	i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Forking })
	if i < 0 {
		return events, nil
	}
	archives := slices.DeleteFunc(slices.Clone(events[:i]), func(e record.Event) bool { return e.Kind != record.Archived })
	return events[:i], append(archives, events[i:]...)
}

func (h *history) isOnLog(e *record.Event) bool {
	return e.Height < uint64(len(h.log)) && h.log[e.Height].Head == e.Head
}

// healed is when the driver stopped waiting for the heal.
func (h *history) healed() record.Time {
	if len(h.of[record.Healed]) == 0 {
		return never
	}
	return h.of[record.Healed][0].At
}

// forkMade shows that the other checks were put to the test.
func (h *history) forkMade(r *Result) {
	r.expect(slices.ContainsFunc(h.of[record.Status], func(e *record.Event) bool {
		return e.Role == record.Resident && e.At < h.healed() && !h.isOnLog(e)
	}), "no resident was on another branch")
}

// forkHealed is R11: with nobody's help, all come to the servers' branch, and the alarms end.
func (h *history) forkHealed(r *Result) {
	for _, n := range slices.Concat(h.servers(), h.byRole[record.Resident]) {
		if e := n.statusAfter(h.healed()); !h.wasRemoved(n.name) {
			r.expect(e != nil && h.isOnLog(e) && e.Ready && !hasAlarm(e, "branch:") && !hasAlarm(e, "fork:"), "after the heal at %s, %s showed %+v", h.healed(), n.name, e)
		}
	}
}

// forkKeepsOut is BR8: what either branch did to shut a machine out binds every resident after the heal, and throughout those that were there.
func (h *history) forkKeepsOut(r *Result) {
	for _, said := range slices.Concat(h.answersTo(record.Revoke), h.answersTo(record.Suspend), h.answersTo(record.Amend)) {
		for _, e := range slices.Concat(h.of[record.Sent], h.of[record.Delivered], h.of[record.Echoed]) {
			resident := h.nodes[e.Subject]
			if e.Role == record.Resident {
				resident = h.nodes[e.Node]
			}
			if e.Node != said.Subject && e.Subject != said.Subject || resident == nil {
				continue
			}
			since := h.healed()
			if ailing(said.Began, said.At.Add(Spread), record.Full, resident) == 0 {
				since = min(since, said.At.Add(Spread))
			}
			if e.Began > since {
				r.expect(e.Kind == record.Sent, "a line of %s passed between %s and %s, despite the %s at %s", e.Began, e.Node, e.Subject, said.Op, said.At)
			}
		}
	}
}

// forkTalk is BR9: a machine from the lost branch is let in again, whatever keys it made there.
func (h *history) forkTalk(r *Result) {
	echoes := h.echoes()
	for _, a := range h.byRole[record.Resident] {
		for _, b := range h.byRole[record.Resident] {
			if echo := firstFrom(echoes[[2]string{a.name, b.name}], h.healed()); a != b {
				r.expect(echo != nil && echo.At.Since(h.healed()) <= Silence, "%s heard nothing from %s after the heal at %s", a.name, b.name, h.healed())
			}
		}
	}
}
