package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

// accountForTime says where the time went. It judges nothing.
func (c *checker) accountForTime() {
	load := c.indexPulses()
	c.report.Time = report.Time{Revocations: c.accountForRevocations(load), Calls: c.accountForCalls(load)}
	c.report.Time.Seconds = load.summarize()
}

// A bill divides one sample's time among the parts of its job. It is drawn up from the end backwards, so the parts always add up.
type bill struct {
	start, cursor record.Time
	parts         [mostParts]record.Time
}

const mostParts = 10

// charge gives a part the time from a moment to the cursor, and moves the cursor there.
func (b *bill) charge(part int, from record.Time) {
	from = min(max(from, b.start), b.cursor)
	b.parts[part], b.cursor = b.parts[part]+b.cursor-from, from
}

func (b *bill) chargeLast(part int, length record.Time) { b.charge(part, b.cursor-length) }

func (b *bill) total() (total record.Time) {
	for _, part := range b.parts {
		total += part
	}
	return total
}

// A cause is a sample's longest wait, and what else was so at the time.
type cause struct {
	part          int
	circumstances [2]string
}

// An account sums up the bills of one job, by their totals.
type account struct {
	phaseNames, partNames []string
	phases                []samples
	// classes are 1% wide.
	classes map[int]*class
	// slowest has the last sample of each group.
	slowest map[uint64]straggler
}

type class struct {
	count  int64
	parts  [mostParts]record.Time
	causes map[cause]int64
}

type straggler struct {
	total record.Time
	story string
}

func newAccount(phases, parts []string) *account {
	a := &account{phaseNames: phases, partNames: parts, classes: map[int]*class{}, slowest: map[uint64]straggler{}}
	for range phases {
		a.phases = append(a.phases, newSamples())
	}
	return a
}

// reach notes that a sample got to a phase, unless that is not known.
func (a *account) reach(phase int, start, at record.Time) {
	if at != 0 && at != never {
		a.phases[phase].add(start, at)
	}
}

// add asks for a sample's story only if it is the slowest of its group so far.
func (a *account) add(b *bill, why cause, group uint64, story func() string) {
	total := b.total()
	index := int(math.Log1p(float64(total)) * 100)
	if a.classes[index] == nil {
		a.classes[index] = &class{causes: map[cause]int64{}}
	}
	a.classes[index].add(class{count: 1, parts: b.parts})
	a.classes[index].causes[why]++
	if total > a.slowest[group].total {
		a.slowest[group] = straggler{total, story()}
	}
}

func (c *class) add(other class) {
	c.count += other.count
	for i, part := range other.parts {
		c.parts[i] += part
	}
	for why, count := range other.causes {
		c.causes[why] += count
	}
}

func (a *account) summarize() (job report.Job) {
	const stragglers = 6
	job.Parts = a.partNames
	for i, name := range a.phaseNames {
		p90 := float64(a.phases[i].histogram.ValueAtPercentile(90)) / 1000
		job.Phases = append(job.Phases, report.Phase{Name: name, Latency: a.phases[i].summary(), P90: p90})
	}
	job.Bands = []report.Band{a.band("The first 90%", 0, 0.9), a.band("The next 9%", 0.9, 0.99), a.band("The last 1%", 0.99, 1), a.band("The last 0.1%", 0.999, 1)}
	job.Bands[0].Causes = nil
	last := slices.SortedFunc(maps.Values(a.slowest), func(x, y straggler) int { return cmp.Or(cmp.Compare(y.total, x.total), cmp.Compare(x.story, y.story)) })
	for _, s := range last[:min(len(last), stragglers)] {
		job.Slowest = append(job.Slowest, s.story)
	}
	return job
}

// band sums up the classes that hold the samples between two shares of all.
func (a *account) band(name string, from, to float64) report.Band {
	const causes = 6
	var all, below float64
	for _, c := range a.classes {
		all += float64(c.count)
	}
	sum := class{causes: map[cause]int64{}}
	for _, index := range slices.Sorted(maps.Keys(a.classes)) {
		c := a.classes[index]
		if below < to*all && below+float64(c.count) > from*all {
			sum.add(*c)
		}
		below += float64(c.count)
	}
	band := report.Band{Name: name, Count: sum.count}
	for i := range a.partNames {
		band.Means = append(band.Means, milliseconds(sum.parts[i])/float64(max(sum.count, 1)))
	}
	for why, count := range sum.causes {
		name := a.partNames[why.part]
		for _, circumstance := range why.circumstances {
			if circumstance != "" {
				name += "; " + circumstance
			}
		}
		band.Causes = append(band.Causes, report.Cause{Name: name, Count: count})
	}
	slices.SortFunc(band.Causes, func(x, y report.Cause) int { return cmp.Or(cmp.Compare(y.Count, x.Count), cmp.Compare(x.Name, y.Name)) })
	band.Causes = band.Causes[:min(len(band.Causes), causes)]
	return band
}

func milliseconds(length record.Time) float64 { return float64(length) / 1000 }
