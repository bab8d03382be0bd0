package keys

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/wire"
)

// Sealing is a signer's sealing key, with which it votes and reports.
type Sealing struct {
	key     trust.PrivateKey
	network trust.Hash
}

// NewSealing takes charge of a sealing key for one network.
func NewSealing(key trust.PrivateKey, network trust.Hash) *Sealing { return &Sealing{key, network} }

// NewVoter returns the state machine that signs votes on blocks. Its rules keep the key from voting twice.
func (k *Sealing) NewVoter(config sealing.VoterConfig, head *trust.State, saved []byte) (*sealing.Voter, error) {
	config.Key = k.key
	return sealing.NewVoter(config, head, saved)
}

// Attest tells a machine that has lost state the head and the open denials.
func (k *Sealing) Attest(q wire.Question, head *trust.State, open []*trust.Denial) *wire.Attestation {
	return attest.Sign(k.key, q, head, open)
}

// Start signs that the signer has started, or woken, during a run of the log.
func (k *Sealing) Start(run lineage.ID, nonce lineage.Nonce) trust.Signature {
	return k.key.Sign(trust.StartStatement(k.network, run, nonce))
}

// Supersede votes to give up a rival branch of the log.
func (k *Sealing) Supersede(run lineage.ID, s *trust.Supersession) trust.Signature {
	return k.key.Sign(s.Statement(k.network, run))
}

// Beacon signs that a head is still the latest.
func (k *Sealing) Beacon(b *trust.Beacon) trust.Signature {
	return k.key.Sign(b.Statement(k.network))
}

// Stamp signs where the log stood at a time on the signer's clock.
func (k *Sealing) Stamp(s *stamp.Stamp) trust.Signature {
	return k.key.Sign(s.Statement(k.network))
}

// End signs that an admission from before a recovery has ended.
func (k *Sealing) End(machine trust.Target) trust.Signature {
	return k.key.Sign(wire.EndStatement(k.network, machine))
}

// HasHeld tells a signer that is starting how much of the log this signer once held.
func (k *Sealing) HasHeld(m *wire.HasHeld, nonce [32]byte) trust.Signature {
	return k.key.Sign(m.Statement(k.network, nonce))
}

// GoAhead passes on an approved order that ends a starting signer's wait for machines.
func (k *Sealing) GoAhead(m *wire.GoAhead, nonce [32]byte) trust.Signature {
	return k.key.Sign(m.Statement(k.network, nonce))
}

// Time signs what the signer's clock shows.
func (k *Sealing) Time(m *wire.ToldTime) trust.Signature {
	return k.key.Sign(m.Statement(k.network))
}

// Present proves to another signer that this signer is running.
func (k *Sealing) Present(nonce trust.Hash) trust.Signature {
	return k.key.Sign(PresentStatement(k.network, nonce))
}

// Running signs which release the signer runs.
func (k *Sealing) Running(m *wire.Running, nonce trust.Hash) trust.Signature {
	return k.key.Sign(m.Statement(k.network, nonce))
}

// Summons signs a call for machines to show that they still exist.
func (k *Sealing) Summons(m *wire.Summons) trust.Signature {
	return k.key.Sign(m.Statement(k.network))
}

// AskExpiry signs a request that other signers approve the expiry of some machines.
func (k *Sealing) AskExpiry(m *wire.AskExpiry) trust.Signature {
	return k.key.Sign(m.Statement(k.network))
}

// PresentStatement is what Present signs.
func PresentStatement(network, nonce trust.Hash) trust.Statement {
	return trust.NewStatement("present", network, &nonce)
}
