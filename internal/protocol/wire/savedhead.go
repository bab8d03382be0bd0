package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() { define[SavedHead](48) }

// SavedHead tells a signer that a majority of replicas has stored the log up to a head. It is a receipt that nobody asked for.
type SavedHead struct{ Head trust.Head }

// Kind implements Message.
func (*SavedHead) Kind() Kind { return 222 }

// Code implements codec.Value.
func (m *SavedHead) Code(c *codec.Coder) { m.Head.Code(c) }
