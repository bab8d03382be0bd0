package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// These bring a head before its roster. A source keeps nothing between them.

func init() {
	define[Ahead](16)
	define[AskFront](roster.MaxWants*roster.MaxWantBytes + 32)
	define[Front](4 << 20)
}

// Ahead says that the sender answers AskFront. It goes to a node that is far behind, and to all when a front opens an epoch.
type Ahead struct {
	// Height is that of the sender's newest checkpoint, of which it may lack pages itself.
	Height uint64
}

// Kind implements Message.
func (*Ahead) Kind() Kind { return 200 }

// Code implements codec.Value.
func (m *Ahead) Code(c *codec.Coder) { codec.Uint(c, &m.Height) }

// AskFront asks for the checkpoints above a height, and for some pages.
type AskFront struct {
	After uint64
	Wants []roster.Want
}

// Kind implements Message.
func (*AskFront) Kind() Kind { return 201 }

// Code implements codec.Value.
func (m *AskFront) Code(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.List(c, &m.Wants, roster.MaxWants)
}

// Front answers AskFront, from the newest checkpoint at which the sender has a wanted page. That is the last that it lists,
// or with none the asker's. A machine also sends it unasked to a contact that it refuses on that page.
type Front struct {
	Checkpoints []trust.Checkpoint
	roster.Proof
}

// Kind implements Message.
func (*Front) Kind() Kind { return 202 }

// Code implements codec.Value.
func (m *Front) Code(c *codec.Coder) {
	codec.List(c, &m.Checkpoints, MaxCheckpoints)
	m.Proof.Code(c)
}
