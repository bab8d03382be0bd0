// Package check judges a run from its record alone.
//
// It reads the sealed log into a model of its own, which shares only the
// decoders with the product, and holds every head, receipt, payload and restart
// against that model. A sample that should be there and is not fails the run.
//
// The model verifies signatures with Go's standard library. It reads only version 4 of the rules, and does not rebuild the
// roster's hash tree. These break a promise:
//
//   - P1: a payload or an answered handshake whose key was not trusted at any height by which the other end had to judge it, or
//     that came after that end had enforced a revocation. So does a bad signature or seal in the log, or an update that the
//     model refuses.
//   - P2: a receipt that the log contradicts, an update sealed below one that was acknowledged before it was submitted, a
//     connected machine that lacks an update after 60 s, or a machine that ends below the final head.
//   - P3: a head that falls, unless it was not stored before a power cut; a head, a set of keys or a roster that differs from
//     the log's or another machine's; or a fork alarm.
//   - P4: a restart whose key and credential do not match, do not verify, or are neither the old pair nor a sealed new pair.
//   - P5: a lock that goes off before a valid secret was presented.
//   - P6: an exchange between legitimate machines that ran and could reach each other, which was refused or had not worked 5 s
//     after it was due. Clones are left out.
//   - P7: a payload that the access rules forbade at every height that one of its ends can have gone by.
//
// A machine holds a head once it has enforced and stored that head. While an event makes its disk slow or full, enforcing is
// enough for P2 and enforced_ms.
package check

import (
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

const (
	// spreadLimit is how long a saved update may take to reach a connected machine.
	spreadLimit = 60 * time.Second
	// exchangeLimit is how long an exchange may take before it counts as refused.
	exchangeLimit = 5 * time.Second

	maxExamples = 10
)

// Run checks the record in a run's directory. An error means that the record
// could not be read; what it shows to be wrong is in the report.
func Run(dir string) (*report.Report, error) {
	dir = filepath.Join(dir, record.Dir)
	rec, err := record.Read(dir)
	if err != nil {
		return nil, err
	}
	log, err := readModel(dir, rec.Runs[0].StartHeight)
	if err != nil {
		return nil, err
	}
	return judge(rec, log), nil
}

// A checker holds one record, indexed, and the report that it is filling in.
type checker struct {
	*record.Record
	run record.Run
	log *model
	*fleet
	updates     map[uint64]*update
	revocations map[trust.PublicKey]*revocation
	// outages are when no quorum was running; stalls add when none could be reached.
	outages, stalls spans

	report *report.Report
	// The seven promises, and the completeness of the record.
	gate, saved, order, rotation, lock, talk, access, complete tally
}

func judge(rec *record.Record, log *model) *report.Report {
	run := rec.Runs[0]
	c := &checker{Record: rec, run: run, log: log, report: &report.Report{
		Scenario: run.Scenario.Name, Seed: run.Scenario.Seed, Setup: run.Setup, Coordinator: run.Coordinator,
	}}
	c.indexFleet()
	c.indexUpdates()
	c.indexRevocations()
	c.findAbsences()
	c.findOutages()

	c.checkLog()
	c.checkDeliveries()
	c.checkReceipts()
	c.checkConflicts()
	c.checkSpread()
	c.checkRecovery()
	c.checkFinalHead()
	c.checkHeads()
	c.checkProofs()
	c.checkRestarts()
	c.checkLocks()
	c.checkExchanges()
	c.checkGaps()
	c.checkRules()
	c.checkComplete()
	c.sampleLastPayloads()
	c.countPaths()
	c.shareReplayed()
	c.averageUsage()
	c.accountForTime()

	r := c.report
	r.Record, r.Promises = c.complete.Tally, map[string]*report.Tally{}
	r.Passed = r.Record.Broken == 0
	for i, t := range []*tally{&c.gate, &c.saved, &c.order, &c.rotation, &c.lock, &c.talk, &c.access} {
		r.Promises[report.Promises[i]] = &t.Tally
		r.Passed = r.Passed && t.Broken == 0
	}
	return r
}

// A tally is safe for concurrent use.
type tally struct {
	mu sync.Mutex
	report.Tally
}

// pass counts n checks that held.
func (t *tally) pass(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Checked += n
}

// failf counts a check that did not hold.
func (t *tally) failf(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Checked++
	if t.Broken++; len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

// expectf counts a check and returns whether it held.
func (t *tally) expectf(held bool, format string, args ...any) bool {
	if held {
		t.pass(1)
	} else {
		t.failf(format, args...)
	}
	return held
}

// seconds counts from the start of the load.
func (c *checker) seconds(t record.Time) float64 { return float64(t-c.run.Zero) / 1e6 }

func (c *checker) averageUsage() {
	var total record.Usage
	for _, u := range c.Usages {
		total.Machines += u.Machines
		total.HeapBytes += u.HeapBytes
		total.DiskBytes += u.DiskBytes
		total.ReceivedBytes += u.ReceivedBytes
		total.CPUMicroseconds += u.CPUMicroseconds
		total.Dials += u.Dials
		total.Syncs += u.Syncs
	}
	if c.complete.expectf(total.Machines > 0, "no process reported what its machines used") {
		mean := func(sum, unit uint64) float64 { return float64(sum*10/unit/uint64(total.Machines)) / 10 }
		c.report.Machine = report.Machine{
			HeapKB: mean(total.HeapBytes, 1024), DiskKB: mean(total.DiskBytes, 1024), ReceivedKB: mean(total.ReceivedBytes, 1024),
			CPUMS: mean(total.CPUMicroseconds, 1000), Dials: mean(total.Dials, 1), Syncs: mean(total.Syncs, 1),
		}
	}
}
