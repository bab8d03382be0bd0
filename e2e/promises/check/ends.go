package check

import (
	"cmp"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// rounding covers a term's whole seconds, and a status that came just after a machine's last sign of life.
const rounding = time.Second

// presented returns when a machine was given a token with recorded terms. It has no terms otherwise.
func (h *history) presented(name string) *record.Event {
	if i := slices.IndexFunc(h.of[record.Presented], func(e *record.Event) bool { return e.Node == name }); i >= 0 {
		return h.of[record.Presented][i]
	}
	return new(record.Event)
}

// terms is the rule that a machine has its token's end, counted from when it joined.
func (h *history) terms(r *Result) {
	for name, m := range h.machines {
		given := h.presented(name)
		right := m.until == 0
		if joined := m.until.Add(-given.Terms.MemberFor); given.Terms.MemberFor > 0 {
			right = given.At.Add(-rounding-h.skew) <= joined && joined <= h.shownBy(m.admitted()).Add(rounding+h.skew)
		}
		if given.Terms.MemberFor+given.Terms.Idle == 0 && m.until == 0 && m.idle == 0 {
			continue
		}
		r.expect(right && m.idle == given.Terms.Idle, "%s ends at %s or after %v of silence, and was given the terms %+v at %s", name, m.until, m.idle, given.Terms, given.At)
	}
}

// overdue returns for how long after a time a machine stayed in while every server was well.
func (h *history) overdue(m *machine, due record.Time) time.Duration {
	until := h.of[record.Exported][0].At
	if m.gone != 0 {
		until = min(until, h.shownBy(m.gone))
	}
	return until.Since(due) - ailing(due, until, "", h.servers()...)
}

// endsByTime goes by when nodes showed the end, since a block's own time may be from a wrong clock.
func (h *history) endsByTime(r *Result) {
	for name, m := range h.machines {
		if m.until == 0 && m.end.Cause != record.TimeUp {
			continue
		}
		early, late := m.end.Cause == record.TimeUp && (m.until == 0 || h.shownBy(m.gone).Add(h.skew) < m.until), h.overdue(m, m.until)
		r.Slowest = max(r.Slowest, late)
		r.expect(!early && late <= Reach, "%s was a member until %s, and went at height %d, %v later", name, m.until, m.gone, late)
	}
}

// silences returns the times in which a machine gave no status for longer than a status may take, or was cut off. The last has no end.
func (h *history) silences(name string, least time.Duration) []fault {
	n := cmp.Or(h.nodes[name], new(node))
	silences, from := slices.Clone(n.cuts), h.log[h.machines[name].admitted()].Time
	for _, e := range n.statuses {
		if e.At.Since(from) >= least {
			silences = append(silences, fault{from: from, to: e.At})
		}
		from = e.Began
	}
	return append(silences, fault{from: from, to: never})
}

// eachIdleEnd passes the limit that was in force, which is 0 if there was none.
func (h *history) eachIdleEnd(visit func(name, cause string, height uint64, limit time.Duration)) {
	var policy time.Duration
	h.eachUpdate(func(height uint64, u record.Update) {
		if u.ExpireAfter != nil {
			policy = *u.ExpireAfter
		}
		for _, effect := range u.Effects {
			if u.Cause == record.Idleness || u.Cause == record.StayedOff {
				visit(effect.Machine, u.Cause, height, cmp.Or(h.machines[effect.Machine].idle, policy))
			}
		}
	})
}

// endsBySilence is the rule that an idle machine had been off for its limit, and an abandoned one for most of that again while suspended.
// It may have started since the last roll call, or while the ballots waited for the servers.
func (h *history) endsBySilence(r *Result) {
	h.eachIdleEnd(func(name, cause string, height uint64, limit time.Duration) {
		m, at := h.machines[name], h.shownBy(height)
		since, least := record.Time(0), limit-rounding
		if cause == record.StayedOff {
			if since, least = never, limit/2; m.suspendedAt(height - 1) {
				since = h.log[m.suspensions[len(m.suspensions)-1].from].Time
			}
		}
		r.expect(limit > 0 && slices.ContainsFunc(h.silences(name, least), func(off fault) bool {
			back := min(off.to, at)
			return back.Since(max(off.from, since)) >= least && at.Since(back)-ailing(back, at, "", h.servers()...) <= Silence
		}), "%s was ended as %s at height %d, by %s, and had not been off for its limit of %v", name, cause, height, at, limit)
	})
}

// keepsRunning is the same from the machines' side. Its count shows that they ran for long enough to be at risk.
func (h *history) keepsRunning(r *Result) {
	var policy time.Duration
	h.eachUpdate(func(_ uint64, u record.Update) {
		if u.ExpireAfter != nil {
			policy = max(policy, *u.ExpireAfter)
		}
	})
	ends := map[string][]record.Time{}
	h.eachIdleEnd(func(name, _ string, height uint64, _ time.Duration) {
		ends[name] = append(ends[name], h.shownBy(height))
	})
	for name, m := range h.machines {
		limit, n := cmp.Or(m.idle, policy), h.nodes[name]
		if limit == 0 || n == nil || len(n.statuses) == 0 {
			continue
		}
		from, silences := n.statuses[0].At, h.silences(name, limit/2)
		slices.SortFunc(silences, func(a, b fault) int { return cmp.Compare(a.from, b.from) })
		for _, off := range silences {
			if safe := from.Add(2 * limit); safe < off.from {
				r.expect(!slices.ContainsFunc(ends[name], func(at record.Time) bool { return safe < at && at < off.from }), "%s ran from %s to %s, and was ended by %v", name, from, off.from, ends[name])
			}
			from = max(from, off.to)
		}
	}
}

// endsWhenOff is the rule that an ephemeral machine which stays off goes after twice its limit.
func (h *history) endsWhenOff(r *Result) {
	for name, m := range h.machines {
		if m.idle == 0 || h.nodes[name] == nil {
			continue
		}
		for _, off := range h.nodes[name].faults {
			if off.how == record.Kill && (off.to == never || m.gone != 0 && h.shownBy(m.gone) <= off.to) {
				late := h.overdue(m, off.from.Add(2*m.idle))
				r.Slowest = max(r.Slowest, late)
				r.expect(late <= Reach, "%s was off from %s, and still in %v after its time", name, off.from, late)
			}
		}
	}
}
