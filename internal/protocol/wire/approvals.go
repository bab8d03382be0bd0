package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages about approved denials that the log will not take.
const (
	kindSuspects Kind = 226 + iota
	kindCalledOff
)

func init() {
	define[Suspects](1 << 10)
	define[CalledOff](MaxBody)
}

// CalledOff answers a denial whose approval was taken back. The first block has that cancellation, and the last has a seal.
type CalledOff struct{ Blocks }

// Kind implements Message.
func (*CalledOff) Kind() Kind { return kindCalledOff }

// HeedsSuspects stands in the Running of a replica that reads Suspects, in place of the signature, which a replica of 0.10.0 leaves zero.
var HeedsSuspects = trust.Signature{1}

// Suspects tells a replica for which signers' updates the sender will not vote, because it enforces their overtaken removals.
// It replaces the last on its link.
type Suspects struct{ Signers []trust.SignerID }

// Code implements codec.Value.
func (m *Suspects) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Signers, trust.MaxActiveSigners, codec.Uint)
}

// Kind implements Message.
func (*Suspects) Kind() Kind { return kindSuspects }
