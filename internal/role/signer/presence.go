package signer

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// heardFor lets a signer miss one round of holdings.
const heardFor = holdingsInterval * 5 / 2

// presence is how a signer knows the quorum's margin without taking a
// replica's word: the others sign its nonce. They answer with their release too.
type presence struct {
	*base
	nonce trust.Hash
	drawn time.Duration
	// answered is when the last nonce that each signer answered was drawn.
	answered map[trust.SignerID]time.Duration
	// toldRelease holds the signers that have signed their release for the current nonce.
	toldRelease map[trust.SignerID]bool
}

func (p *presence) renewNonce() {
	p.nonce, p.drawn = trust.GenerateKey(p.env.Entropy()).Seed(), p.env.Uptime()
	p.toldRelease = map[trust.SignerID]bool{}
}

func (p *presence) presentStatement(nonce trust.Hash) trust.Statement {
	return trust.NewStatement("present", p.state().Network, &nonce)
}

// answerPresent also asks back if the sender has only just appeared.
func (s *Signer) answerPresent(via node.Link, sender trust.SignerID, nonce trust.Hash) {
	to := s.state().Authority().Signers[sender].SealingKey
	if s.ledger.Hung() != nil {
		return // it cannot vote
	}
	s.mailRunning(via, to, nonce)
	s.mail(via, to, &wire.Present{Signature: s.cfg.Sealing.Sign(s.presentStatement(nonce))})
	if !s.hears(sender) {
		s.mail(via, to, s.holdings())
	}
}

func (p *presence) receivePresent(sender trust.SignerID, m *wire.Present) {
	if at, ever := p.answered[sender]; ever && at == p.drawn {
		return
	}
	if p.state().Authority().CheckVote(p.verifier, p.presentStatement(p.nonce), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		p.answered[sender] = p.drawn
		if !p.toldRelease[sender] {
			p.rollout.Note(p.state().Authority().Signers[sender].SealingKey, wire.Running{})
		}
	}
}

func (p *presence) hears(id trust.SignerID) bool {
	at, ever := p.answered[id]
	return ever && p.env.Uptime()-at <= heardFor || p.state().Authority().Signers[id].SealingKey == p.cfg.Sealing.Public()
}
