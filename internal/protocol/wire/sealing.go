package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
)

// maxSealing leaves room for one block and a few quorums of signatures.
const maxSealing = trust.MaxBody + 64<<10

func init() {
	define[SealRequest](maxSealing)
	define[SealReply](maxSealing)
	define[RollCall](len(sealing.Nonce{}))
	define[RollReport](maxSealing)
}

// SealRequest asks a signer for a prepare, a commit or a status.
type SealRequest struct{ sealing.Request }

// SealReply answers a SealRequest.
type SealReply struct{ sealing.Reply }

// RollCall asks a signer where sealing stands.
type RollCall struct{ Nonce sealing.Nonce }

// RollReport answers a RollCall.
type RollReport struct{ sealing.Report }

// Kind implements Message.
func (*SealRequest) Kind() Kind { return 20 }

// Kind implements Message.
func (*SealReply) Kind() Kind { return 21 }

// Kind implements Message.
func (*RollCall) Kind() Kind { return 22 }

// Kind implements Message.
func (*RollReport) Kind() Kind { return 23 }

// Code implements codec.Value.
func (m *RollCall) Code(c *codec.Coder) { c.Fixed(m.Nonce[:]) }
