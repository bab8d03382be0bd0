package wire

import "meshlock/internal/core/codec"

func init() {
	define[AskReinstated](16)
	define[Reinstated](1 << 10)
}

// AskReinstated asks a replica for the current credential of the link's own identity, on behalf of a machine that was revoked.
// The answer proves nothing.
type AskReinstated struct{ Tag uint64 }

// Kind implements Message.
func (*AskReinstated) Kind() Kind { return 236 }

// Code implements codec.Value.
func (m *AskReinstated) Code(c *codec.Coder) { codec.Uint(c, &m.Tag) }

// Reinstated answers AskReinstated. Unlike a Found, it may go to a machine that is out.
type Reinstated struct{ Found }

// Kind implements Message.
func (*Reinstated) Kind() Kind { return 237 }
