package check

import (
	"cmp"
	"slices"
	"sort"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

const (
	// These are in microseconds. A worker is starved while its timers are that late, and a line is full with so long a queue.
	starvedFrom, fullFrom = 20_000, 100_000
	periodLength          = 5_000_000
)

// strain is how busy the workers and the depots' lines were.
type strain struct {
	zero record.Time
	// starved and robbed go by worker, and the others by depot. Other tenants take over a tenth of a robbed worker's host.
	starved, robbed, fullUp, fullDown map[int]spans
	periods                           []*period
}

type period struct {
	enforced, calls  samples
	late             int
	pulses, starved  int
	length, stolen   record.Time
	cpu              map[int]uint64 // by worker
	fullUp, fullDown map[int]bool
}

func (c *checker) indexPulses() *strain {
	s := &strain{zero: c.run.Zero, starved: map[int]spans{}, robbed: map[int]spans{}, fullUp: map[int]spans{}, fullDown: map[int]spans{}}
	for from := s.zero; from == s.zero || from < s.zero.Add(c.run.Scenario.Duration.Duration()); from += periodLength {
		s.periods = append(s.periods, &period{enforced: newSamples(), calls: newSamples(), cpu: map[int]uint64{}, fullUp: map[int]bool{}, fullDown: map[int]bool{}})
	}
	slices.SortStableFunc(c.Pulses, func(a, b record.Pulse) int { return cmp.Compare(a.From, b.From) })
	for _, pulse := range c.Pulses {
		if pulse.From >= s.zero && pulse.From < s.zero+record.Time(len(s.periods)*periodLength) {
			s.periodAt(pulse.From).add(pulse)
		}
		s.add(pulse)
	}
	for _, byIndex := range []map[int]spans{s.starved, s.robbed, s.fullUp, s.fullDown} {
		for index := range byIndex {
			byIndex[index] = byIndex[index].merged()
		}
	}
	return s
}

func (s *strain) add(pulse record.Pulse) {
	note := func(byIndex map[int]spans, index int, so bool) {
		if so {
			byIndex[index] = append(byIndex[index], span{pulse.From, pulse.To})
		}
	}
	note(s.starved, pulse.Worker, pulse.Overslept > starvedFrom)
	note(s.robbed, pulse.Worker, record.Time(10*pulse.Stolen) > pulse.To-pulse.From)
	for _, line := range pulse.Lines {
		note(s.fullUp, line.Depot, line.Up > fullFrom)
		note(s.fullDown, line.Depot, line.Down > fullFrom)
	}
}

func (p *period) add(pulse record.Pulse) {
	p.pulses++
	p.length, p.stolen = p.length+pulse.To-pulse.From, p.stolen+record.Time(pulse.Stolen)
	p.cpu[pulse.Worker] += pulse.CPU
	if pulse.Overslept > starvedFrom {
		p.starved++
	}
	for _, line := range pulse.Lines {
		if line.Up > fullFrom {
			p.fullUp[line.Depot] = true
		}
		if line.Down > fullFrom {
			p.fullDown[line.Depot] = true
		}
	}
}

// periodAt returns the nearest.
func (s *strain) periodAt(t record.Time) *period {
	return s.periods[min(max(int((t-s.zero)/periodLength), 0), len(s.periods)-1)]
}

// fillMuchOf reports whether merged spans cover a quarter of the time from one moment to another.
func (s spans) fillMuchOf(during span) bool {
	var covered record.Time
	for i := sort.Search(len(s), func(i int) bool { return s[i].to > during.from }); i < len(s) && s[i].from < during.to; i++ {
		covered += min(s[i].to, during.to) - max(s[i].from, during.from)
	}
	return covered > 0 && 4*covered >= during.to-during.from
}

func (s *strain) lineFull(m *machine, during span) bool {
	return s.fullUp[m.Depot].fillMuchOf(during) || s.fullDown[m.Depot].fillMuchOf(during)
}

// ofProcess names what held up the process of any of some machines, if anything did.
func (s *strain) ofProcess(during span, machines ...*machine) string {
	suffers := func(byWorker map[int]spans) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return byWorker[m.Worker].fillMuchOf(during) })
	}
	switch {
	case suffers(s.robbed):
		return "other tenants slowed a host"
	case suffers(s.starved):
		return "a host's cores were busy"
	}
	return ""
}

func (s *strain) summarize() (periods []report.Period) {
	for i, p := range s.periods {
		var all, most uint64
		for _, cpu := range p.cpu {
			all, most = all+cpu, max(most, cpu)
		}
		periods = append(periods, report.Period{
			FromSeconds: float64(i*periodLength) / 1e6, EnforcedP99: p.enforced.summary().P99, Calls: p.calls.summary(), Late: p.late,
			Cores: float64(all) / periodLength, BusiestCores: float64(most) / periodLength, Starved: float64(p.starved) / float64(max(p.pulses, 1)),
			Stolen: float64(p.stolen) / float64(max(p.length, 1)), FullUplinks: len(p.fullUp), FullDownlinks: len(p.fullDown),
		})
	}
	return periods
}
