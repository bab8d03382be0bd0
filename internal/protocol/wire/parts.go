package wire

import "meshlock/internal/core/codec"

// MaxPart is the most bytes in a Part.
const MaxPart = 512 << 10

func init() {
	define[Allow](16)
	define[Part](MaxPart + 16)
}

// Allow asks for so many bytes of an answer, from an offset. At offset 0 it takes back the answer that is under way,
// and holds for the answers to come: one that is larger is cut into Parts. A node that never sends it gets them whole.
type Allow struct{ Offset, Bytes uint32 }

// Kind implements Message.
func (*Allow) Kind() Kind { return 32 }

// Code implements codec.Value.
func (m *Allow) Code(c *codec.Coder) {
	codec.Uint(c, &m.Offset)
	codec.Uint(c, &m.Bytes)
}

// A Part is some bytes of the frames that answer a Pull or a request for pages.
type Part struct {
	Offset uint32
	Bytes  []byte
	Last   bool
}

// Kind implements Message.
func (*Part) Kind() Kind { return 33 }

// Code implements codec.Value.
func (m *Part) Code(c *codec.Coder) {
	codec.Uint(c, &m.Offset)
	c.Bytes(&m.Bytes, MaxPart)
	c.Bool(&m.Last)
}
