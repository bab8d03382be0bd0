package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// refuses reports whether a node had to refuse a peer for the whole of a span.
func (h *history) refuses(name, peer string, from, to record.Time) bool {
	var height uint64
	if n := h.nodes[name]; n != nil {
		height = n.known(from.Add(-h.skew), to.Add(h.skew))
	}
	return !h.trusted(peer, height) && !h.unlocked(height, to)
}

// gate is P1: neither end of a line had shown, before it was written, a head that excludes the other.
func (h *history) gate(r *Result) {
	for _, e := range slices.Concat(h.of[record.Delivered], h.of[record.Echoed]) {
		r.expect(!h.refuses(e.Node, e.Subject, e.Began, e.At) && !h.refuses(e.Subject, e.Node, e.Began, e.At),
			"a line of %s passed between %s and %s, though one had shown a head that excludes the other", e.Began, e.Node, e.Subject)
	}
}

// shutOut is P1 from the side of those who tried. Its count shows that the gate was put to the test.
func (h *history) shutOut(r *Result) {
	lastAnswered := map[[2]string]*record.Event{}
	for _, e := range h.of[record.Echoed] {
		lastAnswered[[2]string{e.Node, e.Subject}] = e
	}
	for _, e := range h.of[record.Sent] {
		answer, until := lastAnswered[[2]string{e.Node, e.Subject}], e.At
		answered := answer != nil && answer.Began >= e.At
		if answered {
			until = answer.At
		}
		if h.machines[e.Node] != nil && h.refuses(e.Subject, e.Node, e.At, until) {
			r.expect(!answered, "%s was answered by %s after %s, when it was known to be untrusted", e.Node, e.Subject, e.At)
		}
	}
}

// talk is P6: between two echoes, two residents were never both healthy for longer than Silence.
// A full, slow or hung disk is no excuse, and neither is anything that happens to a replica or signer.
func (h *history) talk(r *Result) { h.gaps(r, func(record.Time) bool { return true }) }

func (h *history) talkAlone(r *Result) { h.gaps(r, h.alone) }

// alone reports whether every replica was down.
func (h *history) alone(t record.Time) bool {
	return !slices.ContainsFunc(h.byRole[record.Replica], func(n *node) bool { return !n.down(t, t) })
}

// gaps checks each gap between echoes that begins or ends at a time that counts.
func (h *history) gaps(r *Result, counts func(record.Time) bool) {
	echoes := map[[2]string][]record.Time{}
	for _, e := range h.of[record.Echoed] {
		pair := [2]string{e.Node, e.Subject}
		echoes[pair] = append(echoes[pair], e.At)
	}
	for _, a := range h.byRole[record.Resident] {
		for _, b := range h.byRole[record.Resident] {
			if a == b {
				continue
			}
			from := max(h.joined(a), h.joined(b))
			for _, to := range append(echoes[[2]string{a.name, b.name}], min(a.last, b.last)) {
				if counts(from) || counts(to) {
					silent := to.Since(from) - ailing(from, to, record.Full, a, b)
					r.Slowest = max(r.Slowest, silent)
					r.expect(silent <= Silence, "%s heard nothing from %s between %s and %s, in which their clients stalled for %v",
						a.name, b.name, from, to, covered(from, to, slices.Concat(a.stalls, b.stalls)))
				}
				from = to
			}
		}
	}
}

// joined is when a machine first showed itself a member.
func (h *history) joined(n *node) record.Time {
	if i := slices.IndexFunc(n.statuses, func(e *record.Event) bool { return e.Member }); i >= 0 {
		return n.statuses[i].At
	}
	return n.last
}

// back is the rest of P6: no fault leaves a node out for good.
func (h *history) back(r *Result) {
	for _, n := range h.byRole[record.Resident] {
		r.expect(len(n.statuses) > 0 && n.statuses[len(n.statuses)-1].Member && !n.down(never, never), "%s did not end as a member", n.name)
	}
	var top uint64
	for _, ack := range h.acknowledgements() {
		top = max(top, ack.height)
	}
	for _, e := range h.of[record.Exported] {
		r.expect(uint64(len(e.Log)) > top, "%s ended at height %d, below the acknowledged %d", e.Node, len(e.Log)-1, top)
	}
}
