package check

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"meshlock/internal/core/parallel"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// checkSpread checks the second half of P2, and takes one sample for each
// saved update and connected machine.
func (c *checker) checkSpread() {
	saved := slices.DeleteFunc(c.inOrder(), func(u *update) bool { return !u.isSaved() })
	c.report.Timeline = make([]report.Point, len(saved))
	updates, lone, revocations, outsideOutage := newSamples(), newSamples(), newSamples(), newSamples()
	allEnforced, first := newEnforcements(), slices.IndexFunc(saved, func(u *update) bool { return u.Kind.Blocks() })
	var mu sync.Mutex
	parallel.For(len(saved), func(i int) {
		u := saved[i]
		start := c.clockStart(u)
		taken := c.sampleSpread(u, start)
		c.report.Timeline[i] = report.Point{AtSeconds: c.seconds(u.Due), Kind: u.Kind, Latency: taken.summary()}
		var enforced enforcements
		if u.Kind.Blocks() {
			enforced = c.sampleEnforcement(u)
			c.report.Timeline[i].Enforced = enforced.whole.summary()
		}
		mu.Lock()
		defer mu.Unlock()
		updates.merge(taken)
		if u.Kind.Blocks() {
			if allEnforced.merge(enforced); c.isLone(u) {
				lone.merge(enforced.whole)
			}
			revocations.merge(taken)
			if !c.outages.cover(start) {
				outsideOutage.merge(taken)
			}
		}
	})
	if first >= 0 {
		c.report.FirstEnforced = c.report.Timeline[first].Enforced
	}
	c.report.Timeline = slices.DeleteFunc(c.report.Timeline, func(p report.Point) bool { return p.Count+p.Enforced.Count == 0 })
	c.report.Update, c.report.Revocation = updates.summary(), revocations.summary()
	c.report.Enforced = report.Enforced{Latency: allEnforced.whole.summary(), Excluded: allEnforced.excluded}
	c.report.WiredEnforced, c.report.MobileEnforced = allEnforced.wired.summary(), allEnforced.mobile.summary()
	c.report.Path, c.report.Excess = allEnforced.path.summary(), allEnforced.excess.summary()
	c.report.LoneEnforced, c.report.RevocationOutsideOutage = lone.summary(), outsideOutage.summary()
}

// sampleSpread leaves out a machine only if it was away from when the update
// was submitted, or went away before it had the update and within the limit.
// A sample waits for the disk, even where P2 does not.
func (c *checker) sampleSpread(u *update, start record.Time) samples {
	taken, passed := newSamples(), 0
	height := u.receipt.Height
	deadline := c.sealedWhen(height).Add(spreadLimit)
	for _, m := range c.members {
		reached, away := m.holds(height), m.absent.next(start)
		switch {
		case away < reached && away <= deadline:
			continue
		case reached == never:
			c.saved.failf("machine %d never reached %s %d at height %d", m.ID, u.Kind, u.ID, height)
			continue
		case reached > deadline:
			c.saved.failf("machine %d reached height %d at %.1f s, over %v after it was saved", m.ID, height, c.seconds(reached), spreadLimit)
		default:
			passed++
		}
		if stored := m.stored.reached(height); stored == reached || stored <= away && stored != never {
			taken.add(start, stored)
		}
	}
	c.saved.pass(passed)
	return taken
}

// checkRecovery times each fault's marker to the machines that the fault affected.
func (c *checker) checkRecovery() {
	all, rosters, rules := newSamples(), newSamples(), newSamples()
	for _, f := range c.Faults {
		shown := report.Fault{Name: describe(c.event(f)), StartSeconds: c.seconds(f.Start), EndSeconds: c.seconds(f.End)}
		if f.Event == record.StartingLag || c.event(f).Do.Takes("for_s") {
			marker := c.updates[f.Marker]
			if c.complete.expectf(marker.isSaved(), "%s at %.1f s has no saved marker", shown.Name, shown.StartSeconds) {
				taken := c.sampleRecovery(f, marker, rosters)
				shown.Recovery = taken.summary()
				all.merge(taken)
			}
		}
		if c.event(f).Do == scenario.ChangeRules {
			taken := c.sampleRules(f)
			shown.Recovery = taken.summary()
			rules.merge(taken)
		}
		c.report.Faults = append(c.report.Faults, shown)
	}
	slices.SortStableFunc(c.report.Faults, func(a, b report.Fault) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	c.report.Recovery, c.report.RosterComplete, c.report.Rules = all.summary(), rosters.summary(), rules.summary()
}

// sampleRecovery counts a marker as held once a stored checkpoint includes it and proves the
// machine's own slot. It adds to rosters the time until that is a whole head.
func (c *checker) sampleRecovery(f record.Fault, marker *update, rosters samples) samples {
	taken, height := newSamples(), marker.receipt.Height
	sealed := c.sealedWhen(height)
	start := append(c.submitterStruck(marker), c.stalls...).merged().excuse(f.End, sealed)
	for _, m := range c.affected(f) {
		admitted, _ := c.log.membership(m.Identity)
		whole, proved := m.stored.reached(height), m.firstOwnPage.reached(height)
		reached, held := min(whole, proved), min(m.holds(height), proved)
		if admitted == 0 || admitted > c.sealedBy(f.End) || m.dismissed < reached {
			continue
		}
		limit := max(m.faulted.excuse(start, held), sealed).Add(spreadLimit) // a boot is part of the recovery, however late
		c.saved.expectf(held <= limit, "machine %d had not recovered %v after %s", m.ID, spreadLimit, describe(c.event(f)))
		if reached == never {
			continue
		}
		hindered := slices.Concat(m.faulted, m.fullDisk).merged()
		taken.add(hindered.excuse(start, reached), reached)
		if whole != never {
			rosters.add(hindered.excuse(start, whole), whole)
		}
	}
	return taken
}

func describe(e scenario.Event) string {
	switch {
	case e.Do == "":
		return "starting lag"
	case e.Do.Takes("replica"):
		replica, _ := e.Replica.MarshalJSON()
		return fmt.Sprintf("%s (%s)", e.Do, bytes.Trim(replica, `"`))
	case e.Who != "":
		return fmt.Sprintf("%s (%s) ×%d", e.Do, e.Who, e.Count)
	case e.Do.Takes("count"):
		return fmt.Sprintf("%s ×%d", e.Do, e.Count)
	case e.Mode+e.Secret != "":
		return fmt.Sprintf("%s (%s)", e.Do, e.Mode+e.Secret)
	}
	return string(e.Do)
}

// checkFinalHead requires every saved update of every legitimate machine that
// runs at the end, whatever it was excused before.
func (c *checker) checkFinalHead() {
	// Clones and stolen keys go on submitting, so the very last blocks may be in flight.
	final := c.sealedBy(c.run.End.Add(-exchangeLimit))
	for _, u := range c.updates {
		if u.isSaved() && !u.MayFail {
			final = max(final, u.receipt.Height)
		}
	}
	for _, m := range c.members {
		if admitted, _ := c.log.membership(m.Identity); admitted == 0 || m.dismissed != never || m.stopped().cover(c.run.End) {
			continue
		}
		c.report.Machines++
		if height := m.stored.heightAt(never); c.saved.expectf(height >= final, "machine %d ended at height %d, below the final head %d", m.ID, height, final) {
			c.report.MachinesAtHead++
		}
	}
}
