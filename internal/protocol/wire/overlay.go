package wire

import "meshlock/internal/core/codec"

func init() {
	define[Spare](0)
	define[DialBack](8)
	define[DialledBack](1)
}

// Spare says that the sender keeps this link without following it. Both ends then
// send a mark with each wave, and blocks only when they are pulled.
type Spare struct{}

// Kind implements Message.
func (*Spare) Kind() Kind { return 124 }

// Code implements codec.Value.
func (*Spare) Code(*codec.Coder) {}

// DialBack asks whether the sender can be dialled at the address that the roster has for its slot.
type DialBack struct{ Slot uint32 }

// Kind implements Message.
func (*DialBack) Kind() Kind { return 125 }

// Code implements codec.Value.
func (m *DialBack) Code(c *codec.Coder) { codec.Uint(c, &m.Slot) }

// DialledBack answers DialBack.
type DialledBack struct{ Reached bool }

// Kind implements Message.
func (*DialledBack) Kind() Kind { return 126 }

// Code implements codec.Value.
func (m *DialledBack) Code(c *codec.Coder) { c.Bool(&m.Reached) }
