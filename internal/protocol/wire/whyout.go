package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[AskWhyOut](64)
	define[WhyOut](32)
}

// AskWhyOut asks a replica how the link's own identity went out of the roster, and whether a token could admit another.
type AskWhyOut struct {
	Tag uint64
	// Token, Uses and Expires are the Key and the limits of a trust.Grant.
	Token   trust.PublicKey
	Uses    uint32
	Expires uint64
}

// Kind implements Message.
func (*AskWhyOut) Kind() Kind { return 238 }

// Code implements codec.Value.
func (m *AskWhyOut) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Token.Code(c)
	codec.Uint(c, &m.Uses)
	codec.Uint(c, &m.Expires)
}

// WhyOut answers AskWhyOut, and proves nothing.
type WhyOut struct {
	Tag uint64
	// Admitted is the height of the admission that ended, or 0 if the replica knows of no end.
	Admitted uint64
	// Silence says that the signers ended the machine for its silence, and Over that it left or its term was over.
	Silence, Over bool
	// Spent says that the token is used up, withdrawn or expired.
	Spent bool
}

// Kind implements Message.
func (*WhyOut) Kind() Kind { return 239 }

// Code implements codec.Value.
func (m *WhyOut) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Uint(c, &m.Admitted)
	c.Bool(&m.Silence)
	c.Bool(&m.Over)
	c.Bool(&m.Spent)
}

// ReplyTo implements Reply.
func (m *WhyOut) ReplyTo() uint64 { return m.Tag }
