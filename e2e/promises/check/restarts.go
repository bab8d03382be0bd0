package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// shortWait is L13: signers that restart together under settled replicas seal again in less than the wait that they would otherwise have.
func (h *history) shortWait(r *Result) {
	acks := h.acknowledgements()
	for _, n := range h.byRole[record.Signer] {
		for _, f := range n.faults {
			if f.how != record.Together {
				continue
			}
			sealed := acknowledgedBy(acks, f.to)
			i := slices.IndexFunc(acks, func(ack acknowledgement) bool { return ack.height > sealed })
			if i >= 0 {
				r.Slowest = max(r.Slowest, acks[i].At.Since(f.to))
			}
			r.expect(i >= 0 && acks[i].At.Since(f.to) < DialIn, "nothing was acknowledged for %v after %s restarted with the others at %s", DialIn, n.name, f.to)
		}
	}
}

// images is the other side of that wait: servers that go back to images still find the later blocks, which one site has.
func (h *history) images(r *Result) {
	acks := h.acknowledgements()
	for _, e := range h.of[record.Imaged] {
		for _, ack := range acks {
			restored := slices.ContainsFunc(h.servers(), func(n *node) bool { return n.forgot(ack.At, e.At) })
			if e.Began < ack.first && restored {
				r.expect(h.logged(ack), "the servers went back to images by %s, and lost height %d, which %s had", e.At, ack.height, e.Node)
			}
		}
	}
}

// switched is U3: the rules become version 3 unasked, within Reach of the last server's upgrade and not before it.
func (h *history) switched(r *Result) {
	var upgraded record.Time
	for _, e := range h.of[record.Upgraded] {
		if e.Role == record.Replica || e.Role == record.Signer {
			upgraded = e.At
		}
	}
	if upgraded == 0 {
		return
	}
	statuses := h.of[record.Status]
	i := slices.IndexFunc(statuses, func(e *record.Event) bool { return h.authorityAt(e.Height).Rules >= 3 })
	if i < 0 {
		r.expect(false, "the rules never switched, though the last server was upgraded at %s", upgraded)
		return
	}
	at := statuses[i].At
	r.Slowest = at.Since(upgraded) - ailing(upgraded, at, "", h.servers()...)
	r.expect(upgraded < at && r.Slowest <= Reach, "the rules had switched at %s, and the last server was upgraded at %s", at, upgraded)
}
