package check

import (
	"cmp"
	"slices"

	"meshlock/e2e/promises/record"
)

// derivedKinds are the kinds of event that the checker works out from the log.
var derivedKinds = []string{"admit", "rotate", "revoke", "leave", "note", "authority-change"}

// A change is an event that a follower is owed.
type change struct {
	height        uint64
	kind, machine string
}

// changes lists the events of derivedKinds that pass a filter.
func (h *history) changes(filter *record.Filter) (changes []change) {
	names := map[string]string{}
	for name, m := range h.machines {
		names[m.identity] = name
	}
	for height, block := range h.log {
		for _, u := range block.Updates {
			for _, effect := range u.Effects {
				changes = append(changes, change{uint64(height), u.Kind, effect.Machine})
			}
			for _, identity := range u.Noted {
				changes = append(changes, change{uint64(height), u.Kind, names[identity]})
			}
			if u.Kind == "authority-change" {
				changes = append(changes, change{uint64(height), u.Kind, ""})
			}
		}
	}
	return slices.DeleteFunc(changes, func(c change) bool {
		return !slices.Contains(derivedKinds, c.kind) || filter.Kinds != nil && !slices.Contains(filter.Kinds, c.kind) ||
			filter.Depot != "" && cmp.Or(h.machines[c.machine], new(machine)).depot != filter.Depot
	})
}

// streams is H8: a follower that resumes after its last event gets each change once and in order, or a gap in its place.
// A stream that ends as a whole one has everything that was acknowledged before it began.
func (h *history) streams(r *Result) {
	filters, acks := map[string]*record.Filter{}, h.acknowledgements()
	timelines := map[string][]*record.Event{}
	for _, e := range h.of[record.Streamed] {
		timelines[e.Node] = append(timelines[e.Node], e)
	}
	for _, q := range h.requests(record.Follow) {
		filters[q.Subject] = q.Filter
		if q.Exit == 0 {
			timelines[q.Subject] = append(timelines[q.Subject], q.Event)
		}
	}
	for name, filter := range filters {
		slices.SortStableFunc(timelines[name], func(a, b *record.Event) int { return cmp.Compare(a.At, b.At) })
		owed, last := h.changes(filter), new(record.Event)
		for _, e := range timelines[name] {
			if e.Kind == record.Answer {
				r.expect(len(owed) == 0 || owed[0].height > acknowledgedBy(acks, e.Began.Add(-h.skew)), "%s ended the stream of %s at %s without %v", e.Node, name, e.At, owed[:min(1, len(owed))])
				continue
			}
			r.expect(follows(last, e, filter), "%s got the event %d.%d after %d.%d at %s", name, e.Height, e.Index, last.Height, last.Index, e.At)
			owed, last = h.take(r, owed, e), e
		}
	}
}

// follows reports whether one ID may come after another. Without a filter, each block's events are numbered from 0.
func follows(last, e *record.Event, filter *record.Filter) bool {
	var next uint64
	if e.Height == last.Height {
		next = uint64(last.Index) + 1
	}
	skips := filter.Kinds != nil || filter.Depot != "" || e.Op == "gap"
	return e.Height >= last.Height && (uint64(e.Index) == next || skips && uint64(e.Index) > next)
}

// take holds one event to what is owed, and returns the rest.
func (h *history) take(r *Result, owed []change, e *record.Event) []change {
	if e.Op == "gap" {
		r.expect(slices.Contains(h.gapEnds, e.Height), "%s was told at %s of a gap up to height %d, which no log has", e.Node, e.At, e.Height)
		return slices.DeleteFunc(owed, func(c change) bool { return c.height <= e.Height })
	}
	if !slices.Contains(derivedKinds, e.Op) {
		return owed
	}
	nameLost := h.lostBefore(e.At) && h.machines[e.Subject] == nil
	i := slices.IndexFunc(owed, func(c change) bool {
		return c.height == e.Height && c.kind == e.Op && (c.machine == e.Subject || nameLost)
	})
	r.expect(i == 0, "%s got the %s of %q as %d.%d at %s, when it was owed %v", e.Node, e.Op, e.Subject, e.Height, e.Index, e.At, owed[:min(1, len(owed))])
	return owed[i+1:]
}
