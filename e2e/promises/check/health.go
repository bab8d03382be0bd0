package check

import (
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// The most that a machine and a server may have resident, in MB.
const machineMB, serverMB = 100, 1024

// isIdle reports whether a status is from a time with no changes, late enough for the last to have spread.
func (h *history) isIdle(e *record.Event) bool {
	return slices.ContainsFunc(h.of[record.Idle], func(idle *record.Event) bool { return idle.Began.Add(Spread) < e.Began && e.At < idle.At })
}

// idle is the rule that a network with nothing to do stays well: no node goes stale or keeps a denial, and no stream of events ends.
func (h *history) idle(r *Result) {
	for _, idle := range h.of[record.Idle] {
		for _, n := range slices.Concat(h.servers(), h.byRole[record.Resident]) {
			if h.wasRemoved(n.name) {
				continue
			}
			late := false
			for _, e := range n.statuses {
				if h.isIdle(e) {
					late = late || e.Began.Since(idle.Began) > Quiet-Spread
					r.expect(e.Ready && !e.Stale && e.Denials == 0, "with nothing to do, %s showed ready=%t, stale=%t and %d denials at %s", n.name, e.Ready, e.Stale, e.Denials, e.At)
				}
			}
			r.expect(late, "%s gave no status late in the idle time", n.name)
		}
	}
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Follow {
			r.expect(e.Exit == record.Abandoned, "`log --follow` on %s ended at %s with %d: %s", e.Node, e.At, e.Exit, e.Problem)
		}
	}
}

// processes is the rule that no process ends by itself or grows large.
func (h *history) processes(r *Result) {
	for _, e := range h.of[record.Died] {
		r.expect(false, "%s had ended by itself before %s", e.Node, e.At)
	}
	for _, e := range h.of[record.Status] {
		most := machineMB
		if e.Role == record.Replica || e.Role == record.Signer {
			most = serverMB
		}
		r.expect(e.MemoryMB <= most, "%s had %d MB resident at %s", e.Node, e.MemoryMB, e.At)
	}
}

// stored is P2 by the replicas' own word: after an acknowledgement, most of them show its block on their disks. And no server loses what it has shown so.
func (h *history) stored(r *Result) {
	replicas := h.byRole[record.Replica]
	for _, ack := range h.acks {
		lacking := 0
		for _, n := range replicas {
			if e := n.statusAfter(ack.At.Add(h.skew)); e != nil && e.Stored < ack.height && !n.forgot(ack.first.Add(-time.Second), e.At) {
				lacking++
			}
		}
		r.expect(2*lacking < len(replicas), "%d replicas showed that they had not stored height %d after it was acknowledged at %s", lacking, ack.height, ack.At)
	}
	for _, n := range h.servers() {
		for i := 1; i < len(n.statuses); i++ {
			if before, after := n.statuses[i-1], n.statuses[i]; before.Started != after.Started && !n.forgot(before.Started, after.Started) {
				r.expect(after.Height >= before.Stored, "%s had stored height %d, and came back at %d by %s", n.name, before.Stored, after.Height, after.At)
			}
		}
	}
}

// ready is the rule that a signer calls itself ready only with all that was acknowledged before it started. It may lack the last block, which it has as a lock.
func (h *history) ready(r *Result) {
	for _, n := range h.byRole[record.Signer] {
		var judged record.Time
		for _, e := range n.statuses {
			if e.Ready && e.Started != judged {
				judged = e.Started
				floor := h.acknowledgedBy(e.Started)
				r.expect(e.Height+1 >= floor, "%s was ready at height %d at %s, though %d was acknowledged before it started", n.name, e.Height, e.At, floor)
			}
		}
	}
}
