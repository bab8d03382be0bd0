package check

import (
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

const (
	// ExpireAfter is the period of a guarded network.
	ExpireAfter = 30 * time.Second
	// RollCall is the time between two roll calls of one of five signers, with so short a period.
	RollCall = 15 * time.Second
	// Expiry is how long a scrapped machine may stay in while every server is well. The count begins and ends at a roll call, and the approvers then call once more.
	Expiry = ExpireAfter + 3*RollCall
)

// expired reports whether the signers had a machine expire, while expiry was on. Any other revocation must have been asked for.
func (h *history) expired(name string) bool {
	m := h.machines[name]
	return m != nil && m.end.Expiry && h.settings[m.gone].Expires
}

// shownAt is when any node first showed a height.
func (h *history) shownAt(height uint64) record.Time {
	statuses := h.of[record.Status]
	if i := slices.IndexFunc(statuses, func(e *record.Event) bool { return e.Height >= height }); i >= 0 {
		return statuses[i].At
	}
	return never
}

// expiryTrue is E1: a machine expires only after it has been away for the period, less the time for which it can have run since its last roll call.
// The count includes the idle machines that stayed in.
func (h *history) expiryTrue(r *Result) {
	for name, m := range h.machines {
		n := h.nodes[name]
		if !h.expired(name) && !slices.Contains(h.byRole[record.Idle], n) {
			continue
		}
		absences := slices.Clone(n.faults)
		if slices.Contains(h.byRole[record.Guest], n) { // a guest is switched off after its last event
			absences = append(absences, fault{record.Scrap, n.last, never})
		}
		at := h.shownAt(m.gone)
		away := slices.ContainsFunc(absences, func(f fault) bool { return min(f.to, at).Since(f.from) >= ExpireAfter-RollCall })
		r.expect(!h.expired(name) || away, "%s had expired by %s, at height %d, and was never away for the period", name, at, m.gone)
	}
}

// expirySpares is E2: machines do not expire while over a quarter of their depot is off together.
func (h *history) expirySpares(r *Result) {
	for _, n := range h.byRole[record.Idle] {
		if slices.ContainsFunc(n.faults, func(f fault) bool { return f.how == record.Dark }) {
			at := h.shownAt(h.machines[n.name].gone)
			scrapped := slices.ContainsFunc(n.faults, func(f fault) bool { return f.how == record.Scrap && at.Since(f.from) >= ExpireAfter-RollCall })
			r.expect(!h.expired(n.name) || scrapped, "%s had expired by %s, though it was off only with much of its depot", n.name, at)
		}
	}
}

// expiryDue is E3: a scrapped machine expires in time, if every server stays well.
func (h *history) expiryDue(r *Result) {
	for _, e := range h.of[record.Down] {
		if e.Op != record.Scrap {
			continue
		}
		until := h.of[record.Exported][0].Began
		if h.expired(e.Node) {
			until = h.shownAt(h.machines[e.Node].gone)
		}
		took := until.Since(e.At)
		if ailing(e.At.Add(-2*RollCall), min(until, e.At.Add(Expiry)), "", h.servers()...) == 0 && (h.expired(e.Node) || took > Expiry) {
			r.Slowest = max(r.Slowest, took)
			r.expect(took <= Expiry, "%s was scrapped at %s, and had not expired %v later", e.Node, e.At, Expiry)
		}
	}
}
