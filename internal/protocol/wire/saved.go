package wire

import "meshlock/internal/core/codec"

// Brief is a bit of a Submit's tag. It says that the sender follows the log, and so will get a large block from its depot.
const Brief = 1 << 48

func init() { define[Saved](24) }

// Saved is the Receipt for a Brief request whose Proof would be large. It names the block, which the sender must see for itself.
type Saved struct{ Tag, Height uint64 }

// Kind implements Message.
func (*Saved) Kind() Kind { return 39 }

// ReplyTo implements Reply.
func (m *Saved) ReplyTo() uint64 { return m.Tag }

// Code implements codec.Value.
func (m *Saved) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Uint(c, &m.Height)
}
