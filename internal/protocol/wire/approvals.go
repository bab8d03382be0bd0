package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const kindSuspects Kind = 231

func init() { define[Suspects](1 << 10) }

// Suspects tells a replica for which signers' updates the sender will not vote, because it enforces their overtaken removals.
// It replaces the last on its link.
type Suspects struct{ Signers []trust.SignerID }

// Code implements codec.Value.
func (m *Suspects) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Signers, trust.MaxActiveSigners, codec.Uint)
}

// Kind implements Message.
func (*Suspects) Kind() Kind { return kindSuspects }
