package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshlock/e2e/promises/record"
)

// answersTo lists the answers of one command that succeeded.
func (h *history) answersTo(op string) []*record.Event {
	return slices.DeleteFunc(slices.Clone(h.of[record.Answer]), func(e *record.Event) bool { return e.Op != op || e.Exit != 0 })
}

// lists is the rule that `list` and `log` hold all that was acknowledged before they began, and nothing that the log lacks.
func (h *history) lists(r *Result) {
	for _, e := range h.answersTo(record.Latest) {
		floor := h.acknowledgedBy(e.Began)
		r.expect(e.Height >= floor && (e.Height >= uint64(len(h.log)) || h.log[e.Height].Head == e.Head),
			"`log` on %s ended with height %d (%.16s) at %s, though %d was acknowledged before", e.Node, e.Height, e.Head, e.At, floor)
	}
	for _, e := range h.answersTo(record.List) {
		floor := h.acknowledgedBy(e.Began)
		var wrong []string
		for name, first := range h.machines {
			m := first.lifeAt(floor)
			listed := h.atAny(floor, e.At, func(height uint64) bool { return slices.Contains(e.Names, cmp.Or(h.labelsAt(name, height).Name, name)) })
			// A machine whose name was lost with the blocks goes by its address.
			listed = listed || h.lostBefore(e.At) && slices.Contains(e.Names, "unknown-"+m.meshIP)
			later := func(height uint64) bool { return h.log[height].Time > e.At.Add(h.skew) }
			if listed && m.gone != 0 && m.gone <= floor && (m.next == nil || later(m.next.admitted())) ||
				!listed && m.admitted() <= floor && (m.gone == 0 || later(m.gone)) {
				wrong = append(wrong, name)
			}
		}
		r.expect(wrong == nil, "`list` on %s was wrong about %v at %s, though height %d was acknowledged before", e.Node, wrong, e.At, floor)
	}
}

// whys is the rule that `why` says that two machines may talk only if the log lets both in, and otherwise has a cause.
func (h *history) whys(r *Result) {
	for _, e := range h.of[record.Answer] {
		floor := h.acknowledgedBy(e.Began)
		switch {
		case e.Op != record.Why:
		case e.Exit == 0:
			r.expect(h.trusted(e.Subject, floor, e.At) || h.unlocked(floor, e.At), "%s said at %s that %s may talk, though height %d was acknowledged before", e.Node, e.At, e.Subject, floor)
		case e.Exit == record.Refused || e.Exit == record.NotFound:
			r.expect(e.Exit == record.Refused && h.wasEnded(e.Subject, e.At) || h.lostBefore(e.At), "%s said at %s that %s may not talk: %s", e.Node, e.At, e.Subject, e.Problem)
		}
	}
}

// pings is P6 by the command.
func (h *history) pings(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Ping && e.Exit == 0 {
			r.expect(slices.Equal(e.Names, []string{e.Subject}), "%s pinged %s at %s, and %v answered", e.Node, e.Subject, e.At, e.Names)
		} else if e.Op == record.Ping && e.Exit != record.Abandoned && ailing(e.Began.Add(-Silence), e.At, record.Full, h.nodes[e.Node], h.nodes[e.Subject]) == 0 {
			r.expect(false, "%s could not ping %s at %s: %s", e.Node, e.Subject, e.At, e.Problem)
		}
	}
}

// tokenLists is the rule that `token list` calls no token of a closed depot valid, and none expired but the one that was made to.
func (h *history) tokenLists(r *Result) {
	for _, e := range h.answersTo(record.Tokens) {
		for _, token := range e.Names {
			depot, state, _ := strings.Cut(token, " ")
			closed := slices.ContainsFunc(h.acks, func(ack acknowledgement) bool {
				return ack.Depot == depot && depot != "" && ack.At.Add(h.skew) < e.Began
			})
			r.expect((state != "valid" || !closed) && (state != "expired" || depot == record.Expired), "%s called a token for %q %s at %s", e.Node, depot, state, e.At)
		}
	}
}

