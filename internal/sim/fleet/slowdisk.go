package fleet

import "time"

// firstSlowSeed starts the seeds with slow disks.
const firstSlowSeed = 2_000_000_000

const quickestSlowSync, slowestSync = 100 * time.Millisecond, 700 * time.Millisecond

// waitForDisk holds up the writes of the run that has this tunnel, while its machine's disk is slow.
func (t *fakeTunnel) waitForDisk() {
	if f, m := t.f, t.m; f.Elapsed() < m.slowUntil && t.alive() {
		f.result.Counts["slow sync"]++
		m.Block(quickestSlowSync + time.Duration(f.random.Int64N(int64(m.slowest-quickestSlowSync)+1)))
	}
}

// slowDisks slows some machines' disks. The end of the storm does not repair
// them, so they also meet the outage and the recovery.
func (f *fleet) slowDisks() {
	for _, m := range append(some(f, f.machines), pick(f, f.machines)) {
		m.slowUntil = f.Elapsed() + pick(f, []time.Duration{2 * time.Second, 5 * time.Second, longestFault, deadline / 2})
		m.slowest = pick(f, []time.Duration{2 * quickestSlowSync, slowestSync})
		f.note("slow disk", "%s, up to %v a sync until %v", m.Name, m.slowest, m.slowUntil)
	}
}
