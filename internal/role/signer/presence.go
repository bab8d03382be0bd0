package signer

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// heardFor lets a signer miss one round of holdings.
const heardFor = holdingsInterval * 5 / 2

// presence is how a signer knows the quorum's margin without taking a
// replica's word: the others sign its nonce. Nothing but Status reads it.
type presence struct {
	nonce trust.Hash
	drawn time.Duration
	// heard is when the last nonce that each signer answered was drawn.
	heard map[trust.SignerID]time.Duration
}

func (s *Signer) renewNonce() {
	s.presence.nonce, s.presence.drawn = trust.GenerateKey(s.env.Entropy()).Seed(), s.env.Uptime()
}

func (s *Signer) presentStatement(nonce trust.Hash) trust.Statement {
	return trust.NewStatement("present", s.state().Network, &nonce)
}

// answerPresent also asks back if the sender has only just appeared.
func (s *Signer) answerPresent(via node.Link, sender trust.SignerID, nonce trust.Hash) {
	to := s.state().Authority().Signers[sender].SealingKey
	s.mail(via, to, &wire.Present{Signature: s.cfg.Sealing.Sign(s.presentStatement(nonce))})
	if !s.hears(sender) {
		s.mail(via, to, s.holdings())
	}
}

func (s *Signer) receivePresent(sender trust.SignerID, m *wire.Present) {
	p := &s.presence
	if at, ever := p.heard[sender]; ever && at == p.drawn {
		return
	}
	if s.state().Authority().CheckVote(s.verifier, s.presentStatement(p.nonce), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		p.heard[sender] = p.drawn
	}
}

func (s *Signer) hears(id trust.SignerID) bool {
	at, ever := s.presence.heard[id]
	return ever && s.env.Uptime()-at <= heardFor || s.state().Authority().Signers[id].SealingKey == s.cfg.Sealing.Public()
}

func (s *Signer) heard() []trust.SignerID {
	return slices.DeleteFunc(s.state().Authority().ActiveIDs(), func(id trust.SignerID) bool { return !s.hears(id) })
}
