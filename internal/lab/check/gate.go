package check

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
)

// clockSlack is how far apart two processes' clocks may be.
func (c *checker) clockSlack() time.Duration {
	if c.run.Setup.Hosts > 1 {
		return 50 * time.Millisecond
	}
	return 0
}

// heights is those by which one end of a delivery judged the other while it was under way.
type heights struct{ low, high uint64 }

// A party is one end of a delivery.
type party struct {
	*machine
	key  trust.NodeKey
	held heights
}

// checkDeliveries checks P1 at both ends of every payload that got through.
func (c *checker) checkDeliveries() {
	accepted, gotIn := map[uint64]bool{}, map[uint64]bool{}
	for _, d := range c.Deliveries {
		from, to := c.machine(d.From.Machine), c.machine(d.To.Machine)
		// A payload waits in its sender's tunnel until there is a session for it.
		left := max(d.From.At, d.Session.Add(-c.clockSlack()))
		sent, arrived := max(min(d.From.At, d.To.At).Add(-c.clockSlack()), d.Session), d.To.At.Add(c.clockSlack())
		sender := party{from, d.From.Key, c.judgedAt(from, to, left, max(left, arrived))}
		receiver := party{to, d.To.Key, c.judgedAt(to, from, sent, d.To.At)}
		allowed := c.checkGate(receiver, sender, d.To.At) && c.checkShutOut(to, from, d.To.At)
		if c.checkGate(sender, receiver, d.To.At) {
			c.checkShutOut(from, to, left)
		}
		if from.Role != record.Member && !c.excusedByLock(to, d.To.At) {
			gotIn[d.Exchange], accepted[d.Exchange] = true, accepted[d.Exchange] || !allowed
		}
	}
	for _, attempt := range c.Intrusions {
		if target := c.machine(attempt.Target); attempt.Answered != 0 && !gotIn[attempt.ID] && !c.excusedByLock(target, attempt.Answered) {
			intruder := party{machine: c.machine(attempt.From), key: attempt.Key}
			guard := party{machine: target, held: c.judgedAt(target, intruder.machine, attempt.At.Add(-c.clockSlack()), attempt.Answered.Add(c.clockSlack()))}
			gotIn[attempt.ID], accepted[attempt.ID] = true, !c.checkGate(guard, intruder, attempt.Answered) ||
				!c.checkShutOut(target, intruder.machine, attempt.At.Add(-c.clockSlack()))
		}
		c.report.Intruders.Tried++
		switch {
		case accepted[attempt.ID]:
			c.report.Intruders.Accepted++
		case gotIn[attempt.ID]:
			c.report.IntrudersAtStaleHeads++
		default:
			c.gate.pass(1)
		}
	}
}

// excusedByLock reports whether m may have had its lock off, by right, at t.
func (c *checker) excusedByLock(m *machine, t record.Time) bool {
	return m.unlockedAt() != never && c.disabledFrom() <= t.Add(c.clockSlack())
}

// checkGate reports whether guard was right to exchange traffic with peer.
func (c *checker) checkGate(guard, peer party, at record.Time) bool {
	if guard.Role == record.Intruder || c.excusedByLock(guard.machine, at) {
		return true
	}
	for above := min(guard.held.high, c.log.height()) + 1; above > guard.held.low; above-- {
		height := above - 1
		if key, trusted := c.log.keyAt(peer.Identity, height); trusted && key == peer.key {
			c.gate.pass(1)
			return true
		}
	}
	c.gate.failf("machine %d, at heights %d to %d, exchanged traffic at %.3f s with %s %d, whose key %.8s was not trusted there",
		guard.ID, guard.held.low, guard.held.high, c.seconds(at), peer.Role, peer.ID, peer.key)
	return false
}
