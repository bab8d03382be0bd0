package check

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"meshlock/e2e/promises/record"
)

// An access is the rules and tags that are in force from one height until the next change. The rules are
// those of the operator's file, and the log only says which version it has.
type access struct {
	height  uint64
	version string
	rules   []record.Rule
	tags    map[string][]string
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

// noteAccess adds what an update changed. The holders are the machines' names, by slot.
func (h *history) noteAccess(u record.Update, height uint64, holders map[uint32]string) {
	next := h.accesses[len(h.accesses)-1]
	version := h.settings[height].Access
	if version == next.version && len(u.Taggings) == 0 {
		return
	}
	if next.height == height { // nobody goes by a part of a block
		h.accesses = h.accesses[:len(h.accesses)-1]
	}
	next.height, next.version, next.rules, next.tags = height, version, nil, maps.Clone(next.tags)
	for _, e := range h.of[record.Call] {
		if e.Op == record.SetRules && e.Subject == version {
			next.rules = e.Rules
		}
	}
	for _, t := range u.Taggings {
		var names []string
		for _, number := range t.Tags {
			names = append(names, h.settings[height].Tags[number])
		}
		slices.Sort(names)
		next.tags[holders[t.Slot]] = names
	}
	h.accesses = append(h.accesses, next)
}

// allows is the manual's meaning of a file of rules.
func (h *history) allows(a access, p route) bool {
	selects := func(name string, tags, depots []string) bool {
		return slices.ContainsFunc(a.tags[name], func(tag string) bool { return slices.Contains(tags, tag) || slices.Contains(tags, "*") }) &&
			(depots == nil || slices.Contains(depots, h.machines[name].depot))
	}
	return a.version == "" || slices.ContainsFunc(a.rules, func(r record.Rule) bool {
		return selects(p.caller, r.From, r.FromDepots) && selects(p.callee, r.To, r.ToDepots) && slices.Contains(r.Allow, fmt.Sprint("tcp:", p.port)) &&
			(!r.SameDepot || h.machines[p.caller].depot == h.machines[p.callee].depot)
	})
}

// between returns what was in force at any height from low to high.
func (h *history) between(low, high uint64) []access {
	above := func(height uint64) int {
		return sort.Search(len(h.accesses), func(i int) bool { return h.accesses[i].height > height })
	}
	return h.accesses[above(low)-1 : above(max(low, high))]
}

// verdicts reports whether any height from low to high allows a route, and whether any forbids it.
func (h *history) verdicts(p route, low, high uint64) (allowed, forbidden bool) {
	for _, a := range h.between(low, high) {
		allows := h.allows(a, p)
		allowed, forbidden = allowed || allows, forbidden || !allows
	}
	return allowed, forbidden
}

// floors returns heights that the two ends of a route held throughout a span: that of the end that was further behind, and the other's.
func (h *history) floors(p route, from, to record.Time) (lower, higher uint64) {
	floor := func(name string) uint64 {
		return max(h.machines[name].keys[0].height, h.nodes[name].known(from.Add(-h.skew), to.Add(h.skew)))
	}
	a, b := floor(p.caller), floor(p.callee)
	return min(a, b), max(a, b)
}

// ceilings returns the highest head that can have existed by a time. No block is sealed before one of its updates is asked for.
// A machine's own status is no such limit, since it may go by a checkpoint above the head that it shows.
func (h *history) ceilings() func(record.Time) uint64 {
	acks := slices.DeleteFunc(h.acknowledgements(), func(ack acknowledgement) bool { return ack.height == 0 || h.expired(ack.Subject) })
	sort.Slice(acks, func(i, j int) bool { return acks[i].first < acks[j].first })
	ceiling := append(make([]uint64, len(acks)), uint64(len(h.log)))
	for i, ack := range slices.Backward(acks) {
		ceiling[i] = min(ceiling[i+1], ack.height-1)
	}
	return func(t record.Time) uint64 {
		return ceiling[sort.Search(len(acks), func(i int) bool { return acks[i].first > t.Add(h.skew) })]
	}
}

// filter is P7: a line passes, in either direction of a call, only if each end can have held a head that allows the call.
func (h *history) filter(r *Result) {
	ceiling := h.ceilings()
	for _, e := range slices.Concat(h.of[record.Passed], h.of[record.Pushed]) {
		_, floor := h.floors(routeOf(e), e.Began, e.At)
		allowed, _ := h.verdicts(routeOf(e), floor, ceiling(e.At))
		r.expect(allowed, "a line of %s passed on a call %v, which the heights from %d to %d forbid", e.Began, routeOf(e), floor, ceiling(e.At))
	}
}

// closedPorts is P7 from the side of those who tried. Its count shows that the filter was put to the test.
func (h *history) closedPorts(r *Result) {
	ceiling := h.ceilings()
	for _, e := range h.of[record.Ended] {
		_, floor := h.floors(routeOf(e), e.Began, e.At)
		if allowed, _ := h.verdicts(routeOf(e), floor, ceiling(e.At)); !allowed {
			r.expect(e.State == record.Unopened, "a call %v opened at %s, which the heights from %d to %d forbid", routeOf(e), e.Began, floor, ceiling(e.At))
		}
	}
}

// openPorts is P6 under rules: a call that both ends allow gets a line through within Silence, apart from their own faults.
func (h *history) openPorts(r *Result) {
	ceiling, arrivals := h.ceilings(), map[route][]record.Time{}
	for _, e := range h.of[record.Passed] {
		arrivals[routeOf(e)] = append(arrivals[routeOf(e)], e.At)
	}
	for _, e := range h.of[record.Ended] {
		p, due := routeOf(e), e.Began.Add(Silence)
		caller, callee := h.nodes[p.caller], h.nodes[p.callee]
		floor, _ := h.floors(p, e.Began, due)
		if _, forbidden := h.verdicts(p, floor, ceiling(due)); forbidden || due > min(caller.last, callee.last) || ailing(e.Began, due, record.Full, caller, callee) > 0 {
			continue
		}
		next, _ := slices.BinarySearch(arrivals[p], e.Began)
		r.expect(next < len(arrivals[p]) && arrivals[p][next] <= due, "nothing passed %v between %s and %s, though the rules allowed it", p, e.Began, due)
	}
}

// resets is the first half of A3: a connection does not stand for Spread after its caller has shown a head that forbids it.
// The manual promises the reset once the two have made contact, so both must be well.
func (h *history) resets(r *Result) {
	ceiling := h.ceilings()
	for _, e := range h.of[record.Ended] {
		caller := h.nodes[e.Node]
		if _, forbidden := h.verdicts(routeOf(e), caller.known(e.At, e.At), ceiling(e.At)); e.State == record.Unopened || !forbidden {
			continue
		}
		since := e.At.Add(-Spread)
		allowed, _ := h.verdicts(routeOf(e), caller.known(since, e.At), ceiling(e.At))
		r.expect(allowed || since < e.Began || ailing(since, e.At, record.Full, caller, h.nodes[e.Subject]) > 0, "a call %v stood until %s, though the caller had forbidden it by %s", routeOf(e), e.At, since)
	}
}

// undisturbed is the second half of A3: a connection between healthy machines is not reset while every head allows it.
func (h *history) undisturbed(r *Result) {
	ceiling := h.ceilings()
	for _, e := range h.of[record.Ended] {
		p := routeOf(e)
		floor, _ := h.floors(p, e.Began, e.At)
		_, forbidden := h.verdicts(p, floor, ceiling(e.At))
		if e.State != record.Unopened && !forbidden && ailing(e.Began, e.At, record.Full, h.nodes[p.caller], h.nodes[p.callee]) == 0 {
			r.expect(e.State == record.Closed, "a call %v of %s was reset at %s, though the heights from %d to %d allow it", p, e.Began, e.At, floor, ceiling(e.At))
		}
	}
}

// accessKept is P2 for rules and tags: the log has only versions and tags that were asked for, and each acknowledged change of tags.
func (h *history) accessKept(r *Result) {
	for i, a := range h.accesses[1:] {
		before := h.accesses[i]
		if a.version != before.version {
			r.expect(a.rules != nil, "height %d has the rules %q, which nobody set", a.height, a.version)
		}
		for name, tags := range a.tags {
			if old, known := before.tags[name]; known && !slices.Equal(old, tags) {
				r.expect(slices.ContainsFunc(h.of[record.Call], func(e *record.Event) bool {
					return e.Op == record.Tag && e.Subject == name && slices.Equal(e.Tags, tags)
				}),
					"height %d gives %s the tags %q, which nobody asked for", a.height, name, tags)
			}
		}
	}
	for _, ack := range h.acknowledgements() {
		if ack.Op == record.Tag {
			tags := h.between(ack.height, ack.height)[0].tags[ack.Subject]
			r.expect(slices.Equal(tags, ack.Tags), "%s gave %s the tags %q at height %d, where the log has %q", ack.Node, ack.Subject, ack.Tags, ack.height, tags)
		}
	}
}

// whyTrue is O7 for `why --port`: the answer is that of a head with all that was acknowledged before.
func (h *history) whyTrue(r *Result) {
	ceiling, acks := h.ceilings(), h.acknowledgements()
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Why {
			p, floor := route{e.Subject, e.Reason, e.Port}, acknowledgedBy(acks, e.Began.Add(-h.skew))
			allowed, forbidden := h.verdicts(p, floor, ceiling(e.At))
			r.expect(e.State == record.Allowed && allowed || e.State == record.Forbidden && forbidden,
				"%s said at %s that a call %v is %s, against the heights from %d to %d: %s", e.Node, e.At, p, e.State, floor, ceiling(e.At), e.Problem)
		}
	}
}
