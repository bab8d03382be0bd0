package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meshlock/internal/lab/record"
)

// The ends of time.
const (
	always record.Time = math.MinInt64 / 2
	never  record.Time = math.MaxInt64 / 2
)

// A span is the time from one instant up to, but without, another.
type span struct{ from, to record.Time }

// spans are in order and do not touch, once merged.
type spans []span

func (s spans) merged() spans {
	var merged spans
	for _, next := range slices.SortedFunc(slices.Values(s), func(a, b span) int { return cmp.Compare(a.from, b.from) }) {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else if next.from < next.to {
			merged = append(merged, next)
		}
	}
	return merged
}

// next returns the first moment from t on that is in a span, or never.
func (s spans) next(t record.Time) record.Time {
	for _, one := range s {
		if one.to > t {
			return max(one.from, t)
		}
	}
	return never
}

func (s spans) cover(t record.Time) bool { return s.next(t) == t }

// excuse moves the start of a wait to the end of the last span that lay in its way.
func (s spans) excuse(start, finish record.Time) record.Time {
	for _, one := range s {
		if one.to > start && one.to <= finish {
			start = one.to
		}
	}
	return start
}

// excuseWithin is excuse for a wait with a limit: a span that began after the limit had run out excuses nothing.
func (s spans) excuseWithin(limit time.Duration, start, finish record.Time) record.Time {
	for _, one := range s {
		if one.to > start && one.to <= finish && one.from < start.Add(limit) {
			start = one.to
		}
	}
	return start
}

func (s spans) length() (total record.Time) {
	for _, one := range s {
		total += one.to - one.from
	}
	return total
}
