package check

import (
	"fmt"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// answersTo lists the answers of one command that succeeded.
func (h *history) answersTo(op string) []*record.Event {
	return slices.DeleteFunc(slices.Clone(h.of[record.Answer]), func(e *record.Event) bool { return e.Op != op || e.Exit != 0 })
}

// exitCodes is the rule that a command fails only in a way that the manual gives, and for a true reason.
func (h *history) exitCodes(r *Result) {
	for _, e := range h.of[record.Answer] {
		r.expect(h.mayEndSo(e), "%s on %s (%s) ended at %s with %d: %s", e.Op, e.Node, e.Subject, e.At, e.Exit, e.Problem)
	}
}

func (h *history) mayEndSo(e *record.Event) bool {
	if e.Exit == 0 || e.Exit == record.Unavailable || e.Exit == record.Abandoned {
		return true
	}
	refused, notFound := e.Exit == record.Refused, e.Exit == record.NotFound
	switch e.Op {
	case record.Trespass, record.Fetch: // permits judges them
		return refused || notFound || e.Exit == record.Forbidden
	case record.Doctor:
		return e.Exit == 1
	case record.Disable, record.Mistake:
		return refused || e.Exit == record.NeedsApprovals
	case record.Propose:
		return refused || e.Exit == record.NeedsApprovals
	case record.Approve, record.Discard: // a rival change may have voided it, or its proposer discarded it
		return refused || notFound || e.Exit == record.NeedsApprovals
	case record.Backup:
		return e.Exit == 1 && h.nodes[e.Node].lacksLog(e.Began, e.At)
	case record.Show, record.ShowOwn, record.Withdraw: // current judges the first, and most depots that are closed never had a token
		return notFound || refused && h.lostBefore(e.At)
	case record.Resume, record.Reinstate:
		return e.Exit == record.NeedsApprovals || refused && e.Op == record.Resume && h.wasEnded(e.Subject, e.At)
	case record.Join, record.Rotate, record.Leave:
		return refused && (h.wasEnded(e.Subject, e.At) || e.Op == record.Join && h.lostBefore(e.At)) || e.Exit == 1 && h.nodes[e.Node].hung(e.Began, e.At)
	case record.Revoke:
		return (refused || notFound) && h.lostBefore(e.At) || notFound && h.nodes[e.Node].forgot(e.Began.Add(-Silence), e.At) ||
			e.Exit == record.NeedsApprovals && h.wasReleased(e.Node, e.At)
	}
	return false
}

// lacksLog reports whether a server had lost its disk by the end of a span, and had not been ready since when that began.
func (n *node) lacksLog(from, to record.Time) bool {
	var ready record.Time
	for _, e := range n.statuses {
		if e.Ready && e.At < from && e.Stored == e.Height {
			ready = e.Started
		}
	}
	return n.forgot(ready, to)
}

// wasEnded reports whether a machine's revocation or departure had been asked for by a time.
func (h *history) wasEnded(name string, by record.Time) bool {
	return slices.ContainsFunc(h.of[record.Call], func(e *record.Event) bool {
		return (e.Op == record.Revoke || e.Op == record.Leave) && e.Subject == name && e.At < by
	})
}

// wasReleased reports whether a signer's tickets had been burnt by a time. It may be at that height again after a restore.
func (h *history) wasReleased(name string, by record.Time) (released bool) {
	h.eachUpdate(func(height uint64, u record.Update) {
		released = released || h.log[height].Time < by && slices.Contains(u.Burn, slices.Index(h.authorityAt(height).Signers, name))
	})
	return released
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
			m, listed := first.lifeAt(floor), slices.Contains(e.Names, name)
			later := func(height uint64) bool { return h.log[height].Time > e.At.Add(h.skew) }
			if listed && m.gone != 0 && m.gone <= floor && (m.next == nil || later(m.next.admitted())) ||
				!listed && !h.lostBefore(e.At) && m.admitted() <= floor && (m.gone == 0 || later(m.gone)) {
				wrong = append(wrong, name)
			}
		}
		r.expect(wrong == nil, "`list` on %s was wrong about %v at %s, though height %d was acknowledged before", e.Node, wrong, e.At, floor)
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
		r.expect(e.Height >= floor, "`fleet` on %s went by height %d at %s, though %d was acknowledged before", e.Node, e.Height, e.At, floor)
		for _, n := range h.byRole[record.Resident] {
			if slices.Contains(e.Names, n.name) {
				h.confirms(r, e, n, floor) // the head that it names is from the end of the poll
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

// permits is the rule that a permit works until it is withdrawn, gives one token for one key, and allows no more than it says.
func (h *history) permits(r *Result) {
	byKey, issued, ended := map[string]string{}, map[string]int{}, map[string]record.Time{}
	firsts := h.firstCalls()
	for _, e := range h.of[record.Answer] {
		switch e.Op {
		case record.EndPermit:
			if e.Exit == 0 {
				ended[e.Subject] = e.At
			}
		case record.Trespass:
			r.expect(e.Exit != 0 && e.Exit != record.NeedsApprovals, "%s let %s go beyond its depot or scopes at %s", e.Node, e.Subject, e.At)
		case record.Fetch:
			_, ending := firsts[[2]string{record.EndPermit, e.Subject}]
			earlier, repeated := byKey[e.Key]
			var right bool
			switch e.Exit {
			case 0:
				right = ended[e.Subject] == 0 && (repeated && earlier == e.Token || !repeated && issued[e.Subject] < record.PermitUses)
				if byKey[e.Key] = e.Token; !repeated {
					issued[e.Subject]++
				}
			case record.Unavailable, record.Abandoned:
				continue
			default:
				right = ending && firsts[[2]string{record.EndPermit, e.Subject}] < e.At || !repeated && issued[e.Subject] == record.PermitUses
			}
			r.expect(right, "%s answered the key %s with %d and the token %.16s at %s; that key had %.16q, and the permit %d tokens: %s",
				e.Node, e.Key, e.Exit, e.Token, e.At, earlier, issued[e.Subject], e.Problem)
		}
	}
}
