package health

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A signer knows the quorum's margin without taking a replica's word: the others sign its nonce.

// Round is about how often the nonce is renewed and sent.
const Round = 10 * time.Second

// heardFor lets a signer miss one round.
const heardFor = Round * 5 / 2

// RenewNonce begins a round.
func (m *Monitor) RenewNonce() {
	m.nonce, m.drawn = trust.GenerateKey(m.env.Entropy()).Seed(), m.env.Uptime()
}

// Nonce returns that of the round.
func (m *Monitor) Nonce() trust.Hash { return m.nonce }

// Present answers another signer's nonce.
func (m *Monitor) Present(nonce trust.Hash) *wire.Present {
	return &wire.Present{Signature: m.key.Sign(m.presentStatement(nonce))}
}

func (m *Monitor) presentStatement(nonce trust.Hash) trust.Statement {
	return trust.NewStatement("present", m.view.Head().Network, &nonce)
}

// ReceivePresent takes an answer to this signer's nonce.
func (m *Monitor) ReceivePresent(sender trust.SignerID, answer *wire.Present) {
	if at, ever := m.answered[sender]; ever && at == m.drawn {
		return
	}
	if m.view.Head().Authority().CheckVote(m.view.Verifier, m.presentStatement(m.nonce), trust.Vote{Signer: sender, Signature: answer.Signature}) == nil {
		m.answered[sender] = m.drawn
	}
}

// Hears reports whether a signer has lately proved to be running.
func (m *Monitor) Hears(id trust.SignerID) bool {
	at, ever := m.answered[id]
	return ever && m.env.Uptime()-at <= heardFor || m.view.Head().Authority().Signers[id].SealingKey == m.view.SealingKey
}
