package signer

import (
	"cmp"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Approvers end the wait for machines by an order: a recovery, or where no block is known to be lost
// a resumption, which is a change that changes nothing. An approved order proves itself for ever,
// so it counts only with a fresh word that goes back to an operator.

// backedOrder returns the order that has this run's operator behind it, once it has all its approvals.
func (s *Signer) backedOrder() *trust.Update {
	if h := s.findHeld(s.recovering.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return orderOf(h)
	}
	return nil
}

// obey ends the wait for machines, once the head is one that the order may follow.
func (s *Signer) obey(order *trust.Update) {
	if s.voter.Ready() || !s.resumesBy(order) && s.state().CheckOrder(s.verifier, order) != nil {
		return
	}
	if order.Recovers() && s.recovering.bridge.Order() == nil {
		s.recovering.bridge.Enact(order)
		s.env.Post(s.followRecovery)
	}
	s.recovering.obeyed = order
	s.EndWait()
}

// resumesBy reports whether an order is an approved resumption, and nothing is known to be lost.
func (s *Signer) resumesBy(order *trust.Update) bool {
	authority := s.state().Authority()
	return order.Change != nil && proposal.ChangesNothing(authority, order.Change) && !s.lacksBlocks() &&
		authority.CheckApprovals(s.verifier, order.Change.Statement(s.state().Network), order.Approvals) == nil
}

// lacksBlocks reports whether a block is known to have been sealed that the signer does not hold.
func (s *Signer) lacksBlocks() bool {
	return s.outranked() || s.setBack() || s.ledger.Directory().AwaitsRecovery()
}

// urge answers another signer's roll call. Each that has obeyed passes the word on until
// the order is sealed, so it outlasts restarts unless they all come at once.
func (s *Signer) urge(via node.Link, sender trust.SignerID, call *wire.RollCall) {
	authority := s.state().Authority()
	if order := cmp.Or(s.backedOrder(), s.recovering.obeyed); order != nil && order.Change.Authority.Epoch > authority.Epoch {
		m := &wire.GoAhead{Order: *order}
		m.Signature = s.cfg.Sealing.Sign(m.Statement(s.state().Network, call.Nonce))
		s.mail(via, authority.Signers[sender].SealingKey, m)
	}
}

func (s *Signer) receiveGoAhead(sender trust.SignerID, m *wire.GoAhead) {
	statement := m.Statement(s.state().Network, s.voting.rollCall.Nonce)
	if !s.canvass.waived && s.state().Authority().CheckVote(s.verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		s.obey(&m.Order)
	}
}
