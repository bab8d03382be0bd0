package check

import (
	"cmp"
	"slices"

	"meshlock/e2e/promises/record"
)

// forward is P3: a machine's head never falls, unless its own disk was wiped or rolled back.
func (h *history) forward(r *Result) {
	for _, n := range h.allMachines() {
		for i := 1; i < len(n.statuses); i++ {
			if before, after := n.statuses[i-1], n.statuses[i]; !n.forgot(before.Started, after.Started) {
				r.expect(after.Height >= before.Height, "%s fell from height %d to %d at %s", n.name, before.Height, after.Height, after.At)
			}
		}
	}
}

// agree is P3: one height has one head and one set of trusted keys, everywhere and for good.
func (h *history) agree(r *Result) {
	// Sealing may go on. But some server held each block before the first export began, and has exported it since.
	// And a node exports all that it showed before its own export began.
	firstExport := slices.MinFunc(h.of[record.Exported], func(a, b *record.Event) int { return cmp.Compare(a.Began, b.Began) })
	hadHead, joined := map[string]bool{}, map[string]record.Time{}
	for _, e := range slices.Backward(h.of[record.Answer]) {
		if e.Op == record.Join && e.Exit == 0 {
			joined[e.Node] = e.At
		}
	}
	for _, e := range h.of[record.Status] {
		at, hasJoined := joined[e.Node]
		joining := (e.Role == record.Resident || e.Role == record.Guest) && !hadHead[e.Node] && (!hasJoined || e.Began < at)
		if e.Head == "" && joining {
			r.expect(!e.Member && e.Height == 0 && e.Trusted == record.Keys(nil) && e.Alarms == nil,
				"before its first head, %s showed membership, a height, keys or an alarm at %s", e.Node, e.At)
			continue
		}
		hadHead[e.Node] = true
		if e.Height >= uint64(len(h.log)) {
			exportedSince := slices.ContainsFunc(h.of[record.Exported], func(export *record.Event) bool {
				return export.Node == e.Node && e.At.Add(h.skew) <= export.Began
			})
			r.expect(e.At.Add(h.skew) > firstExport.Began && !exportedSince, "%s showed height %d at %s, which no final log has", e.Node, e.Height, e.At)
			continue
		}
		r.expect(e.Head == h.log[e.Height].Head && e.Trusted == h.authority[e.Height].Trusted && !hasAlarm(e, "fork"),
			"at height %d %s showed the head %.16s, the keys %s and the alarms %q; the log has %.16s and %s",
			e.Height, e.Node, e.Head, e.Trusted, e.Alarms, h.log[e.Height].Head, h.authority[e.Height].Trusted)
	}
	for _, e := range slices.Concat(h.of[record.Exported], h.of[record.Archived]) {
		chained := len(e.Log) <= len(h.log)
		for height, block := range e.Log {
			chained = chained && (block.Lost || block.Head == h.log[height].Head && (height == 0 || block.Parent == h.log[height-1].Head))
		}
		r.expect(chained, "the log of %s is not a prefix of the longest", e.Node)
	}
}

// holdsKey reports whether a status shows a key that the log gave the machine, and had not replaced by its head.
func (h *history) holdsKey(e *record.Event) bool {
	m := h.machines[e.Node].lifeAt(e.Admitted)
	if m == nil || int(e.Generation) >= len(m.keys) {
		return e.Height >= uint64(len(h.log))
	}
	replaced := int(e.Generation)+1 < len(m.keys) && m.keys[e.Generation+1].height <= e.Height
	return e.NodeKey != "" && m.keys[e.Generation].key == e.NodeKey && !replaced
}

// key is P4: whatever has happened to it, a member's key has a signature in the log.
func (h *history) key(r *Result) {
	for _, e := range h.of[record.Status] {
		if e.Member {
			r.expect(h.holdsKey(e), "%s showed generation %d with the key %.16s at height %d, unlike the log", e.Node, e.Generation, e.NodeKey, e.Height)
		}
	}
}

// restart is P4: the first status after a crash shows a member, with the key from before or a newer one.
func (h *history) restart(r *Result) { h.restarts(r, func(*node, fault) bool { return true }) }

func (h *history) restartRotating(r *Result) {
	h.restarts(r, func(n *node, crash fault) bool {
		unanswered := false
		for _, e := range h.rotations(n) {
			if e.At <= crash.from {
				unanswered = e.Kind == record.Call || e.Exit != 0
			}
		}
		return unanswered
	})
}

func (h *history) restarts(r *Result, counts func(*node, fault) bool) {
	for _, n := range h.byRole[record.Resident] {
		for _, crash := range n.faults {
			i := slices.IndexFunc(n.statuses, func(e *record.Event) bool { return e.Started > crash.from })
			if crash.how != record.Kill || i < 1 || !counts(n, crash) {
				continue
			}
			if before, after := n.statuses[i-1], n.statuses[i]; before.Member && !n.forgot(before.Started, after.Started) {
				r.expect(after.Member && after.Generation >= before.Generation && h.holdsKey(after),
					"%s crashed at %s on generation %d, and came back on %d with member=%t", n.name, crash.from, before.Generation, after.Generation, after.Member)
			}
		}
	}
}

// rotations returns a machine's calls to rotate and their answers, in order.
func (h *history) rotations(n *node) []*record.Event {
	events := slices.DeleteFunc(slices.Concat(h.of[record.Call], h.of[record.Answer]), func(e *record.Event) bool {
		return e.Node != n.name || e.Op != record.Rotate
	})
	slices.SortStableFunc(events, func(a, b *record.Event) int { return int(a.At - b.At) })
	return events
}

// lock is P5: a node shows the lock off only after a secret that its head lists was presented.
func (h *history) lock(r *Result) {
	for _, e := range h.of[record.Status] {
		r.expect(!e.LockOff || h.unlocked(e.Height, e.At), "%s had the lock off at %s, at height %d, with no secret that it lists", e.Node, e.At, e.Height)
	}
}

// secrets is P5: a node takes no secret that was never listed, or that its head had stopped listing.
func (h *history) secrets(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Disable {
			known := min(h.nodes[e.Node].known(e.Began, e.At), uint64(len(h.authority)-1))
			listed := slices.ContainsFunc(h.authority[known:], func(a *record.Authority) bool { return slices.Contains(a.Secrets, e.Subject) })
			r.expect(listed || e.Exit != 0, "%s took the secret %.16s at %s, which it did not list", e.Node, e.Subject, e.At)
		}
	}
}
