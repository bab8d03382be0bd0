package signer

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/keys"
)

// holdingsInterval is how often signers compare the proposals that they
// hold, and see who is present.
const holdingsInterval = 10 * time.Second

// heardFor lets a signer miss one round of holdings.
const heardFor = holdingsInterval * 5 / 2

// presence is how a signer knows the quorum's margin without taking a
// replica's word: the others sign its nonce. They answer with their release too.
type presence struct {
	nonce trust.Hash
	drawn time.Duration
	// answered is when the last nonce that each signer answered was drawn.
	answered map[trust.SignerID]time.Duration
	// toldRelease holds the signers that have signed their release for the current nonce.
	toldRelease map[trust.SignerID]bool
}

func (s *Signer) renewNonce() {
	s.presence.nonce, s.presence.drawn = trust.GenerateKey(s.env.Entropy()).Seed(), s.env.Uptime()
	s.presence.toldRelease = map[trust.SignerID]bool{}
}

// answerPresent also asks back if the sender has only just appeared.
func (s *Signer) answerPresent(via node.Link, sender trust.SignerID, nonce trust.Hash) {
	to := s.state().Authority().Signers[sender].SealingKey
	if s.ledger.Hung() != nil {
		return // it cannot vote
	}
	s.mailRunning(via, to, nonce)
	s.mail.Send(via, to, &wire.Present{Signature: s.sealing.Present(nonce)})
	if !s.hears(sender) {
		s.mail.Send(via, to, s.approver.Holdings(s.presence.nonce))
	}
}

func (s *Signer) receivePresent(sender trust.SignerID, m *wire.Present) {
	if at, ever := s.presence.answered[sender]; ever && at == s.presence.drawn {
		return
	}
	if s.state().Authority().CheckVote(s.verifier, keys.PresentStatement(s.state().Network, s.presence.nonce), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		s.presence.answered[sender] = s.presence.drawn
		if !s.presence.toldRelease[sender] {
			s.rollout.Note(s.state().Authority().Signers[sender].SealingKey, wire.Running{})
		}
	}
}

func (s *Signer) hears(id trust.SignerID) bool {
	at, ever := s.presence.answered[id]
	return ever && s.env.Uptime()-at <= heardFor || s.state().Authority().Signers[id].SealingKey == s.view.SealingKey
}
