package rules

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/roster"
)

// A Member is a machine before and after a change.
type Member struct {
	Name          string
	Before, After Machine
}

// A Shift is access that a change gives or takes away: each caller gains or loses the ports of each callee in the place.
type Shift struct {
	Gain             bool
	Callers, Callees Party
	Place            Place
	Ports            Ports
}

func (s Shift) pairs() int { return s.Callers.Count * s.Callees.Count }

// reach is the pairs of machines times the ports, of which all of ICMP is one.
func (s Shift) reach() float64 {
	others, count := s.Ports.Without(allOf(ICMP)), 0.0
	if !slices.Equal(others, s.Ports) {
		count++
	}
	for _, span := range others {
		count += float64(span.last - span.first + 1)
	}
	return float64(s.pairs()) * count
}

// A Party is some machines that have the same tags.
type Party struct {
	Before, After roster.Tags
	Count         int
	// Names are the first few, in order.
	Names []string
}

// A Place narrows the callees of each caller by their depots. The zero value does not.
type Place struct {
	// Inside keeps the callees in those depots, and otherwise they are left out.
	Inside bool
	// Own is the caller's depot, and Depots are the others, quoted and joined.
	Own    bool
	Depots string
}

const (
	// maxComparisons keeps Shifts to a few seconds.
	maxComparisons = 400_000_000
	// perVerdict is what it costs to judge a pair without any rule, in comparisons.
	perVerdict = 30
)

// A kind is the members whose tags are alike, and that make the same move, if any.
type kind struct {
	before, after      roster.Tags
	movedFrom, movedTo string
}

func (k kind) changes() bool { return k.before != k.after || k.movedFrom != k.movedTo }

// A cell is the members of a kind that were in one depot.
type cell struct {
	before, after Machine
	names         []string
}

// A class is the cells of a kind, by depot.
type class struct {
	kind
	cells map[string]*cell
}

func classify(fleet []Member) []*class {
	classes := map[kind]*class{}
	for _, m := range fleet {
		before, after := m.Before.folded(), m.After.folded()
		k := kind{before: before.Tags, after: after.Tags}
		if before.Depot != after.Depot {
			k.movedFrom, k.movedTo = before.Depot, after.Depot
		}
		if classes[k] == nil {
			classes[k] = &class{k, map[string]*cell{}}
		}
		cells := classes[k].cells
		if cells[before.Depot] == nil {
			cells[before.Depot] = &cell{before: before, after: after}
		}
		cells[before.Depot].names = append(cells[before.Depot].names, m.Name)
	}
	for _, c := range classes {
		for _, each := range c.cells {
			slices.Sort(each.names)
		}
	}
	return slices.Collect(maps.Values(classes))
}

// Shifts returns all that a fleet gains and loses by a change: the losses first, and of each those with the most pairs of machines first.
// Each party has up to so many names. It reports false if there are too many kinds of machines and rules to compare.
func Shifts(before, after *Set, fleet []Member, names int) (_ []Shift, counted bool) {
	classes, table := classify(fleet), shiftTable{shifts: map[shiftKey]*shiftEnds{}}
	sameRules := before.Version() == after.Version()
	for _, from := range classes {
		for _, caller := range from.cells {
			was, now := before.ofCaller(caller.before), after.ofCaller(caller.after)
			table.comparisons += before.size() + after.size() + len(classes)
			for _, to := range classes {
				if !sameRules || from.changes() || to.changes() {
					table.comparisons += was.size() + now.size()
					table.compare(was.ofCallees(to.before), now.ofCallees(to.after), from, caller, to)
				}
			}
			if table.comparisons > maxComparisons {
				return nil, false
			}
		}
	}
	return table.sorted(names), true
}

func (s *Set) size() int { return len(s.Rules) + len(s.Tests) }

func (s *Set) ofCaller(m Machine) *Set {
	return s.narrowed(func(from, _ *Selector) bool { return from.picksCaller(m) })
}

func (s *Set) ofCallees(tags roster.Tags) *Set {
	return s.narrowed(func(_, to *Selector) bool { return to.takesTags(tags) })
}

type shiftKey struct {
	gain     bool
	from, to *class
	place    Place
	ports    string
}

// shiftEnds are the machines at the two ends of a Shift.
type shiftEnds struct {
	ports   Ports
	callers []*cell
	// inside are callees. Any of to's cells is one too, unless every caller has it among its outside cells, which are counted here.
	inside  map[*cell]bool
	outside map[*cell]int
}

type shiftTable struct {
	shifts      map[shiftKey]*shiftEnds
	comparisons int
}

// A verdict is what one caller loses or gains of the callees in some cells. A nil cell stands for all that no verdict lists.
type verdict struct {
	ports Ports
	cells []*cell
}

