package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// Signers have no open port, so they write to each other through the replicas.
// A Mail holds a RollCall, a RollReport or one of the other messages here.
const (
	kindMail Kind = 70 + iota
	kindProposed
	kindHoldings
	kindDrained
	kindPresent
	_ // in use in 0.5.0
	kindAskTime
	kindToldTime
	_ // in use up to 0.8.0
	_ // in use up to 0.8.0
	_ // in use in 0.8.0
	_ // in use up to 0.8.0
)

const (
	// maxMail leaves room for a roll call's report with its locked block.
	maxMail = trust.MaxBody + 128<<10
	// MaxHoldings is the most proposals that one Holdings may list.
	MaxHoldings = 4096
	// MaxProposed is the size of the largest proposal that is mailed, in bytes.
	MaxProposed = trust.MaxBody
)

func init() {
	define[Mail](maxMail + 128)
	define[Proposed](MaxProposed)
	define[Holdings](trust.MaxBody)
	define[Drained](16)
	define[Present](len(trust.Signature{}))
	define[AskTime](len(trust.Hash{}))
	define[ToldTime](128)
}

// Mail is a message from one signer to others. A replica forwards it unchanged,
// and nothing in it is believed unless it is signed.
type Mail struct {
	// From and To are sealing keys. A zero To means every other signer.
	From, To trust.PublicKey
	// Body is a Frame.
	Body []byte
}

// Kind implements Message.
func (*Mail) Kind() Kind { return kindMail }

// Code implements codec.Value.
func (m *Mail) Code(c *codec.Coder) {
	m.From.Code(c)
	m.To.Code(c)
	c.Bytes(&m.Body, maxMail)
}

// Proposed carries a proposal with the approvals that its sender knows.
type Proposed struct{ proposal.Proposal }

// Kind implements Message.
func (*Proposed) Kind() Kind { return kindProposed }

// Holdings lists the sender's proposals, so that others send what it lacks.
// Each also answers its nonce with Present.
type Holdings struct {
	Nonce trust.Hash
	Held  []Holding
}

// A Holding is one proposal, by its ID, and whose approvals of it are held.
type Holding struct {
	ID        trust.Hash
	Approvers []trust.SignerID
}

// Kind implements Message.
func (*Holdings) Kind() Kind { return kindHoldings }

// Code implements codec.Value.
func (m *Holdings) Code(c *codec.Coder) {
	m.Nonce.Code(c)
	codec.ListOf(c, &m.Held, MaxHoldings, func(c *codec.Coder, h *Holding) {
		h.ID.Code(c)
		codec.ListOf(c, &h.Approvers, trust.MaxActiveSigners, codec.Uint)
	})
}

// Drained says that a signer whose removal is proposed has stopped vouching,
// and that all its vouches are at or below a height. It only ends a wait early.
type Drained struct{ Height uint64 }

// Kind implements Message.
func (*Drained) Kind() Kind { return kindDrained }

// Code implements codec.Value.
func (m *Drained) Code(c *codec.Coder) { codec.Uint(c, &m.Height) }

// Present is a sealing key's signature of the nonce in a Holdings.
type Present struct{ Signature trust.Signature }

// Kind implements Message.
func (*Present) Kind() Kind { return kindPresent }

// Code implements codec.Value.
func (m *Present) Code(c *codec.Coder) { m.Signature.Code(c) }

// AskTime asks every signer, by mail, or the leading replica for a ToldTime.
type AskTime struct{ Nonce trust.Hash }

// Kind implements Message.
func (*AskTime) Kind() Kind { return kindAskTime }

// Code implements codec.Value.
func (m *AskTime) Code(c *codec.Coder) { m.Nonce.Code(c) }

// ToldTime is a signer's clock, in Unix milliseconds, signed by its sealing key. A replica's is not signed.
type ToldTime struct {
	Nonce     trust.Hash
	Time      uint64
	Signature trust.Signature
}

// Kind implements Message.
func (*ToldTime) Kind() Kind { return kindToldTime }

// Code implements codec.Value.
func (m *ToldTime) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

func (m *ToldTime) codeSigned(c *codec.Coder) {
	m.Nonce.Code(c)
	codec.Uint(c, &m.Time)
}

// Statement is what the sender signs.
func (m *ToldTime) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("time", network, codec.Func(m.codeSigned))
}
