package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"meshlock/e2e/promises/record"
)

// labels are a machine's from one height on.
type labels struct {
	height uint64
	record.Labels
}

// noteRules takes the rules of the next height from the operator's file. The log only says which version it has.
func (h *history) noteRules(block record.Block) {
	var rules *record.Rules
	if block.Access == nil && h.rules != nil {
		rules = h.rules[len(h.rules)-1]
	} else if block.Access != nil && block.Access.Version != "" {
		rules, h.tagNames = new(record.Rules), block.Access.Tags // which allow nothing, and which nobody asked for
		for _, e := range h.of[record.Call] {
			if e.Op == record.SetRules && e.Subject == block.Access.Version {
				rules = e.Rules
			}
		}
	}
	h.rules = append(h.rules, rules)
}

// noteLabels follows an admission or an amendment.
func (h *history) noteLabels(effect record.Effect, height uint64) {
	old := h.labelsAt(effect.Machine, height)
	next := record.Labels{Name: cmp.Or(effect.Name, old.Name, effect.Machine), Depot: cmp.Or(effect.Depot, old.Depot)}
	for _, number := range effect.Tags {
		next.Tags = append(next.Tags, h.tagNames[number])
	}
	slices.Sort(next.Tags)
	h.labels[effect.Machine] = append(h.labels[effect.Machine], labels{height, next})
	if !slices.Contains(h.bearers[next.Name], effect.Machine) {
		h.bearers[next.Name] = append(h.bearers[next.Name], effect.Machine)
	}
}

func (h *history) labelsAt(name string, height uint64) (found record.Labels) {
	for _, l := range h.labels[name] {
		if l.height <= height {
			found = l.Labels
		}
	}
	return found
}

// ceiling is the highest head that can have existed by a time.
func (h *history) ceiling(t record.Time) uint64 {
	height := len(h.log) - 1
	for height > 0 && h.log[height].Time > t.Add(h.skew) {
		height--
	}
	return uint64(height)
}

// atAny reports whether something holds at a height from low up to the highest that can have existed by a time.
func (h *history) atAny(low uint64, by record.Time, holds func(height uint64) bool) bool {
	low = min(low, uint64(len(h.log)-1))
	for height := max(low, h.ceiling(by)) + 1; height > low; height-- {
		if holds(height - 1) {
			return true
		}
	}
	return false
}

// floor is a height that a machine held throughout a span.
func (h *history) floor(name string, from, to record.Time) uint64 {
	return max(h.machines[name].admitted(), h.nodes[name].known(from.Add(-h.skew), to.Add(h.skew)))
}

// A route is what the rules allow or forbid.
type route struct {
	caller, callee string
	port           int
}

func (p route) String() string {
	return fmt.Sprintf("from %s to port %d of %s", p.caller, p.port, p.callee)
}

func routeOf(e *record.Event) route {
	if e.Kind == record.Passed {
		return route{e.Subject, e.Node, e.Port}
	}
	return route{e.Node, e.Subject, e.Port}
}

// selects takes a tag, several joined by "+", or "*". Every machine of a workload has a tag.
func selects(selector string, l record.Labels) bool {
	return selector == "*" || !slices.ContainsFunc(strings.Split(selector, "+"), func(tag string) bool { return !slices.Contains(l.Tags, tag) })
}

// allows is the manual's meaning of a file of rules.
func (h *history) allows(p route, height uint64) bool {
	rules, from, to, port := h.rules[height], h.labelsAt(p.caller, height), h.labelsAt(p.callee, height), fmt.Sprint("tcp:", p.port)
	picks := func(selectors, depots []string, l record.Labels) bool {
		return slices.ContainsFunc(selectors, func(s string) bool { return selects(s, l) }) && (depots == nil || slices.Contains(depots, l.Depot))
	}
	return rules == nil || rules.Mode == "report" || slices.ContainsFunc(rules.Rules, func(r record.Rule) bool {
		return picks(r.From, r.FromDepots, from) && picks(r.To, r.ToDepots, to) && slices.Contains(r.Allow, port) && (!r.SameDepot || from.Depot == to.Depot)
	}) && !slices.ContainsFunc(rules.Tests, func(t record.Test) bool {
		return selects(t.From, from) && selects(t.To, to) && slices.Contains(t.Deny, port)
	})
}

func (h *history) mayAllow(p route, low uint64, by record.Time) bool {
	return h.atAny(low, by, func(height uint64) bool { return h.allows(p, height) })
}

