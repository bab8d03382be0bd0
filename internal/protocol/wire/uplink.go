package wire

import "meshlock/internal/core/codec"

// Messages by which a depot's machines leave its uplink to one owner. They go along the tree, and programs of 0.9.1 skip them.
const (
	kindAskPermit Kind = 184 + iota
	kindPermit
	kindSeek
)

func init() {
	define[AskPermit](16)
	define[Permit](16)
	define[Seek](16)
}

// An Outing is what a machine wants to cross its depot's uplink for.
type Outing uint8

// The outings.
const (
	// ToPing is one round of pings.
	ToPing Outing = iota
	// ToDial is one link.
	ToDial
	// ToHail asks the machine's peers whether they have more. Any that has may dial.
	ToHail
	// ToFetch asks a node outside for its newer head, on a link that is open.
	ToFetch
	// Outings counts them.
	Outings
)

// AskPermit goes up the tree to the uplink's owner.
type AskPermit struct {
	Tag uint32
	For Outing
}

// Code implements codec.Value.
func (m *AskPermit) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	if codec.Uint(c, &m.For); m.For >= Outings {
		c.Reject("unknown outing")
	}
}

// Permit answers the AskPermit that had the same tag.
type Permit struct {
	Tag     uint32
	Granted bool
}

// Code implements codec.Value.
func (m *Permit) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	c.Bool(&m.Granted)
}

// Seek tells a source that traffic waits for the entry which a slot has at a height.
// The source pushes what it is holding for the next wave, and passes the message up if that is not enough.
type Seek struct {
	Slot   uint32
	Height uint64
}

// Code implements codec.Value.
func (m *Seek) Code(c *codec.Coder) {
	codec.Uint(c, &m.Slot)
	codec.Uint(c, &m.Height)
}

// Kind implements Message.
func (*AskPermit) Kind() Kind { return kindAskPermit }

// Kind implements Message.
func (*Permit) Kind() Kind { return kindPermit }

// Kind implements Message.
func (*Seek) Kind() Kind { return kindSeek }
