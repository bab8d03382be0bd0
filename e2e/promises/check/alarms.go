package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meshlock/e2e/promises/record"
)

const (
	// stuck is how long a write, or a wait for blocks, lasts before its alarm. Of that, a write may spend unheld on its own work.
	stuck, unheld = 5 * time.Second, 2 * time.Second
	// syncsInAWrite is the most that one write makes.
	syncsInAWrite = 8
	// redial is how long a server may take to find another that has come back.
	redial = 5 * time.Second
)

func hasAlarm(e *record.Event, text string) bool {
	return slices.ContainsFunc(e.Alarms, func(alarm string) bool { return strings.Contains(alarm, text) })
}

// alarms is the rule that an alarm has a cause.
func (h *history) alarms(r *Result) {
	for _, e := range h.of[record.Status] {
		for _, alarm := range e.Alarms {
			r.expect(h.explains(e, alarm), "%s had the alarm %q at %s, with no cause for it", e.Node, alarm, e.At)
		}
	}
}

func (h *history) explains(e *record.Event, alarm string) bool {
	n := h.nodes[e.Node]
	hadCalled := func(ops ...string) bool {
		return slices.ContainsFunc(h.of[record.Call], func(call *record.Event) bool {
			return call.Node == e.Node && slices.Contains(ops, call.Op) && call.At < e.At
		})
	}
	switch kind, _, _ := strings.Cut(alarm, ":"); kind {
	case "disk":
		if strings.Contains(alarm, "has not finished") {
			return h.heldUp(n, e.Began.Add(-stuck), e.At) >= stuck-unheld
		}
		return n.hung(e.Began.Add(-Alarm), e.At) || n.forgot(0, e.At)
	case "clone":
		return n.forgot(0, e.At)
	case "gap":
		return e.Role != record.Resident && !h.isIdle(e) && h.lackedBlocks(e, alarm)
	case "unsealed":
		return !h.isIdle(e) && h.wasOvertaken(e, alarm)
	case "stopped":
		return h.wasRemoved(e.Node)
	case "lapsed":
		return hadCalled(record.Mistake)
	case "withdrawal":
		return hadCalled(record.Withdraw, record.Revoke) && !h.isIdle(e)
	}
	return false
}

// heldUp returns for how much of a span one write of a node can have been kept waiting: by its disk, a freeze, or the host.
func (h *history) heldUp(n *node, from, to record.Time) time.Duration {
	holds := h.strains()
	for _, f := range slices.Concat(n.unsynced, n.faults) {
		if f.how == record.Hang || f.how == record.Freeze {
			holds = append(holds, f)
		}
	}
	for _, slow := range h.of[record.Slowed] {
		if begin := max(slow.Began, from); slow.Node == n.name {
			holds = append(holds, fault{from: begin, to: min(slow.At, begin.Add(syncsInAWrite*slow.By))})
		}
	}
	return covered(from, to, holds)
}

// strains are the times in which the host itself was slow.
func (h *history) strains() (strains []fault) {
	for _, e := range h.of[record.Strained] {
		strains = append(strains, fault{from: e.Began, to: e.At})
	}
	return strains
}

// lackedBlocks reports whether a gap alarm names sealed blocks just above the server's head, which no other server could give it.
func (h *history) lackedBlocks(e *record.Event, alarm string) bool {
	var first, last uint64
	if _, err := fmt.Sscanf(alarm, "gap: blocks %d to %d ", &first, &last); err != nil {
		return strings.Contains(alarm, "voided that recovery") && h.lostBefore(e.At)
	}
	if first != e.Height+1 || last < first || last >= uint64(len(h.log)) || h.log[last].Time > e.At.Add(h.skew) {
		return false
	}
	for _, end := range h.gapEnds {
		if first <= end && h.lostAt(end) < e.At {
			first = end + 1 // only the recovery leads on
		}
	}
	sources := h.byRole[record.Replica]
	if e.Role == record.Replica { // no signer listens, but each dials every replica
		sources = h.servers()
	}
	return !slices.ContainsFunc(sources, func(source *node) bool {
		return source.name != e.Node && !h.wasRemoved(source.name) && h.couldGive(source, e, first) > stuck+redial
	})
}

// couldGive returns for how long before a node's status another had a block, with both of them well and the host too.
func (h *history) couldGive(source *node, e *record.Event, height uint64) time.Duration {
	since := e.Started
	for _, f := range slices.Concat(source.faults, source.unsynced, h.nodes[e.Node].faults, h.nodes[e.Node].unsynced) {
		if f.from < e.At {
			since = max(since, f.to)
		}
	}
	for _, cut := range h.of[record.Parted] {
		if cut.Began < e.At && (cut.Node == e.Node || cut.Node == source.name) {
			since = max(since, cut.At)
		}
	}
	for _, shown := range source.statuses {
		if shown.Began >= since && shown.At < e.Began && shown.Stored >= height {
			return e.Began.Since(shown.At) - covered(shown.At, e.Began, h.strains())
		}
	}
	return 0
}

// wasOvertaken reports whether the removal or release that an alarm names had been proposed and approved, whether
// another change was sealed after that proposal, and whether the node's head has made up for it since.
func (h *history) wasOvertaken(e *record.Event, alarm string) bool {
	var name string
	if _, err := fmt.Sscanf(alarm, "unsealed: the removal or release of signer %s is in force here, but another change was sealed first", &name); err != nil {
		return false
	}
	id := slices.Index(h.authorityAt(forever).Signers, name)
	settles := func(height uint64) bool {
		_, removed := h.authorityAt(height).CutOffs[id]
		return removed || slices.ContainsFunc(h.log[height].Updates, func(u record.Update) bool { return slices.Contains(u.Burn, id) })
	}
	return slices.ContainsFunc(h.of[record.Answer], func(made *record.Event) bool {
		if made.Op != record.Propose || made.Subject != name || !h.wasApproved(made, e.At) {
			return false
		}
		overtaken := false
		for height := h.nodes[made.Node].known(made.Began, made.At) + 1; height < uint64(len(h.log)) && h.log[height].Time <= e.At.Add(h.skew); height++ {
			if !settles(height) {
				overtaken = overtaken || h.log[height].Authority != nil
			} else if height <= e.Height && h.log[height].Time > made.At.Add(h.skew) {
				return false
			}
		}
		return overtaken
	})
}

// wasApproved reports whether a second signer had been told by a time to approve what may be a command's proposal.
func (h *history) wasApproved(made *record.Event, by record.Time) bool {
	return slices.ContainsFunc(h.of[record.Call], func(call *record.Event) bool {
		return call.Op == record.Approve && call.Node != made.Node && made.Began < call.At && call.At < by && (made.Proposal == "" || call.Subject == made.Proposal)
	})
}

// wasRemoved reports whether the final log has removed a signer.
func (h *history) wasRemoved(name string) bool {
	_, removed := h.authorityAt(forever).CutOffs[slices.Index(h.authorityAt(forever).Signers, name)]
	return removed
}
