package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// These are cheaper ways to fetch a roster than PullPages. Kind 13 announced them to 0.5.0.

func init() {
	define[PullRun](8)
	define[Run](4 << 20)
	define[PullChanges](PagesPerPull*roster.PageChecksumBytes + 16)
	define[Changes](2 << 20)
	define[Changed](MaxBody)
}

// PullRun asks for all of PagesPerPull pages, starting at First.
type PullRun struct{ First uint32 }

// Kind implements Message.
func (*PullRun) Kind() Kind { return 14 }

// Code implements codec.Value.
func (m *PullRun) Code(c *codec.Coder) { codec.Uint(c, &m.First) }

// Run answers PullRun.
type Run struct{ roster.Run }

// Kind implements Message.
func (*Run) Kind() Kind { return 15 }

// PullChanges asks for the entries of PagesPerPull pages, starting at First,
// that may differ from the asker's own.
type PullChanges struct {
	First     uint32
	Checksums []byte
}

// Kind implements Message.
func (*PullChanges) Kind() Kind { return 16 }

// Code implements codec.Value.
func (m *PullChanges) Code(c *codec.Coder) {
	codec.Uint(c, &m.First)
	c.Bytes(&m.Checksums, PagesPerPull*roster.PageChecksumBytes)
}

// Changes answers PullChanges.
type Changes struct{ Changes []roster.Change }

// Kind implements Message.
func (*Changes) Kind() Kind { return 17 }

// Code implements codec.Value.
func (m *Changes) Code(c *codec.Coder) { codec.List(c, &m.Changes, PagesPerPull*roster.PageSlots) }

// MaxChanged is the most entries in a Changed, and LeastChangeBytes is less than any of them takes.
const MaxChanged, LeastChangeBytes = 1 << 17, 20

// Changed comes before the Checkpoints that answer a Pull. It holds the newest checkpoint's entries, by rising slot,
// that the source knows to have changed above the height of the Pull.
type Changed struct{ Changes []roster.Change }

// Kind implements Message.
func (*Changed) Kind() Kind { return 212 }

// Code implements codec.Value.
func (m *Changed) Code(c *codec.Coder) { codec.List(c, &m.Changes, MaxChanged) }
