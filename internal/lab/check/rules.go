package check

import (
	"math"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// A ruleSet is the tags and access rules from one height on. The model shares only their decoder with the product.
type ruleSet struct {
	from     uint64
	enforced bool
	tags     []trust.Tag
	// rules are those for the one port that the lab's machines use.
	rules []rules.Rule
}

func (m *model) setRules(settings *trust.Settings) {
	decoded, err := rules.Decode(settings.Tags, settings.Access())
	set := ruleSet{from: m.height(), enforced: decoded.Mode == rules.Enforce, tags: settings.Tags}
	if err != nil || len(decoded.Tests) > 0 || !set.enforced && m.ruleSets[len(m.ruleSets)-1].enforced {
		m.unsignedf("the access rules are unreadable, have tests or are no longer enforced, which the lab never asks for")
	}
	set.rules = slices.DeleteFunc(decoded.Rules, func(r rules.Rule) bool { return !slices.Contains(r.Ports.Words(), "udp:7") })
	m.ruleSets = append(m.ruleSets, set)
}

// granted returns an admission's tags, each of which its signer must be free to grant.
func (m *model) granted(signer trust.SignerID, a *trust.Admission) []uint16 {
	defined, tags := m.ruleSets[len(m.ruleSets)-1].tags, a.Tags.Numbers()
	for _, tag := range tags {
		if int(tag) >= len(defined) || !slices.Contains(defined[tag].Granters, signer) {
			m.unsignedf("signer %d gives %s a tag that it may not grant", signer, a.Name)
		}
	}
	return tags
}

func (l *life) isPickedBy(selector rules.Selector) bool {
	hasAll := func(tags roster.Tags) bool {
		return !slices.ContainsFunc(tags.Numbers(), func(tag uint16) bool { return !slices.Contains(l.tags, tag) })
	}
	return (len(selector.Tags) == 0 || slices.ContainsFunc(selector.Tags, hasAll)) && (len(selector.Depots) == 0 || slices.Contains(selector.Depots, l.current.Depot))
}

// allows takes nil for a machine that the log never admitted.
func (s *ruleSet) allows(caller, callee *life) bool {
	return !s.enforced || caller != nil && callee != nil && len(caller.tags) > 0 && slices.ContainsFunc(s.rules, func(r rules.Rule) bool {
		return caller.isPickedBy(r.From) && callee.isPickedBy(r.To) && (!r.SameDepot || caller.current.Depot == callee.current.Depot)
	})
}

// mayCall reports whether the rules at any of some heights let one machine call another.
func (m *model) mayCall(caller, callee *machine, held heights) bool {
	for i, set := range m.ruleSets {
		replaced := i+1 < len(m.ruleSets) && m.ruleSets[i+1].from <= held.low
		if !replaced && set.from <= held.high && set.allows(m.lives[caller.Identity], m.lives[callee.Identity]) {
			return true
		}
	}
	return false
}

// recordLag bounds the time from when a head takes force until that is recorded. It excuses only what a newer head allows.
const recordLag = time.Second

// ruledAt returns the heights whose rules a machine may have applied to a peer from one time to another.
// A newer checkpoint may bring its rules, but need not: those count only with both machines' tags.
func (c *checker) ruledAt(guard, peer *machine, from, to record.Time) heights {
	admitted, _ := c.log.membership(guard.Identity)
	low := max(guard.enforced.between(from, to).low, guard.stored.heightAt(from), admitted)
	return heights{low, max(low, guard.sighted.between(from, to.Add(recordLag)).high, c.judgedAt(guard, peer, from, to.Add(recordLag)).high)}
}

// checkRules checks P7 at both ends of every payload that got through. A payload is either a call that the
// rules allow, or the answer to one.
func (c *checker) checkRules() {
	callers := map[uint64]record.MachineID{}
	for _, e := range c.Exchanges {
		callers[e.ID] = e.From
	}
	for _, attempt := range c.Intrusions {
		callers[attempt.ID] = attempt.From
	}
	for _, d := range c.Deliveries {
		from, to := c.machine(d.From.Machine), c.machine(d.To.Machine)
		sent, arrived := min(d.From.At, d.To.At).Add(-c.clockSlack()), d.To.At.Add(c.clockSlack())
		caller, callee := from, to
		if began, known := callers[d.Exchange]; known && began == to.ID {
			caller, callee = to, from
		}
		for _, ends := range [][2]*machine{{from, to}, {to, from}} {
			if ends[0].Role == record.Intruder {
				continue
			}
			held := c.ruledAt(ends[0], ends[1], sent, arrived)
			if c.log.mayCall(caller, callee, held) {
				c.access.pass(1)
				continue
			}
			c.access.failf("machine %d, at heights %d to %d, passed a payload from %d to %d at %.3f s, which the rules there forbid",
				ends[0].ID, held.low, held.high, from.ID, to.ID, c.seconds(d.To.At))
		}
	}
}

// forbidden is when either of two machines may have held rules that keep the first from calling the second.
func (c *checker) forbidden(caller, callee *machine) (forbidden spans) {
	for i, set := range c.log.ruleSets {
		if set.allows(c.log.lives[caller.Identity], c.log.lives[callee.Identity]) {
			continue
		}
		during := span{always, never}
		if set.from > c.run.StartHeight {
			during.from = c.sealedWhen(set.from)
		}
		if i+1 < len(c.log.ruleSets) {
			next := c.log.ruleSets[i+1].from
			during.to = max(caller.firstEnforced.reached(next), callee.firstEnforced.reached(next))
		}
		forbidden = append(forbidden, during)
	}
	return forbidden
}

// sampleRules times a change of rules from its last approval until each connected machine holds it.
func (c *checker) sampleRules(f record.Fault) samples {
	taken, change := newSamples(), c.updates[f.Change]
	if !c.complete.expectf(change.isSaved(), "the change of rules at %.1f s was never saved", c.seconds(f.Start)) {
		return taken
	}
	for _, m := range c.members {
		if held := m.holds(change.receipt.Height); held != never && held <= m.absent.next(f.Approved) { // P2 fails one that never does
			taken.add(f.Approved, held)
		}
	}
	return taken
}

// checkRulesTried requires the traffic that gives P7 something to stop.
func (c *checker) checkRulesTried() {
	s, whole := c.run.Scenario, heights{c.run.StartHeight, c.log.height()}
	if s.Fleet.Tags == 0 {
		return
	}
	tried := map[record.Purpose]int{}
	for _, e := range c.Exchanges {
		from, to := c.machine(e.From), c.machine(e.To)
		first, last := c.log.mayCall(from, to, heights{whole.low, whole.low}), c.log.mayCall(from, to, heights{whole.high, whole.high})
		flowed := e.Error == "" || !c.couldFlow(from, e.Due, e.Due.Add(exchangeLimit)) || !c.couldFlow(to, e.Due, e.Due.Add(exchangeLimit))
		fits := map[record.Purpose]bool{record.Forbidden: !c.log.mayCall(from, to, whole), record.Restricted: !last && flowed, record.Granted: !first && last}
		if fits[e.Purpose] {
			tried[e.Purpose]++
		} else if e.Purpose == record.Load {
			c.complete.expectf(first && last, "exchange %d of the load is between machines that the rules keep apart", e.ID)
		}
	}
	changed := 0
	for _, e := range s.Events {
		if e.Do == scenario.ChangeRules {
			changed += e.Count
		}
	}
	want := int(math.Round(s.Load.Exchanges / scenario.ForbiddenShare * float64(s.Duration)))
	c.complete.expectf(tried[record.Forbidden] >= want, "%d forbidden exchanges were tried, of %d", tried[record.Forbidden], want)
	c.complete.expectf(tried[record.Restricted] >= changed, "%d transfers flowed until the rules forbade them, of %d", tried[record.Restricted], changed)
	c.complete.expectf(tried[record.Granted] >= changed, "%d exchanges tried a new rule, of %d", tried[record.Granted], changed)
}
