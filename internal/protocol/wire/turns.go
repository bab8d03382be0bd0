package wire

import "meshlock/internal/core/codec"

func init() {
	define[Leaf](1)
	define[InTurns](1)
}

// Leaf tells a machine's parent, and the parent's twin, whether routine blocks may wait for the machine's turn.
// The receiver first passes on whatever it was holding back.
type Leaf struct{ Is bool }

// Kind implements Message.
func (*Leaf) Kind() Kind { return 216 }

// Code implements codec.Value.
func (m *Leaf) Code(c *codec.Coder) { c.Bool(&m.Is) }

// InTurns tells a leaf whether the heads that the sender passes on from now on have waited for the leaf's turn.
type InTurns struct{ Are bool }

// Kind implements Message.
func (*InTurns) Kind() Kind { return 217 }

// Code implements codec.Value.
func (m *InTurns) Code(c *codec.Coder) { c.Bool(&m.Are) }
