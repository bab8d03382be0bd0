package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Coming](16)
	define[Fetcher](8)
	define[Rumour](40)
	define[Rumoured](2 << 20)
}

// Coming says that the blocks up to a height are large, and that the sender has them or is downloading them.
type Coming struct {
	Height uint64
	// Bytes is about their size, or zero if it has yet to get them.
	Bytes uint32
}

// Kind implements Message.
func (*Coming) Kind() Kind { return 35 }

// Code implements codec.Value.
func (m *Coming) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	codec.Uint(c, &m.Bytes)
}

// Fetcher goes before the Coming that tells a depot of a download. Of two downloads, that with the lower Precedence goes on.
type Fetcher struct{ Precedence uint32 }

// Kind implements Message.
func (*Fetcher) Kind() Kind { return 204 }

// Code implements codec.Value.
func (m *Fetcher) Code(c *codec.Coder) { codec.Uint(c, &m.Precedence) }

// A Rumour names a large denial, which is sent only to those that ask for it.
type Rumour struct {
	Denial trust.Hash
	Stage  RumourStage
}

// A RumourStage says where the sender of a Rumour stands.
type RumourStage uint8

// The sender has the denial, asks for it, or knows of a machine in its depot that is downloading it.
const (
	RumourHeld RumourStage = iota
	RumourWanted
	RumourFetching
	// RumourTaken tells a signer that a denial of any size has come from it.
	RumourTaken
)

// Kind implements Message.
func (*Rumour) Kind() Kind { return 36 }

// Code implements codec.Value.
func (m *Rumour) Code(c *codec.Coder) {
	m.Denial.Code(c)
	codec.Uint(c, &m.Stage)
}

// Rumoured answers one that has asked for a denial by its name, even if that denial has since shut it out.
type Rumoured struct{ Decree }

// Kind implements Message.
func (*Rumoured) Kind() Kind { return 37 }
