package wire

import (
	"meshlock/internal/core/chain"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages that show by hashes whether one head descends from another.
const (
	kindAskDescent Kind = 160 + iota
	kindDescent
	kindAskAncestry
	kindAncestry
	kindHealVote
)

// MaxAncestry is the most headers in one Ancestry.
const MaxAncestry = 1 << 15

func init() {
	define[AskDescent](32)
	define[Descent](2 << 10)
	define[AskAncestry](64)
	define[Ancestry](MaxBody)
	define[HealVote](128 << 10)
}

// AskDescent asks a server for the proof of its block at the height Of, against its head at the later height At.
type AskDescent struct{ Of, At uint64 }

// Code implements codec.Value.
func (m *AskDescent) Code(c *codec.Coder) {
	codec.Uint(c, &m.Of)
	codec.Uint(c, &m.At)
}

// Descent answers an AskDescent, which it repeats. The Proof is empty if the server can make none.
type Descent struct {
	AskDescent
	Proof chain.Proof
}

// Code implements codec.Value.
func (m *Descent) Code(c *codec.Coder) {
	m.AskDescent.Code(c)
	m.Proof.Code(c)
}

// AskAncestry asks for the headers that lead to a head which the receiver has shown, from above the asker's own height.
type AskAncestry struct {
	Head  trust.Head
	After uint64
}

// Code implements codec.Value.
func (m *AskAncestry) Code(c *codec.Coder) {
	m.Head.Code(c)
	codec.Uint(c, &m.After)
}

// Ancestry answers an AskAncestry with consecutive headers, the lowest first.
type Ancestry struct{ Headers []trust.Header }

// Code implements codec.Value.
func (m *Ancestry) Code(c *codec.Coder) { codec.List(c, &m.Headers, MaxAncestry) }

// HealVote is the heal that a signer wants sealed next, with its own vote alone. It replaces that signer's last, and nil withdraws that.
// A vote for a trust.HealOf some subject replaces only the last for that subject.
type HealVote struct{ Heal *trust.Heal }

// Code implements codec.Value.
func (m *HealVote) Code(c *codec.Coder) { codec.Optional(c, &m.Heal) }

// Kind implements Message.
func (*AskDescent) Kind() Kind { return kindAskDescent }

// Kind implements Message.
func (*Descent) Kind() Kind { return kindDescent }

// Kind implements Message.
func (*AskAncestry) Kind() Kind { return kindAskAncestry }

// Kind implements Message.
func (*Ancestry) Kind() Kind { return kindAncestry }

// Kind implements Message.
func (*HealVote) Kind() Kind { return kindHealVote }
