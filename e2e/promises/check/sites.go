package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// canBeDirect says which pairs go direct: see "Relays" in docs/calls.md.
func canBeDirect(a, b *node) bool {
	kinds := []string{a.siteKind, b.siteKind}
	return a.site == b.site || !slices.Contains(kinds, record.NoUDP) && (slices.Contains(kinds, record.Public) || !slices.Contains(kinds, record.RandomNAT))
}

// relayed is T1 and T2: a pair that the NATs keep apart gets through, and by a named relay that runs.
func (h *history) relayed(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Ping && !canBeDirect(h.nodes[e.Node], h.nodes[e.Subject]) {
			relay := h.nodes[e.Reason]
			r.expect(e.State == record.Relayed && slices.Contains(h.byRole[record.Relay], relay) && !relay.absent(e.Began, e.At),
				"%s gave its path to %s as %q %q at %s: %s", e.Node, e.Subject, e.State, e.Reason, e.At, e.Problem)
		}
	}
}

// punched is the rest of T1: a pair goes direct if its NATs allow that. Only the first ping counts, since a pair stays relayed for a while after faults.
func (h *history) punched(r *Result) {
	seen := map[[2]string]bool{}
	for _, e := range h.of[record.Answer] {
		if pair := [2]string{e.Node, e.Subject}; e.Op == record.Ping && !seen[pair] && canBeDirect(h.nodes[e.Node], h.nodes[e.Subject]) {
			seen[pair] = true
			r.expect(e.State == record.Direct, "%s gave its path to %s as %q %q at %s: %s", e.Node, e.Subject, e.State, e.Reason, e.At, e.Problem)
		}
	}
}

// repeats is T4: the datagrams of old contacts, delivered again, stop no pair's traffic. That they open no tunnel is P1.
func (h *history) repeats(r *Result) {
	h.gaps(r, func(t record.Time) bool {
		return slices.ContainsFunc(h.of[record.Repeated], func(e *record.Event) bool { return t.Since(e.At).Abs() < Silence/2 })
	})
}
