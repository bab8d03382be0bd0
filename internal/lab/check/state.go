package check

import (
	"cmp"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// checkLog reports what the model found wrong with the log itself.
func (c *checker) checkLog() {
	c.gate.pass(c.log.signaturesChecked)
	for _, problem := range c.log.unsigned {
		c.gate.failf("%s", problem)
	}
	for _, problem := range c.log.disordered {
		c.saved.failf("%s", problem)
	}
}

// checkHeads checks P3: each head that a machine held is the log's, with the
// log's keys, and none is below one that it held before, even across a crash.
func (c *checker) checkHeads() {
	wrong := make([]string, len(c.Heads))
	rosters := map[uint64]trust.Hash{}
	for i, head := range c.Heads {
		roster, seen := rosters[head.Height]
		switch {
		case head.Height > c.log.height() || head.Hash != c.log.hashes[head.Height]:
			wrong[i] = "a head that is not in the log"
		case head.Keys != c.log.authorityAt(head.Height).keysDigest():
			wrong[i] = "other trusted keys than the log gives"
		case seen && roster != head.Roster:
			wrong[i] = "another roster than other machines"
		default:
			rosters[head.Height] = head.Roster
		}
	}
	parallel.For(len(c.Progress), func(id int) {
		if m := c.machines[record.MachineID(id)]; m != nil {
			c.checkSteps(m, m.stored, wrong, false)
			c.checkSteps(m, m.enforced, wrong, true)
			c.checkStoredIsEnforced(m)
			c.checkEvidence(m, wrong)
		}
	})
	for _, alarm := range c.Alarms {
		if alarm.Kind == record.ForkAlarm {
			c.order.failf("machine %d saw two rival seals at %.2f s", alarm.Machine, c.seconds(alarm.At))
		}
	}
}

// checkSteps lets a power cut lose only heads that are volatile, and were not stored.
func (c *checker) checkSteps(m *machine, heads steps, wrong []string, volatile bool) {
	var highest uint64
	passed := 0
	for i, step := range heads.list {
		height := heads.height(i)
		if height < highest && volatile && m.lostPowerBetween(heads.list[i-1].At, step.At) {
			highest = m.stored.heightAt(step.At - 1)
		}
		switch {
		case wrong[step.Subject] != "":
			c.order.failf("machine %d held %s at height %d", m.ID, wrong[step.Subject], height)
		case height < highest:
			c.order.failf("machine %d went back from height %d to %d at %.2f s", m.ID, highest, height, c.seconds(step.At))
		default:
			passed++
		}
		highest = max(highest, height)
	}
	c.order.pass(passed)
}

// checkStoredIsEnforced holds a machine to each head that it stores, or finds on its disk.
func (c *checker) checkStoredIsEnforced(m *machine) {
	enforced, next := uint64(0), 0
	for i, step := range m.stored.list {
		for ; next < len(m.enforced.list) && m.enforced.list[next].At <= step.At; next++ {
			enforced = m.enforced.height(next)
		}
		if stored := m.stored.height(i); enforced < stored {
			c.order.failf("machine %d enforced height %d at %.2f s, with %d on its disk", m.ID, enforced, c.seconds(step.At), stored)
		}
	}
}

// checkRestarts checks P4, and that a crash lost no head that had been reported.
func (c *checker) checkRestarts() {
	joined := c.joinsReported()
	for _, m := range c.members {
		for _, start := range m.starts[min(1, len(m.starts)):] {
			before := m.stored.heightAt(start.At - 1)
			c.order.expectf(start.Height >= before, "machine %d restarted at height %d after holding %d", m.ID, start.Height, before)
			admitted, _ := c.log.membership(m.Identity)
			if c.cloned[m.Identity] || admitted == 0 || m.dismissed <= start.At {
				continue // it has no one right key
			}
			newcomer, shown := admitted > c.run.StartHeight, len(start.Credential) > 0
			if newcomer && !shown && start.At < cmp.Or(joined[m.ID], never) {
				continue // its join is still under way, even if it has stored the block that admits it
			}
			if newcomer && shown && start.Height < admitted {
				continue // its whole head has no key to compare with
			}
			problem := c.log.faultInCredential(m.Identity, start)
			c.rotation.expectf(problem == "", "machine %d restarted at %.2f s with %s", m.ID, c.seconds(start.At), problem)
		}
	}
}

// joinsReported returns when each machine first said that it had stored a credential: by the receipt of its join, or by starting with one.
func (c *checker) joinsReported() map[record.MachineID]record.Time {
	joined := map[record.MachineID]record.Time{}
	note := func(id record.MachineID, at record.Time) { joined[id] = min(cmp.Or(joined[id], never), at) }
	for _, u := range c.updates {
		if m := c.byIdentity[u.Identity]; m != nil && u.Kind == record.Join && u.isSaved() {
			note(m.ID, u.receipt.At)
		}
	}
	for _, start := range c.Starts {
		if len(start.Credential) > 0 {
			note(start.Machine, start.At)
		}
	}
	return joined
}

// disabledFrom returns when a valid secret was first presented, or never.
func (c *checker) disabledFrom() record.Time {
	first := never
	for _, f := range c.Faults {
		if e := c.event(f); e.Do == scenario.Disable && e.Secret == scenario.ValidSecret {
			first = min(first, f.Start)
		}
	}
	return first
}

// unlockedAt returns when m first switched its lock off, or never.
func (m *machine) unlockedAt() record.Time {
	for _, lock := range m.locks {
		if lock.Off {
			return lock.At
		}
	}
	return never
}

// checkLocks checks P5, and that a valid secret did take effect.
func (c *checker) checkLocks() {
	disabled := c.disabledFrom()
	for _, m := range c.machines {
		unlocked := m.unlockedAt()
		c.lock.expectf(unlocked.Add(c.clockSlack()) >= disabled, "machine %d switched its lock off at %.2f s with no valid secret presented", m.ID, c.seconds(unlocked))
		if disabled != never && m.Role == record.Member && !m.absent.cover(c.run.End) {
			c.complete.expectf(unlocked != never, "machine %d never took the valid secret", m.ID)
		}
	}
}
