package check

import (
	"cmp"
	"slices"
	"sort"

	"meshlock/internal/lab/record"
)

// steps are one machine's heads, in the order of time.
type steps struct {
	list  []record.Step
	table []record.Head // what the list indexes
}

func (s steps) height(i int) uint64 { return s.table[s.list[i].Subject].Height }

// reached returns the first step to at least a height, or never. The heights must not fall.
func (s steps) reached(height uint64) record.Time {
	i := sort.Search(len(s.list), func(i int) bool { return s.height(i) >= height })
	if i == len(s.list) {
		return never
	}
	return s.list[i].At
}

func (s steps) firstAfter(t record.Time) int {
	return sort.Search(len(s.list), func(i int) bool { return s.list[i].At > t })
}

func (s steps) heightAt(t record.Time) uint64 {
	if i := s.firstAfter(t); i > 0 {
		return s.height(i - 1)
	}
	return 0
}

// between returns the lowest and highest heads from one time to another; a restart may put them in any order.
func (s steps) between(from, to record.Time) heights {
	held := heights{s.heightAt(from), s.heightAt(from)}
	for i := s.firstAfter(from); i < len(s.list) && s.list[i].At <= to; i++ {
		held = heights{min(held.low, s.height(i)), max(held.high, s.height(i))}
	}
	return held
}

// rising keeps the steps with a flag that go above all such before them. It copies only if that drops one.
func (s steps) rising(flag record.Flags) steps {
	var kept []record.Step
	var next uint64
	for i, step := range s.list {
		keep := step.Flags&flag == flag && s.height(i) >= next
		if keep {
			next = s.height(i) + 1
		}
		if !keep && kept == nil {
			kept = append(make([]record.Step, 0, i+1), s.list[:i]...)
		} else if keep && kept != nil {
			kept = append(kept, step)
		}
	}
	if kept != nil {
		s.list = kept
	}
	return s
}

// progress is what one machine enforced and stored.
type progress struct {
	stored steps
	// enforced may fall at a power cut, so the first time at each height is kept too.
	enforced, firstEnforced steps
	// sighted is the newest checkpoint while there was evidence, and firstOwnPage those stored with the machine's own page.
	sighted, firstOwnPage steps
	// denied is in the order of the denials, and then of time.
	denied []record.Step
	hops   []record.Hop
	// badDisk is when an event had its disk slow or full, and fullDisk the latter.
	badDisk, fullDisk spans
}

func (p *progress) index(recorded record.Progress, heads []record.Head) {
	p.stored, p.enforced, p.denied = steps{recorded.Adopted, heads}, steps{recorded.Enforced, heads}, recorded.Denied
	p.sighted, p.hops = steps{recorded.Sighted, heads}, recorded.Hops
	p.firstEnforced, p.firstOwnPage = p.enforced.rising(0), p.sighted.rising(record.Stored|record.OwnPage)
	slices.SortStableFunc(p.denied, func(a, b record.Step) int { return cmp.Compare(a.Subject, b.Subject) })
}

// counts returns when something counts as held: once it is stored, or as soon
// as it is enforced and an event has the disk slow or full.
func (p *progress) counts(enforced, stored record.Time) record.Time {
	return min(stored, p.badDisk.next(enforced))
}

// holds returns from when P2 counts a height as reached, or never.
func (p *progress) holds(height uint64) record.Time {
	if len(p.badDisk) == 0 {
		return p.stored.reached(height)
	}
	return p.counts(p.firstEnforced.reached(height), p.stored.reached(height))
}

// stepsOf returns the steps for one denial.
func (p *progress) stepsOf(denial uint32) []record.Step {
	from := sort.Search(len(p.denied), func(i int) bool { return p.denied[i].Subject >= denial })
	to := from
	for to < len(p.denied) && p.denied[to].Subject == denial {
		to++
	}
	return p.denied[from:to]
}

// shareReplayed counts the updates that connected machines passed, and those of them that they replayed.
func (c *checker) shareReplayed() {
	var passed, replayed uint64
	for _, m := range c.members {
		heads := m.firstEnforced
		for i := 1; i < len(heads.list); i++ {
			if step := heads.list[i]; !m.absent.cover(step.At - 1) {
				updates := c.log.updatesUpTo(heads.height(i)) - c.log.updatesUpTo(heads.height(i-1))
				if passed += updates; step.Has(record.Replayed) {
					replayed += updates
				}
			}
		}
	}
	if c.report.ReplayedShare = 1; passed > 0 {
		c.report.ReplayedShare = float64(replayed) / float64(passed)
	}
}
