package fleet

import (
	"slices"
	"time"
)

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

// syncTime is never nothing, so that a server can always crash with a write under way.
func (f *fleet) syncTime(s *server) time.Duration {
	if f.Elapsed() < s.slowUntil {
		f.result.Counts["slow sync on a server"]++
		return quickestSlowSync + f.upTo(slowestSync)
	}
	return f.upTo(5 * time.Millisecond)
}

// slowDisks slows the disks of some machines and of one server. The end of the storm
// does not repair them, so they also meet the outage and the recovery.
func (f *fleet) slowDisks() {
	s := pick(f, slices.Concat(f.replicas, f.signers))
	s.slowUntil = f.Elapsed() + f.upTo(longestFault)
	f.note("slow disk", "%s, until %v", s.Name, s.slowUntil)
	for _, m := range append(some(f, f.machines), pick(f, f.machines)) {
		m.slowUntil = f.Elapsed() + pick(f, []time.Duration{2 * time.Second, 5 * time.Second, longestFault, deadline / 2})
		m.slowest = pick(f, []time.Duration{2 * quickestSlowSync, slowestSync})
		f.note("slow disk", "%s, up to %v a sync until %v", m.Name, m.slowest, m.slowUntil)
	}
}
