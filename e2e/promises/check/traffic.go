package check

import (
	"slices"
	"sort"
	"strings"

	"meshlock/e2e/promises/record"
)

// refuses reports whether a node had to refuse a peer for the whole of a span.
func (h *history) refuses(name, peer string, from, to record.Time) bool {
	var height uint64
	if n := h.nodes[name]; n != nil {
		height = n.known(from.Add(-h.skew), to.Add(h.skew))
	}
	return !h.trusted(peer, height, to) && !h.unlocked(height, to)
}

// gate is P1: neither end of a line had shown, before it was written, a head that excludes the other.
func (h *history) gate(r *Result) {
	for _, e := range slices.Concat(h.of[record.Delivered], h.of[record.Echoed]) {
		r.expect(!h.refuses(e.Node, e.Subject, e.Began, e.At) && !h.refuses(e.Subject, e.Node, e.Began, e.At),
			"a line of %s passed between %s and %s, though one had shown a head that excludes the other", e.Began, e.Node, e.Subject)
	}
}

// shutOut is P1 from the side of those who tried. Its count shows that the gate was put to the test.
func (h *history) shutOut(r *Result) { h.attempts(r, func(*record.Event) bool { return true }) }

func (h *history) shutOutCutOff(r *Result) {
	h.attempts(r, func(e *record.Event) bool {
		m := h.machines[e.Node]
		return m != nil && m.gone == 0 && m.suspensions == nil
	})
}

func (h *history) shutOutSuspended(r *Result) {
	h.attempts(r, func(e *record.Event) bool {
		peer := h.nodes[e.Subject]
		return peer != nil && h.machines[e.Node] != nil && h.machines[e.Node].suspendedAt(peer.known(e.At, e.At))
	})
}

func (h *history) shutOutOldKey(r *Result) {
	h.attempts(r, func(e *record.Event) bool { return strings.HasSuffix(e.Node, record.OldCopy) })
}

func (h *history) attempts(r *Result, counts func(*record.Event) bool) {
	echoes := h.echoes()
	for _, e := range h.of[record.Sent] {
		if !counts(e) || h.machines[strings.TrimSuffix(e.Node, record.OldCopy)] == nil || !h.refuses(e.Subject, e.Node, e.At, e.At) {
			continue
		}
		answer := firstFrom(echoes[[2]string{e.Node, e.Subject}], e.At)
		r.expect(answer == nil || !h.refuses(e.Subject, e.Node, e.At, answer.At), "%s was answered by %s after %s, when it was known to be untrusted", e.Node, e.Subject, e.At)
	}
}

// echoes has those that each machine got from each peer.
func (h *history) echoes() map[[2]string][]*record.Event {
	echoes := map[[2]string][]*record.Event{}
	for _, e := range h.of[record.Echoed] {
		pair := [2]string{e.Node, e.Subject}
		echoes[pair] = append(echoes[pair], e)
	}
	return echoes
}

// firstFrom returns the first echo of a line that was written after a time, or nil.
func firstFrom(echoes []*record.Event, t record.Time) *record.Event {
	for _, e := range echoes[sort.Search(len(echoes), func(i int) bool { return echoes[i].At >= t }):] {
		if e.Began >= t {
			return e
		}
	}
	return nil
}

// comesBack is P6 for a machine that is let back in, or that a released signer tried to revoke: it talks to every resident again.
// A resumption has Silence from when it is known to be sealed. A reinstated machine needs the servers for its new key, and has Silence from that.
func (h *history) comesBack(r *Result) {
	echoes := h.echoes()
	judge := func(name string, from record.Time) {
		for _, resident := range h.byRole[record.Resident] {
			n, until := h.nodes[name], never
			if echo := firstFrom(echoes[[2]string{name, resident.name}], from); echo != nil {
				until = echo.At
			}
			silent := min(until, n.last).Since(from) - ailing(from, min(until, n.last), record.Full, n, resident)
			r.Slowest = max(r.Slowest, silent)
			r.expect(silent <= Silence, "%s was in by %s, and had heard nothing from %s %v later", name, from, resident.name, silent)
		}
	}
	for name, first := range h.machines {
		for _, m := range first.lives() {
			for _, span := range m.inside() {
				if span.from > first.admitted() && h.nodes[name] != nil && (span.to == forever || m.end.Kind == record.Leave) {
					judge(name, h.shownBy(span.from))
				}
			}
		}
		if first.next != nil && h.nodes[name] != nil {
			from, until := h.shownBy(first.next.admitted()), h.nodes[name].last
			if len(first.next.keys) > 1 {
				until = h.log[first.next.keys[1].height].Time
			}
			waited := until.Since(from) - ailing(from, until, "", append(h.servers(), h.nodes[name])...)
			r.expect(waited <= Reach, "%s was reinstated by %s, and had no new key %v later", name, from, waited)
		}
	}
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Mistake && e.Exit != record.NeedsApprovals {
			judge(e.Subject, e.At)
		}
	}
}

// shownBy is when any node first showed a height.
func (h *history) shownBy(height uint64) record.Time {
	if i := slices.IndexFunc(h.of[record.Status], func(e *record.Event) bool { return e.Height >= height }); i >= 0 {
		return h.of[record.Status][i].At
	}
	return never
}

// streams is P6 for a connection that stays open: only a fault of one of its ends holds it up or breaks it.
func (h *history) streams(r *Result) {
	for _, e := range h.of[record.Streamed] {
		if peer := h.nodes[e.Subject]; peer != nil && ailing(e.Began.Add(-Silence), e.At, record.Full, h.nodes[e.Node], peer) == 0 {
			r.Slowest = max(r.Slowest, e.At.Since(e.Began))
			r.expect(e.Problem == "" && e.At.Since(e.Began) <= Silence, "the connection from %s to %s stood still from %s to %s: %s", e.Node, e.Subject, e.Began, e.At, e.Problem)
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
	echoes := h.echoes()
	for _, a := range h.byRole[record.Resident] {
		for _, b := range h.byRole[record.Resident] {
			if a == b {
				continue
			}
			from := max(h.joined(a), h.joined(b))
			for _, echo := range append(echoes[[2]string{a.name, b.name}], &record.Event{At: min(a.last, b.last)}) {
				to := echo.At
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
	top := h.acknowledgedBy(never)
	for _, e := range h.of[record.Exported] {
		r.expect(uint64(len(e.Log)) > top, "%s ended at height %d, below the acknowledged %d", e.Node, len(e.Log)-1, top)
	}
}
