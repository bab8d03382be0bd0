package wire

import "meshlock/internal/core/codec"

// MaxInventory is more denials than can be open.
const MaxInventory = 1 << 16

func init() {
	define[Inventory](8*MaxInventory + 8)
	define[Even](0)
}

// A DenialName is the start of a denial's ID.
type DenialName [8]byte

// An Inventory names the sender's open denials, or in answer those of them that it lacks.
type Inventory struct {
	Wanted bool
	Names  []DenialName
}

// Kind implements Message.
func (*Inventory) Kind() Kind { return 34 }

// Code implements codec.Value.
func (m *Inventory) Code(c *codec.Coder) {
	c.Bool(&m.Wanted)
	codec.ListOf(c, &m.Names, MaxInventory, func(c *codec.Coder, name *DenialName) { c.Fixed(name[:]) })
}

// Even says that one end of a contact has the head and the denials that the other showed it.
type Even struct{}

// Kind implements Message.
func (*Even) Kind() Kind { return 38 }

// Code implements codec.Value.
func (*Even) Code(*codec.Coder) {}
