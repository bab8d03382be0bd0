package signer

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
)

// This file says which approvals of a proposal count, whether they come by mail, in a file or from the disk.

// discount takes the approvals that do not count out of a proposal, and reports whether there were any.
// A discarded approval counts only if the proposal is already out with it.
func (s *Signer) discount(h *held) bool {
	before, statements := len(h.Approvals), h.Statements()
	h.Approvals = slices.DeleteFunc(slices.Clone(h.Approvals), func(a proposal.Approval) bool { return s.takenBack(h, statements, a) && !s.isOut(h, a) })
	return len(h.Approvals) < before
}

// isOut reports whether an approval is part of a revocation, removal or recovery that this signer has in force.
// The number of approvals in a copy proves nothing, since fewer may be needed now than when they were given.
func (s *Signer) isOut(h *held, a proposal.Approval) bool {
	given := func(v trust.Vote) bool { return v.Signer == a.Signer && slices.Contains(a.Signatures, v.Signature) }
	if h.Recovers() {
		order, known := s.bridge.Order(), s.findHeld(h.digest)
		return order != nil && slices.ContainsFunc(order.Approvals, given) || known != nil && known.started
	}
	kind := trust.DenyApproved
	if h.Kind == proposal.KindChange {
		kind = trust.DenyRemoval
	}
	return slices.ContainsFunc(s.Denials().Open(), func(d *trust.OldDenial) bool { return d.Kind == kind && slices.ContainsFunc(d.Approvals, given) })
}

// isDiscarded reports whether one signature has been taken back.
func (dk *proposalStore) isDiscarded(statement trust.Statement, vote trust.Vote) bool {
	return dk.ledger.Discarded(statement, vote) ||
		len(dk.discards.own) > 0 && dk.view.IsOwn(vote.Signer) && dk.discards.has(*trust.NewDiscard(statement, vote.Signature))
}

// takenBack reports whether an approval of a proposal, whose statements are given, has been discarded.
func (dk *proposalStore) takenBack(h *held, statements []trust.Statement, a proposal.Approval) bool {
	return dk.anyDiscarded(statements, a) ||
		dk.discards.old[migrate.Discard{Signer: a.Signer, Proposal: h.digest}] && !dk.hasDiscarded(a.Signer, statements[0])
}

func (dk *proposalStore) anyDiscarded(statements []trust.Statement, a proposal.Approval) bool {
	for i, signature := range a.Signatures[:min(len(a.Signatures), len(statements))] {
		if dk.isDiscarded(statements[i], trust.Vote{Signer: a.Signer, Signature: signature}) {
			return true
		}
	}
	return false
}

// verifyCounted is verify, less the approvals that no longer count.
func (s *Signer) verifyCounted(p *proposal.Proposal) (merged, known *held, err error) {
	if merged, known, err = s.verify(p); err == nil {
		s.discount(merged)
	}
	return merged, known, err
}
