package check

import (
	"fmt"
	"slices"

	"meshlock/e2e/promises/record"
)

// current is the rule that no server answers for the network from an old head, or from one that is not the log's.
func (h *history) current(r *Result) {
	about := map[string][]acknowledgement{}
	for _, ack := range h.acks {
		about[ack.Subject] = append(about[ack.Subject], ack)
	}
	for _, e := range h.of[record.Answer] {
		if e.Op != record.Show || e.Exit != 0 && e.Exit != record.NotFound {
			continue
		}
		var height uint64
		for _, ack := range about[e.Subject] {
			if ack.At.Add(h.skew) < e.Began {
				height = max(height, ack.height)
			}
		}
		r.expect(h.fits(e, height), "%s answered at %s that %s is %q (%s; generation %d, exit %d), though height %d was acknowledged before",
			e.Node, e.At, e.Subject, e.State, e.Reason, e.Generation, e.Exit, height)
	}
}

// fits reports whether an answer of `show` is true of the log at a height or a later one.
func (h *history) fits(e *record.Event, height uint64) bool {
	m := h.machines[e.Subject].lifeAt(max(height, e.Admitted))
	switch {
	case e.Exit == record.NotFound:
		return height == 0 || h.lostBefore(e.At) // names are lost with the blocks
	case m == nil:
		return false
	case e.State == "revoked" || e.State == "left":
		return h.wentAsSaid(m, e)
	case m.gone != 0 && m.gone <= height:
		return false
	case e.State == "suspended":
		return slices.ContainsFunc(m.suspensions, func(s heights) bool { return height < s.to })
	case e.State == "trusted" && !h.trusted(e.Subject, height, e.At):
		return false
	case e.State == "reinstated":
		return m.keys[0].key == "" && (len(m.keys) == 1 || m.keys[1].height > height)
	case e.State == "unknown" || e.State == "blocked" && h.lostBefore(e.At):
		return h.lostBefore(e.At)
	}
	return h.holdsKey(&record.Event{Node: e.Subject, Height: min(height, uint64(len(h.log)-1)), Admitted: e.Admitted, Generation: e.Generation, NodeKey: e.NodeKey})
}

// resume is the rule that service comes back after every fault: it is never over Reach to the next acknowledgement, with every server up.
func (h *history) resume(r *Result) {
	var times []record.Time
	for _, ack := range h.acks {
		times = append(times, ack.At)
	}
	for _, e := range slices.Backward(h.of[record.Call]) {
		if e.Op == record.Rotate {
			times = append(times, e.At)
			break
		}
	}
	slices.Sort(times)
	var idle []fault
	for _, e := range h.of[record.Idle] {
		idle = append(idle, fault{from: e.Began, to: e.At})
	}
	for i := 1; i < len(times); i++ {
		waited := times[i].Since(times[i-1]) - ailing(times[i-1], times[i], "", h.servers()...) - covered(times[i-1], times[i], idle)
		r.Slowest = max(r.Slowest, waited)
		r.expect(waited <= Reach, "nothing was acknowledged between %s and %s", times[i-1], times[i])
	}
}

// lostAt is when the servers' last copy of a gap's blocks was seen, or never if no archive ends with them.
func (h *history) lostAt(end uint64) record.Time {
	for _, e := range slices.Backward(h.of[record.Archived]) {
		if uint64(len(e.Log)) == end+1 {
			return e.At
		}
	}
	return never
}

func (h *history) lostBefore(t record.Time) bool {
	return slices.ContainsFunc(h.gapEnds, func(end uint64) bool { return h.lostAt(end) < t })
}

// recoveries checks each gap: it ends at the highest head that was sealed, every server
// had lost its disk by then, and an alarm named it. That the log goes on from that head is P3.
func (h *history) recoveries(r *Result) {
	for _, end := range h.gapEnds {
		at := h.lostAt(end)
		kept := slices.ContainsFunc(h.servers(), func(n *node) bool {
			i := slices.IndexFunc(n.faults, func(f fault) bool { return f.to > at })
			return i < 0 || n.faults[i].how != record.Forget
		})
		announced := slices.ContainsFunc(h.of[record.Status], func(e *record.Event) bool {
			return hasAlarm(e, fmt.Sprintf("gap: blocks %d to %d ", e.Height+1, end))
		})
		r.expect(at != never && !kept && announced, "the log was recovered from height %d; that was the highest head: %t; a server kept its disk: %t; an alarm named the gap: %t",
			end, at != never, kept, announced)
	}
}

// membersOnly is the rule that the log, the roster and names go only to members, signers and replicas.
func (h *history) membersOnly(r *Result) {
	for _, e := range h.of[record.Overheard] {
		r.expect(e.Problem == "", "%s sent a stranger %s at %s", e.Node, e.Problem, e.At)
	}
}
