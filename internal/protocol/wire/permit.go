package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A provisioning pipeline asks a signer for a join token. The link's key says
// which permit it holds.
const (
	kindTokenWanted Kind = 130 + iota
	kindTokenIssued
)

const maxTokenText = 4 << 10

func init() {
	define[TokenWanted](256)
	define[TokenIssued](maxTokenText + MaxReason + 16)
}

// TokenWanted asks for one token. An empty depot or lifetime means the permit's.
type TokenWanted struct {
	Uses    uint32
	Depot   string
	Seconds uint32
	// MemberFor and Idle are as in a trust.Life. A signer of 0.9.1 could not read them or the Owner, so the three are coded only if any is set.
	MemberFor, Idle uint32
	Owner           string
}

// Life returns that of the token.
func (m *TokenWanted) Life() trust.Life { return trust.Life{MemberFor: m.MemberFor, Idle: m.Idle} }

// Kind implements Message.
func (*TokenWanted) Kind() Kind { return kindTokenWanted }

// Code implements codec.Value.
func (m *TokenWanted) Code(c *codec.Coder) {
	codec.Uint(c, &m.Uses)
	c.String(&m.Depot, trust.MaxName)
	if codec.Uint(c, &m.Seconds); c.AtEnd() || !c.Decoding() && m.isPlain() {
		return
	}
	codec.Uint(c, &m.MemberFor)
	codec.Uint(c, &m.Idle)
	if c.String(&m.Owner, trust.MaxOwner); m.isPlain() {
		c.Reject("an empty life and owner are left out")
	}
}

func (m *TokenWanted) isPlain() bool { return m.Life() == (trust.Life{}) && m.Owner == "" }

// TokenIssued holds a token's secret text, or the reason why there is none.
type TokenIssued struct {
	Token, Reason string
	// Retry says that the reason will pass.
	Retry bool
}

// Kind implements Message.
func (*TokenIssued) Kind() Kind { return kindTokenIssued }

// Code implements codec.Value.
func (m *TokenIssued) Code(c *codec.Coder) {
	c.String(&m.Token, maxTokenText)
	c.String(&m.Reason, MaxReason)
	c.Bool(&m.Retry)
}
