package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages between servers that lack blocks which nobody has.
const (
	kindLanding Kind = 140 + iota
	kindAskLanding
	kindAskLandingPages
	kindGoAhead
	kindAskCredential
)

func init() {
	define[Landing](trust.MaxBody)
	define[AskLanding](32)
	define[AskLandingPages](32)
	define[GoAhead](trust.MaxBody)
	define[AskCredential](0)
}

// Landing says that the sender has the checkpoint and roster of a height, unless that is
// 0. Order is an approved recovery, if it knows one. The receiver verifies both.
type Landing struct {
	Height uint64
	Order  *trust.Update
}

// Code implements codec.Value.
func (m *Landing) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	codec.Optional(c, &m.Order)
}

// AskLanding asks for the Checkpoints from after one height up to a Landing's.
type AskLanding struct{ Height, After uint64 }

// Code implements codec.Value.
func (m *AskLanding) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	codec.Uint(c, &m.After)
}

// AskLandingPages asks for PagesPerPull Pages of a Landing's roster.
type AskLandingPages struct {
	Height uint64
	First  uint32
}

// Code implements codec.Value.
func (m *AskLandingPages) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	codec.Uint(c, &m.First)
}

// GoAhead answers a signer's roll call, from one whose operator has just backed an
// approved recovery. The nonce keeps an old recovery from ending a later wait.
type GoAhead struct {
	Order     trust.Update
	Signature trust.Signature
}

// Code implements codec.Value.
func (m *GoAhead) Code(c *codec.Coder) {
	m.Order.Code(c)
	m.Signature.Code(c)
}

// Statement is what the sealing key signs.
func (m *GoAhead) Statement(network trust.Hash, nonce [32]byte) trust.Statement {
	return trust.NewStatement("go ahead", network, codec.Func(func(c *codec.Coder) {
		c.Fixed(nonce[:])
		m.Order.Code(c)
	}))
}

// AskCredential asks a machine for its own, as Found. It answers only a signer or replica.
type AskCredential struct{}

// Code implements codec.Value.
func (*AskCredential) Code(*codec.Coder) {}

// Kind implements Message.
func (*AskCredential) Kind() Kind { return kindAskCredential }

// Kind implements Message.
func (*Landing) Kind() Kind { return kindLanding }

// Kind implements Message.
func (*AskLanding) Kind() Kind { return kindAskLanding }

// Kind implements Message.
func (*AskLandingPages) Kind() Kind { return kindAskLandingPages }

// Kind implements Message.
func (*GoAhead) Kind() Kind { return kindGoAhead }
