package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// holderAt returns the machine that has a name at a height, if one is in the roster.
func (h *history) holderAt(name string, height uint64) string {
	for _, holder := range h.bearers[name] {
		if m := h.machines[holder].lifeAt(height); h.labelsAt(holder, height).Name == name && (m.gone == 0 || height < m.gone) {
			return holder
		}
	}
	return ""
}

// names is A5: an answer is right for a head that the machine can have held. A name may go before its machine's end is sealed.
func (h *history) names(r *Result) {
	firsts := h.firstCalls()
	for _, e := range h.of[record.Resolved] {
		if e.State == record.TryAgain {
			continue
		}
		floor := h.floor(e.Node, e.Began, e.At)
		r.expect(h.atAny(floor, e.At, func(height uint64) bool {
			holder := h.holderAt(e.Subject, height)
			if m := h.machines[holder].lifeAt(height); m == nil || m.suspendedAt(height) {
				return e.State == record.NoSuchName
			} else if e.State != record.NoSuchName {
				return e.MeshIP == m.meshIP
			}
			return slices.ContainsFunc([][2]string{{record.Revoke, record.Reinstate}, {record.Suspend, record.Resume}, {record.Mistake}}, func(ops [2]string) bool {
				at, called := firsts[[2]string{ops[0], holder}]
				return called && at <= e.At && !h.undoneBy(holder, ops[1], floor)
			})
		}), "%s resolved %s to %q (%s) at %s, unlike the log from height %d", e.Node, e.Subject, e.MeshIP, e.State, e.At, floor)
	}
}

// undoneBy reports whether a machine was let back in by a height.
func (h *history) undoneBy(name, kind string, height uint64) bool {
	return slices.ContainsFunc(h.log[:min(height+1, uint64(len(h.log)))], func(block record.Block) bool {
		return slices.ContainsFunc(block.Updates, func(u record.Update) bool { return affects(u, kind, name) })
	})
}

// namesAnswered is the rest of A5: in an idle network every name gets an answer, and a healthy machine needs no replica for a resident's.
func (h *history) namesAnswered(r *Result) {
	for _, e := range h.of[record.Resolved] {
		if h.isIdle(e) || h.alone(e.Began) && h.alone(e.At) && slices.Contains(h.byRole[record.Resident], h.nodes[e.Subject]) &&
			ailing(e.Began.Add(-Silence), e.At, record.Full, h.nodes[e.Node]) == 0 {
			r.expect(e.State != record.TryAgain, "%s could not resolve %s at %s: %s", e.Node, e.Subject, e.At, e.Problem)
		}
	}
}
