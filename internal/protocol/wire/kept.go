package wire

import "meshlock/internal/core/codec"

func init() { define[AskRemoval](8) }

// AskRemoval asks for the sealed removal that opened an epoch and kept machines. The answer is a Decree, or nothing.
type AskRemoval struct{ Epoch uint32 }

// Kind implements Message.
func (*AskRemoval) Kind() Kind { return 209 }

// Code implements codec.Value.
func (m *AskRemoval) Code(c *codec.Coder) { codec.Uint(c, &m.Epoch) }