// events is the rule that a reader who resumes on any server gets each change to a machine once, in the log's order.
func (h *history) events(r *Result) {
	var due []string
	var heights []uint64
	h.eachUpdate(func(height uint64, u record.Update) {
		if slices.Contains([]string{"admit", record.Revoke, record.Leave, record.Suspend, record.Resume}, u.Kind) {
			for _, effect := range u.Effects {
				due, heights = append(due, fmt.Sprint(height, " ", u.Kind, " ", effect.Machine)), append(heights, height)
			}
		}
	})
	for _, e := range h.answersTo(record.Events) {
		read, floor := min(len(e.Names), len(due)), h.acknowledgedBy(e.Began)
		r.expect(slices.Equal(e.Names, due[:read]) && (read == len(due) || heights[read] > floor),
			"after %s, %s gave the events %q at %s; the log has %q next, and height %d was acknowledged", e.Subject, e.Node, e.Names, e.At, due[:min(read+1, len(due))], floor)
		due, heights = due[read:], heights[read:]
	}
}

// reasons is the rule that a revocation's reason may be missing, and is never another request's.
func (h *history) reasons(r *Result) {
	for _, e := range h.answersTo(record.Show) {
		if m := h.machines[e.Subject]; e.Why != "" && m != nil {
			r.expect(slices.ContainsFunc(h.of[record.Call], func(call *record.Event) bool {
				return call.Op == record.Revoke && call.Subject == e.Subject && call.Why == e.Why && slices.Contains(h.authors(m), call.Node)
			}), "%s gave %q as the reason for revoking %s, which %v did", e.Node, e.Why, e.Subject, h.authors(m))
		}
	}
}

// noted is how long after a Down the node may still run.
const noted = 500 * time.Millisecond

// stopped reports whether the node was dead or frozen for the whole of a span.
func (n *node) stopped(from, to record.Time) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool {
		return (f.how == record.Kill || f.how == record.Freeze) && f.from.Add(noted) <= from && to <= f.to.Add(-noted)
	})
}

// reports is the rule that `fleet` and `revoke --wait` count a machine only on its word, and that it keeps that word.
func (h *history) reports(r *Result) {
	for _, e := range h.answersTo(record.Fleet) {
		floor := h.acknowledgedBy(e.Began)
		confirmed := cmp.Or(e.Confirmed, floor)
		r.expect(floor <= confirmed && confirmed <= e.Height, "`fleet` on %s confirmed height %d of %d at %s, and %d was acknowledged before", e.Node, confirmed, e.Height, e.At, floor)
		for _, n := range h.byRole[record.Resident] {
			if slices.Contains(e.Names, n.name) {
				h.confirms(r, e, n, confirmed)
			}
		}
	}
	for _, e := range h.of[record.Answer] {
		m := h.machines[e.Subject]
		if e.Op != record.Wait || e.State != record.Reported || m == nil {
			continue
		}
		for _, n := range h.byRole[record.Resident] {
			if !slices.Contains(e.Names, n.name) {
				h.confirms(r, e, n, m.gone)
			}
		}
	}
}

func (h *history) confirms(r *Result, report *record.Event, n *node, height uint64) {
	next := n.statusAfter(report.At.Add(h.skew))
	r.expect(!n.stopped(report.Began, report.At) && (next == nil || next.Height >= height || n.forgot(report.Began.Add(-noted), next.At)),
		"%s on %s said at %s that %s had height %d, but it was down or showed less", report.Op, report.Node, report.At, n.name, height)
}

// doctors is the rule that `doctor` does not pass a quorum that is down.
func (h *history) doctors(r *Result) {
	for _, e := range h.of[record.Answer] {
		signers := h.byRole[record.Signer]
		running := slices.DeleteFunc(slices.Clone(signers), func(n *node) bool { return n.stopped(e.Began, e.At) })
		if e.Op == record.Doctor && 2*len(running) <= len(signers) {
			r.expect(e.Exit != 0 && e.State != "ok", "`doctor` on %s found no fault with the quorum at %s, with %d signers running", e.Node, e.At, len(running))
		}
	}
}
