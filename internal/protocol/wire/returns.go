package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const kindReturnVote Kind = 82

func init() { define[ReturnVote](128) }

// ReturnVote is mailed by a signer whose clock shows that a ticket is due back.
type ReturnVote struct {
	Return trust.TicketReturn
	// Signature is the sealing key's, of the return's statement.
	Signature trust.Signature
}

// Kind implements Message.
func (*ReturnVote) Kind() Kind { return kindReturnVote }

// Code implements codec.Value.
func (m *ReturnVote) Code(c *codec.Coder) {
	m.Return.Code(c)
	m.Signature.Code(c)
}
