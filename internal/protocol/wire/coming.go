package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Kind 204 ranks the downloads of agents of 0.8.0, and is skipped.

func init() {
	define[Coming](16)
	define[Announcement](40)
	define[Announced](2 << 20)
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

// An Announcement names a large denial, which is sent only to those that ask for it.
type Announcement struct {
	Denial trust.Hash
	Stage  AnnouncementStage
}

// An AnnouncementStage says where the sender of a Announcement stands.
type AnnouncementStage uint8

// The sender has the denial, asks for it, or knows of a machine in its depot that is downloading it.
const (
	AnnouncementHeld AnnouncementStage = iota
	AnnouncementWanted
	AnnouncementFetching
	// AnnouncementTaken tells a signer that a denial of any size has come from it.
	AnnouncementTaken
	// AnnouncementListWanted asks for the denial's Manifest.
	AnnouncementListWanted
)

// Kind implements Message.
func (*Announcement) Kind() Kind { return 36 }

// Code implements codec.Value.
func (m *Announcement) Code(c *codec.Coder) {
	m.Denial.Code(c)
	codec.Uint(c, &m.Stage)
}

// Announced answers one that has asked for a denial by its name, even if that denial has since shut it out.
type Announced struct{ Decree }

// Kind implements Message.
func (*Announced) Kind() Kind { return 37 }