// compare judges a caller's cell against a class, by only the rules that can join them.
// It judges by itself each cell that those rules could tell apart, and all the others at once.
func (t *shiftTable) compare(was, now *Set, from *class, caller *cell, to *class) {
	apart, own := cellsApart(was, now, caller, to)
	judged := slices.Clone(apart)
	if len(apart) < len(to.cells) {
		judged = append(judged, nil)
	}
	t.comparisons += len(judged) * (perVerdict + was.size() + now.size())
	verdicts := map[bool][]verdict{}
	for _, callee := range judged {
		ends := cmp.Or(callee, &cell{before: Machine{to.before, anotherDepot}, after: Machine{to.after, anotherDepot}})
		if callee != caller || len(caller.names) > 1 {
			had, has := was.Between(caller.before, ends.before), now.Between(caller.after, ends.after)
			verdicts[false], verdicts[true] = addTo(verdicts[false], had.Without(has), callee), addTo(verdicts[true], has.Without(had), callee)
		}
	}
	for gain, list := range verdicts {
		for _, v := range list {
			if len(v.ports) > 0 {
				t.add(shiftKey{gain: gain, from: from, to: to}, caller, v, list, own)
			}
		}
	}
}

// cellsApart returns those of a class that rules could treat unlike the rest, and which of them to call the caller's own depot.
func cellsApart(was, now *Set, caller *cell, to *class) (apart []*cell, own *cell) {
	depots := []string{to.movedFrom, caller.before.Depot, caller.after.Depot}
	sameDepot := false
	for _, s := range []*Set{was, now} {
		for i := range s.Rules {
			depots, sameDepot = append(depots, s.Rules[i].To.Depots...), sameDepot || s.Rules[i].SameDepot
		}
		for i := range s.Tests {
			depots = append(depots, s.Tests[i].To.Depots...)
		}
	}
	slices.Sort(depots)
	for _, depot := range slices.Compact(depots) {
		if c := to.cells[depot]; c != nil {
			apart = append(apart, c)
		}
	}
	if sameDepot && caller.before.Depot == caller.after.Depot {
		own = to.cells[caller.before.Depot]
	}
	return apart, own
}

func addTo(verdicts []verdict, ports Ports, callee *cell) []verdict {
	if at := slices.IndexFunc(verdicts, func(v verdict) bool { return slices.Equal(v.ports, ports) }); at >= 0 {
		verdicts[at].cells = append(verdicts[at].cells, callee)
		return verdicts
	}
	return append(verdicts, verdict{ports, []*cell{callee}})
}

// add notes one of a caller's verdicts. Its place lists its own cells, or else those of the other verdicts.
func (t *shiftTable) add(key shiftKey, caller *cell, v verdict, all []verdict, own *cell) {
	listed := v.cells
	key.ports, key.place.Inside = v.ports.key(), len(all) > 1 && !slices.Contains(v.cells, nil)
	if !key.place.Inside {
		listed = nil
		for _, other := range all {
			if !slices.Equal(other.ports, v.ports) {
				listed = append(listed, other.cells...)
			}
		}
	}
	var depots []string
	for _, c := range listed {
		if c == own {
			key.place.Own = true
		} else {
			depots = append(depots, strconv.Quote(c.before.Depot))
		}
	}
	slices.Sort(depots)
	key.place.Depots = strings.Join(depots, " or ")
	ends := t.shifts[key]
	if ends == nil {
		ends = &shiftEnds{ports: v.ports, inside: map[*cell]bool{}, outside: map[*cell]int{}}
		t.shifts[key] = ends
	}
	ends.callers = append(ends.callers, caller)
	for _, c := range listed {
		if key.place.Inside {
			ends.inside[c] = true
		} else {
			ends.outside[c]++
		}
	}
	if len(caller.names) == 1 { // a machine does not call itself
		ends.outside[caller]++
	}
}

func (t *shiftTable) sorted(names int) (shifts []Shift) {
	for key, ends := range t.shifts {
		callees := slices.Collect(maps.Keys(ends.inside))
		if !key.place.Inside {
			callees = slices.DeleteFunc(slices.Collect(maps.Values(key.to.cells)), func(c *cell) bool { return ends.outside[c] == len(ends.callers) })
		}
		shifts = append(shifts, Shift{key.gain, partyOf(ends.callers, names), partyOf(callees, names), key.place, ends.ports})
	}
	rank := map[bool]int{true: 1}
	slices.SortFunc(shifts, func(a, b Shift) int {
		if order := cmp.Or(rank[a.Gain]-rank[b.Gain], b.pairs()-a.pairs(), b.Callers.Count-a.Callers.Count,
			slices.Compare(a.Callers.Names, b.Callers.Names), slices.Compare(a.Callees.Names, b.Callees.Names)); order != 0 {
			return order
		}
		return cmp.Compare(a.Ports.key(), b.Ports.key())
	})
	return shifts
}

// partyOf takes some cells of one class.
func partyOf(cells []*cell, names int) Party {
	p := Party{Before: cells[0].before.Tags, After: cells[0].after.Tags}
	for _, c := range cells {
		p.Count += len(c.names)
		p.name(names, c.names[:min(len(c.names), names)]...)
	}
	return p
}

// name keeps the lowest of its names and some more, up to a limit.
func (p *Party) name(limit int, more ...string) {
	for _, name := range more {
		if at, _ := slices.BinarySearch(p.Names, name); at < limit {
			p.Names = slices.Insert(p.Names[:min(len(p.Names), limit-1)], at, name)
		}
	}
}
