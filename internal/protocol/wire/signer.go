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
	kindRetractions
	kindAskRetractions
	_ // in use in 0.8.0
	kindDiscards
)

const (
	// maxMail leaves room for a roll call's report with its locked block.
	maxMail = trust.MaxBody + 128<<10
	// MaxHoldings is the most proposals that one Holdings may list.
	MaxHoldings = 4096
	// MaxProposed is the size of the largest proposal that is mailed, in bytes.
	MaxProposed = trust.MaxBody
	// MaxRetractions is the most proposals that one Retractions may list.
	MaxRetractions = 256
)

func init() {
	define[Mail](maxMail + 128)
	define[Proposed](MaxProposed)
	define[Holdings](trust.MaxBody)
	define[Drained](16)
	define[Present](len(trust.Signature{}))
	define[AskTime](len(trust.Hash{}))
	define[ToldTime](128)
	define[Retractions](MaxRetractions*len(trust.Hash{}) + 128)
	define[AskRetractions](0)
	define[Discards](MaxRetractions*128 + 16)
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

// Retractions lists the proposals of which a signer has taken its approval back,
// the oldest first. It is signed by that signer's sealing key, so any other can
// pass it on, and it replaces any of a lower version.
type Retractions struct {
	Signer    trust.SignerID
	Version   uint64
	Proposals []trust.Hash
	Signature trust.Signature
}

// Kind implements Message.
func (*Retractions) Kind() Kind { return kindRetractions }

// Code implements codec.Value.
func (m *Retractions) Code(c *codec.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

func (m *Retractions) codeSigned(c *codec.Coder) {
	codec.Uint(c, &m.Signer)
	codec.Uint(c, &m.Version)
	codec.List(c, &m.Proposals, MaxRetractions)
}

// Statement is what the signer signs.
func (m *Retractions) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("retractions", network, codec.Func(m.codeSigned))
}

// A Discard is one act of taking an approval back, signed by the signer's sealing key. Only the same with Undone replaces it.
type Discard struct {
	Proposal trust.Hash
	// Serial tells it from other discards of that proposal.
	Serial uint64
	// Undone says that the approval has been given again since.
	Undone    bool
	Signature trust.Signature
}

// Code implements codec.Value.
func (d *Discard) Code(c *codec.Coder) {
	d.codeSigned(c)
	d.Signature.Code(c)
}

func (d *Discard) codeSigned(c *codec.Coder) {
	d.Proposal.Code(c)
	codec.Uint(c, &d.Serial)
	c.Bool(&d.Undone)
}

// Statement is what the signer signs.
func (d *Discard) Statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("discard", network, codec.Func(d.codeSigned))
}

// Discards are some of one signer's, which the receiver adds to those that it has.
type Discards struct {
	Signer   trust.SignerID
	Discards []Discard
}

// Kind implements Message.
func (*Discards) Kind() Kind { return kindDiscards }

// Code implements codec.Value.
func (m *Discards) Code(c *codec.Coder) {
	codec.Uint(c, &m.Signer)
	codec.List(c, &m.Discards, MaxRetractions)
}

// AskRetractions asks every signer for all the Retractions and Discards that it holds.
type AskRetractions struct{}

// Kind implements Message.
func (*AskRetractions) Kind() Kind { return kindAskRetractions }

// Code implements codec.Value.
func (*AskRetractions) Code(*codec.Coder) {}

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
