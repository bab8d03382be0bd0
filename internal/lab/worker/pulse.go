package worker

import (
	"maps"
	"runtime/metrics"
	"slices"
	"time"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
)

const (
	// A pulse sums up beats, each of which is a short sleep.
	beat, beatsPerPulse = 10 * time.Millisecond, 10
	// leastBacklog is the shortest queue on a line that is recorded.
	leastBacklog = 20 * time.Millisecond
)

// takePulses records how busy the process and its depots' lines are, until the run ends.
func (w *Worker) takePulses() {
	depots := slices.Sorted(maps.Keys(w.setup.Shares))
	collecting := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	used := func() (cpu, collections uint64) {
		metrics.Read(collecting)
		return processorTime(), collecting[0].Value.Uint64()
	}
	for cpuBefore, collectionsBefore := used(); ; {
		pulse := record.Pulse{Worker: w.number, From: w.clock.Now()}
		for range beatsPerPulse {
			began := time.Now()
			if !remote.Sleep(w.ctx, beat) {
				return
			}
			pulse.Overslept = max(pulse.Overslept, microseconds(time.Since(began)-beat))
		}
		for _, depot := range depots {
			if up, down := w.site.Backlogs(depot); max(up, down) >= leastBacklog {
				pulse.Lines = append(pulse.Lines, record.Line{Depot: depot, Up: microseconds(up), Down: microseconds(down)})
			}
		}
		cpu, collections := used()
		pulse.To, pulse.CPU, pulse.Collected = w.clock.Now(), cpu-cpuBefore, collections > collectionsBefore
		cpuBefore, collectionsBefore = cpu, collections
		w.record.Add(pulse)
	}
}
