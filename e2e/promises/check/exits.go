package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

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
	case record.Why: // whys judges it
		return refused || notFound
	case record.MayCall: // verdicts judges it
		return refused
	case record.Amend:
		return e.Exit == record.NeedsApprovals || refused && h.mayRefuseAmendment(e)
	case record.Ping: // pings judges it
		return true
	case record.Tokens:
		return refused && h.lostAnAdmission(e.At)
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
		return refused && (h.wasEnded(e.Subject, e.At) || e.Op == record.Join && (h.lostBefore(e.At) || h.cameTooLate(e))) || e.Exit == 1 && h.nodes[e.Node].hung(e.Began, e.At)
	case record.Revoke:
		return (refused || notFound) && h.lostBefore(e.At) || notFound && h.nodes[e.Node].forgot(e.Began.Add(-Silence), e.At) ||
			e.Exit == record.NeedsApprovals && h.wasReleased(e.Node, e.At)
	}
	return false
}

// lostAnAdmission reports whether the servers had lost a block that admits a machine by a time.
func (h *history) lostAnAdmission(by record.Time) bool {
	for _, e := range h.of[record.Exported] {
		for height, block := range e.Log {
			if block.Lost && h.lostBefore(by) && slices.ContainsFunc(h.log[height].Updates, func(u record.Update) bool { return u.Kind == "admit" }) {
				return true
			}
		}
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
