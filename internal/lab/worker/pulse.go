package worker

import (
	"maps"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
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
	for before := readCounters(); ; {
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
		now := readCounters()
		pulse.To, pulse.CPU, pulse.Stolen = w.clock.Now(), now.cpu-before.cpu, now.stolen-min(before.stolen, now.stolen)
		pulse.Collected, before = now.collections > before.collections, now
		w.record.Add(pulse)
	}
}

// counters has times in microseconds.
type counters struct{ cpu, stolen, collections uint64 }

func readCounters() counters {
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	stat, _ := os.ReadFile("/proc/stat") // without it, nothing counts as stolen
	return counters{processorTime(), stolenPerCore(string(stat)), collections[0].Value.Uint64()}
}

// stolenPerCore reads /proc/stat, which has a line for all cores and then one for each.
func stolenPerCore(stat string) uint64 {
	const stealField, tick = 8, 10_000
	first, _, _ := strings.Cut(stat, "\n")
	fields, cores := strings.Fields(first), strings.Count(stat, "\ncpu")
	if len(fields) <= stealField || cores == 0 {
		return 0
	}
	ticks, _ := strconv.ParseUint(fields[stealField], 10, 64)
	return ticks * tick / uint64(cores)
}
