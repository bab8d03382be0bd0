package signer

import (
	"cmp"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// An approved recovery proves itself for ever, so it ends the wait for machines
// only with a fresh word that goes back to an operator.

// callsMissed is how many roll calls of a waiting signer may be lost or late.
const callsMissed = 8

// backedOrder returns the recovery that has this run's operator behind it, once it has all its approvals.
func (s *Signer) backedOrder() *trust.Update {
	if h := s.findHeld(s.recovering.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return orderOf(h)
	}
	return nil
}

// obey ends the wait for machines, once the head is one that the order may follow.
func (s *Signer) obey(order *trust.Update) {
	if !s.voter.Ready() && s.state().CheckOrder(s.verifier, order) == nil {
		if s.recovering.bridge.Order() == nil {
			s.recovering.bridge.Enact(order)
			s.env.Post(s.followRecovery)
		}
		s.recovering.obeyed = order
		s.EndWait()
	}
}

// urge answers another signer's roll call. Each that has obeyed passes the word on until
// the recovery is sealed, so it outlasts restarts unless they all come at once.
func (s *Signer) urge(via node.Link, sender trust.SignerID, call *wire.RollCall) {
	authority := s.state().Authority()
	s.recovering.called[sender] = s.env.Uptime()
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

// stillCalls reports whether a signer is calling the roll, as one that waits does all the time.
func (s *Signer) stillCalls(id trust.SignerID) bool {
	at, ever := s.recovering.called[id]
	return ever && s.env.Uptime()-at <= callsMissed*rollCallInterval
}
