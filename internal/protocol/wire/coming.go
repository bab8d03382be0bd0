package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[Coming](16)
	define[Announcement](40)
}

// Coming says that the blocks up to a height are large, and that the sender has them.
type Coming struct {
	Height uint64
	// Bytes is about their size.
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

// The stages.
const (
	// AnnouncementHeld says that the sender has the denial.
	AnnouncementHeld AnnouncementStage = 0
	// AnnouncementTaken tells a signer that a denial of any size has come from it.
	AnnouncementTaken AnnouncementStage = 3
	// AnnouncementListWanted asks for the denial's Manifest.
	AnnouncementListWanted AnnouncementStage = 4
)

// Kind implements Message.
func (*Announcement) Kind() Kind { return 36 }

// Code implements codec.Value.
func (m *Announcement) Code(c *codec.Coder) {
	m.Denial.Code(c)
	codec.Uint(c, &m.Stage)
}