func (h *history) mayForbid(p route, low uint64, by record.Time) bool {
	return h.atAny(low, by, func(height uint64) bool { return !h.allows(p, height) })
}

// oneEndForbids reports whether an end of a route can have held no head that allows it, throughout a span.
func (h *history) oneEndForbids(p route, from, to record.Time) bool {
	return !h.mayAllow(p, max(h.floor(p.caller, from, to), h.floor(p.callee, from, to)), to)
}

// bothEndsAllow reports whether both ends of a route were well throughout a span, and can have held only heads that allow it.
func (h *history) bothEndsAllow(p route, from, to record.Time) bool {
	return ailing(from, to, record.Full, h.nodes[p.caller], h.nodes[p.callee]) == 0 &&
		!h.mayForbid(p, min(h.floor(p.caller, from, to), h.floor(p.callee, from, to)), to)
}

// filter is P7: a line passes, in either direction of a call, only if each end can have held a head that allows the call.
func (h *history) filter(r *Result) {
	for _, e := range slices.Concat(h.of[record.Passed], h.of[record.Pushed]) {
		r.expect(!h.oneEndForbids(routeOf(e), e.Began, e.At), "a line of %s passed on a call %v, which an end's head forbade", e.Began, routeOf(e))
	}
}

// closedPorts is P7 from the side of those who tried. Its count shows that the filter was put to the test.
func (h *history) closedPorts(r *Result) {
	for _, e := range h.of[record.Ended] {
		if h.oneEndForbids(routeOf(e), e.Began, e.At) {
			r.expect(e.State == record.Unopened, "a call %v opened at %s, which an end's head forbade", routeOf(e), e.Began)
		}
	}
}

// openPorts is P6 under rules: a call that both ends allow gets a line through within Silence.
func (h *history) openPorts(r *Result) {
	arrivals := map[route][]record.Time{}
	for _, e := range h.of[record.Passed] {
		arrivals[routeOf(e)] = append(arrivals[routeOf(e)], e.At)
	}
	for _, e := range h.of[record.Ended] {
		p, due := routeOf(e), e.Began.Add(Silence)
		if due <= min(h.nodes[p.caller].last, h.nodes[p.callee].last) && h.bothEndsAllow(p, e.Began, due) {
			next := sort.Search(len(arrivals[p]), func(i int) bool { return arrivals[p][i] >= e.Began })
			r.expect(next < len(arrivals[p]) && arrivals[p][next] <= due, "nothing passed %v between %s and %s, though the rules allowed it", p, e.Began, due)
		}
	}
}

// resets is the first half of A3: a connection does not stand for Spread after its caller has shown a head that forbids it.
func (h *history) resets(r *Result) {
	for _, e := range h.of[record.Ended] {
		p, since := routeOf(e), e.At.Add(-Spread)
		if e.State != record.Unopened && h.mayForbid(p, h.floor(e.Node, e.At, e.At), e.At) {
			r.expect(since < e.Began || h.mayAllow(p, h.floor(e.Node, since, e.At), e.At) || ailing(since, e.At, record.Full, h.nodes[e.Node]) > 0,
				"a call %v stood until %s, though the caller had forbidden it by %s", p, e.At, since)
		}
	}
}

// undisturbed is the second half of A3: a connection between healthy machines is not reset while every head allows it.
func (h *history) undisturbed(r *Result) {
	for _, e := range h.of[record.Ended] {
		if e.State != record.Unopened && h.bothEndsAllow(routeOf(e), e.Began, e.At) {
			r.expect(e.State == record.Closed, "a call %v of %s was reset at %s, though the rules allowed it throughout", routeOf(e), e.Began, e.At)
		}
	}
}

// verdicts is the rule that `why --port` answers by one head, which has all that was acknowledged before.
func (h *history) verdicts(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op != record.MayCall {
			continue
		}
		switch p, floor := (route{e.Subject, e.Callee, e.Port}), h.acknowledgedBy(e.Began); e.Exit {
		case 0:
			r.expect(h.mayAllow(p, floor, e.At), "%s said at %s that a call %v may pass, which no height from %d allows", e.Node, e.At, p, floor)
		case record.Refused:
			r.expect(h.mayForbid(p, floor, e.At), "%s said at %s that a call %v may not pass, which no height from %d forbids: %s", e.Node, e.At, p, floor, e.Problem)
		}
	}
}
