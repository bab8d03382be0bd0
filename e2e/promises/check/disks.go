package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// synced reports whether the node may have synced anything within a span.
func (n *node) synced(from, to record.Time) bool {
	return covered(from, to, n.unsynced) < to.Since(from)
}

// hung reports whether the node's disk hung at any time in a span.
func (n *node) hung(from, to record.Time) bool {
	return slices.ContainsFunc(n.unsynced, func(f fault) bool { return f.how == record.Hang && f.from < to && from < f.to })
}

// majority is P2: nothing is acknowledged that most replicas cannot have stored.
func (h *history) majority(r *Result) {
	replicas := h.byRole[record.Replica]
	h.needs(r, "a majority of replicas", func(from, to record.Time, _ uint64) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return !n.synced(from, to) })) > len(replicas)
	})
}

// votes is the same for the quorum that seals, in which each vote waits for its disk.
func (h *history) votes(r *Result) {
	h.needs(r, "a quorum of signers", func(from, to record.Time, parent uint64) bool {
		authority, all, able := h.authorityAt(parent), 0, 0
		for id, name := range authority.Signers {
			if _, removed := authority.CutOffs[id]; !removed {
				if all++; h.nodes[name] == nil || h.nodes[name].synced(from, to) {
					able++
				}
			}
		}
		return 2*able > all+(all-1)/3
	})
}

// needs checks that enough nodes could sync between each update's first call and its acknowledgement.
// It counts the calls that were made when too few could, which shows that the rule was put to the test.
func (h *history) needs(r *Result, whom string, enough func(from, to record.Time, parent uint64) bool) {
	for _, ack := range h.acks {
		if !enough(ack.first.Add(-h.skew), ack.At.Add(h.skew), max(ack.height, 1)-1) {
			r.expect(false, "%s acknowledged the %s of %s at %s, though %s had synced nothing since it was asked for", ack.Node, ack.Op, ack.Subject, ack.At, whom)
		}
	}
	for _, e := range h.of[record.Call] {
		if slices.Contains([]string{record.Join, record.Rotate, record.Leave, record.Revoke, record.Approve}, e.Op) && !enough(e.At, e.At+1, h.nodes[e.Node].known(e.At, e.At)) {
			r.Checked++
		}
	}
}

// onHungDisks visits each status that was asked for and given while its node's disk hung.
func (h *history) onHungDisks(visit func(n *node, hang fault, status *record.Event)) {
	for _, n := range h.nodes {
		for _, hang := range n.unsynced {
			for _, e := range n.statuses {
				if hang.how == record.Hang && hang.from < e.Began && e.At < hang.to {
					visit(n, hang, e)
				}
			}
		}
	}
}

// held is the rule that a node says that it holds a head, or has issued a token, only once its disk agrees.
func (h *history) held(r *Result) {
	h.onHungDisks(func(n *node, hang fault, e *record.Event) {
		r.expect(!slices.ContainsFunc(h.acks, func(ack acknowledgement) bool {
			return ack.first > hang.from && 0 < ack.height && ack.height <= e.Stored
		}),
			"%s claimed to have stored height %d at %s, though its disk had hung since %s", n.name, e.Stored, e.At, hang.from)
	})
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Issue && !h.nodes[e.Node].synced(e.Began, e.At) {
			r.expect(e.Exit != 0, "%s gave out a token at %s that it cannot have stored", e.Node, e.At)
		}
	}
}

// diskAlarm is the rule that a hung disk is reported, once the node has had a block or a denial to write.
func (h *history) diskAlarm(r *Result) {
	writes := slices.Concat(h.acks, h.denials())
	h.onHungDisks(func(n *node, hang fault, e *record.Event) {
		if slices.ContainsFunc(writes, func(w acknowledgement) bool {
			return w.first > max(hang.from, e.Started) && e.Began.Since(w.At)-ailing(w.At, e.Began, "", n) > Alarm
		}) {
			r.expect(hasAlarm(e, "has not finished"), "%s showed no alarm at %s, though its disk had hung since %s", n.name, e.At, hang.from)
		}
	})
}
