package wire

import "meshlock/internal/core/codec"

func init() { define[Unsure](1) }

// Unsure says whether the sender has just started or woken, and has yet to hear from outside what it missed.
type Unsure struct{ Still bool }

// Kind implements Message.
func (*Unsure) Kind() Kind { return 203 }

// Code implements codec.Value.
func (m *Unsure) Code(c *codec.Coder) { c.Bool(&m.Still) }
