package check

import (
	"math"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

const (
	// settleSample is the most machines that must make an exchange after settling.
	settleSample = 5000
	// lagAllowance is the least time that a lagging machine gets to start its transfer.
	lagAllowance = 1500 * time.Millisecond
)

// checkComplete checks that the run did all that its scenario asked for, so
// that no promise is kept for want of trying.
func (c *checker) checkComplete() {
	founders := 0
	for _, m := range c.members {
		if admitted, _ := c.log.membership(m.Identity); admitted > 0 && admitted <= c.run.StartHeight {
			founders++
			c.complete.expectf(len(m.starts) > 0 && len(m.stored.list) > 0, "machine %d never started, or held no head", m.ID)
		}
		stored := m.stored.heightAt(never)
		c.complete.expectf(len(m.stored.list) == 0 || m.firstEnforced.reached(stored) != never, "machine %d stored head %d, but is not recorded enforcing it", m.ID, stored)
		for _, stop := range m.stops {
			c.complete.expectf(m.startAfter(stop) != never, "machine %d never came back from its crash", m.ID)
		}
	}
	want := c.run.Scenario.Fleet.Booted()
	c.complete.expectf(founders == want, "%d machines began the run, of %d", founders, want)
	relays := c.run.Scenario.Fleet.TrafficRelays
	c.complete.expectf(len(c.log.relays) == relays, "the log names %d traffic relays, of %d", len(c.log.relays), relays)
	c.checkLoad()
	c.checkEvents()
	c.checkFollowUps()
	c.checkTransfers()
	c.checkSettling()
	c.checkRulesTried()
}

// checkLoad lets no marker, conflict or event's update stand in for one of the load.
func (c *checker) checkLoad() {
	kinds, exchanges := map[record.UpdateKind]int{}, 0
	for _, s := range c.Submissions {
		if !s.MayFail {
			kinds[s.Kind]++
		}
	}
	markers := map[uint64]bool{}
	for _, f := range c.Faults {
		if u := c.updates[f.Marker]; u != nil && u.Kind == record.Join && !markers[u.ID] {
			markers[u.ID] = true
			kinds[record.Join]--
		}
		switch e := c.event(f); e.Do {
		case scenario.BurstJoins:
			kinds[record.Join] -= e.Count
		case scenario.RevokeMachines:
			kinds[record.Revoke] -= e.Count
		}
	}
	for _, e := range c.Exchanges {
		if e.Purpose == record.Load {
			exchanges++
		}
	}
	s := c.run.Scenario
	enough := func(what string, got int, rate float64) {
		want := int(math.Round(rate * float64(s.Duration)))
		c.complete.expectf(got >= want, "the record has %d %s, and the load calls for %d", got, what, want)
	}
	enough("joins", kinds[record.Join], s.Load.Joins)
	enough("rotations", kinds[record.Rotate], s.Load.Rotations)
	enough("revocations", kinds[record.Revoke], s.Load.Revocations)
	enough("exchanges", exchanges, s.Load.Exchanges)
}

func (c *checker) checkEvents() {
	ran := map[int]record.Fault{}
	for _, f := range c.Faults {
		ran[f.Event] = f
	}
	if slices.ContainsFunc(c.members, func(m *machine) bool { return m.Lagging }) {
		_, found := ran[record.StartingLag]
		c.complete.expectf(found, "machines lagged, but their recovery was not timed")
	}
	intruders, clones := 0, 0
	for i, e := range c.run.Scenario.Events {
		f, found := ran[i]
		if !c.complete.expectf(found, "%s at %v s never ran", describe(e), e.At) {
			continue
		}
		switch e.Do {
		case scenario.Intruders:
			intruders += e.Count
		case scenario.CloneMachines:
			clones += e.Count
		case scenario.CrashMachines:
			crashed := slices.DeleteFunc(c.affected(f), func(m *machine) bool { return len(m.stops) == 0 })
			c.complete.expectf(len(crashed) >= e.Count, "%s at %v s crashed %d machines", describe(e), e.At, len(crashed))
		case scenario.SuspendMachines:
			back := slices.DeleteFunc(c.affected(f), func(m *machine) bool { return len(m.suspended) == 0 || m.suspended.cover(c.run.End) })
			c.complete.expectf(len(back) >= e.Count, "%s at %v s suspended and resumed %d machines", describe(e), e.At, len(back))
		case scenario.CutDepots:
			c.complete.expectf(len(f.Depots) >= e.Count, "%s at %v s struck only %d", describe(e), e.At, len(f.Depots))
		case scenario.FreezeMachines, scenario.SlowDisks, scenario.FullDisks:
			struck := len(f.Machines) + len(f.Signers) + len(f.Replicas)
			c.complete.expectf(struck >= e.Count || e.Who == scenario.WhoLeader && struck == 1, "%s at %v s struck only %d", describe(e), e.At, struck)
		case scenario.Lie:
			c.complete.expectf(len(f.Machines) >= e.Machines, "%s at %v s struck only %d", describe(e), e.At, len(f.Machines))
			c.complete.expectf(f.Lies > 0, "%s at %v s told no lie", describe(e), e.At)
			c.complete.expectf(e.Mode != scenario.SplitView || f.RivalVotes > 0, "no rival block got a vote in the split view at %v s", e.At)
		case scenario.RemoveSigner:
			c.complete.expectf(c.log.authorityAt(c.log.height()).isRemoved(e.Signer), "signer %d was never removed", e.Signer)
		}
	}
	c.complete.expectf(len(c.Intrusions) >= intruders, "%d intrusions were tried, of %d", len(c.Intrusions), intruders)
	c.complete.expectf(len(c.cloned) >= clones, "%d machines were cloned, of %d", len(c.cloned), clones)
	c.checkCloneAlarms()
}

func (c *checker) checkCloneAlarms() {
	alarmed := map[trust.PublicKey]bool{}
	for _, alarm := range c.Alarms {
		if alarm.Kind == record.CloneAlarm {
			identity := c.machine(alarm.Machine).Identity
			alarmed[identity] = true
			c.complete.expectf(c.cloned[identity], "machine %d raised a clone alarm, but has no clone", alarm.Machine)
		}
	}
	for _, m := range c.members {
		if c.cloned[m.Identity] && m.dismissed == never {
			c.complete.expectf(alarmed[m.Identity], "machine %d was cloned, and neither copy raised the alarm", m.ID)
		}
	}
}

// checkFollowUps requires a first exchange after each join, rotation and resumption, and a
// transfer under way at each revocation and suspension.
func (c *checker) checkFollowUps() {
	followed := map[uint64]bool{}
	for _, e := range c.Exchanges {
		followed[e.Submission] = true
	}
	for _, u := range c.inOrder() {
		m := c.byIdentity[u.Identity]
		if m == nil || !u.isSaved() || u.MayFail || c.cloned[m.Identity] || m.struck.next(u.Due) <= u.receipt.At {
			continue
		}
		switch u.Kind {
		case record.Join, record.Rotate, record.Resume:
			c.complete.expectf(followed[u.ID] || m.dismissed != never, "%s %d has no first exchange", u.Kind, u.ID)
		case record.Revoke, record.Suspend:
			c.complete.expectf(followed[u.ID], "machine %d had no transfer under way when it was revoked", m.ID)
		}
	}
}

// checkTransfers requires each stream to have carried bytes before its machine's
// revocation was due, unless it had no chance to.
func (c *checker) checkTransfers() {
	for _, e := range c.Exchanges {
		if e.Purpose != record.Transfer {
			continue
		}
		from, to := c.machine(e.From), c.machine(e.To)
		flowing := c.flowed(e)
		if c.report.Transfers.Started++; flowing {
			c.report.Transfers.Flowing++
		}
		if c.couldFlow(from, e.Due, from.shutOut()) && c.couldFlow(to, e.Due, from.shutOut()) {
			c.complete.expectf(flowing, "the transfer of machine %d had not carried a byte when it was revoked", e.From)
		}
	}
}

// flowed reports whether a transfer carried bytes before its machine's revocation was due.
func (c *checker) flowed(e record.Exchange) bool {
	return e.Error == "" && e.Done <= c.machine(e.From).shutOut()
}

// couldFlow reports whether one end of a transfer had its chance. Catching up is
// no excuse, but a lagging machine needs a moment after its boot and after an outage.
func (c *checker) couldFlow(m *machine, due, revoked record.Time) bool {
	if m.struck.next(due) < revoked {
		return false
	}
	boot, latest := m.startAfter(always), revoked.Add(-lagAllowance)
	return !m.Lagging || boot <= due || boot <= latest && c.stalls.excuse(boot, revoked) <= latest && !c.stalls.cover(latest)
}

func (c *checker) checkSettling() {
	settled := map[record.MachineID]bool{}
	for _, e := range c.Exchanges {
		if e.Purpose == record.Settle {
			settled[e.From] = true
		}
	}
	var touched, touchedSettled, handedOver, handedOverSettled int
	for _, m := range c.members {
		if !c.legitimate(m, c.run.End) {
			continue
		}
		tried := 0
		if settled[m.ID] {
			tried = 1
		}
		if m.Lagging || len(m.struck)+len(m.roaming) > 0 {
			touched, touchedSettled = touched+1, touchedSettled+tried
		}
		if c.log.handedOverSince(m.Identity, c.run.StartHeight) {
			handedOver, handedOverSettled = handedOver+1, handedOverSettled+tried
		}
	}
	c.complete.expectf(touchedSettled >= min(touched, settleSample), "%d of the %d machines that lagged, roamed, or were stopped or cut off made an exchange after settling", touchedSettled, touched)
	c.complete.expectf(handedOverSettled >= min(handedOver, settleSample/5), "%d of the %d machines that were handed over made an exchange after settling", handedOverSettled, handedOver)
}
