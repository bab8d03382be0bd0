package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// These are cheaper ways to fetch a roster than PullPages. Releases before 0.9.1 also used kinds 13, 16 and 17.

func init() {
	define[PullRun](8)
	define[Run](4 << 20)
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

// MaxChanged is the most entries in a Changed, and LeastChangeBytes is less than any of them takes.
const MaxChanged, LeastChangeBytes = 1 << 17, 20

// Changed comes before the Checkpoints that answer a Pull. It holds the newest checkpoint's entries, by rising slot,
// that the source knows to have changed above the height of the Pull.
type Changed struct{ Changes []roster.Change }

// Kind implements Message.
func (*Changed) Kind() Kind { return 212 }

// Code implements codec.Value.
func (m *Changed) Code(c *codec.Coder) { codec.List(c, &m.Changes, MaxChanged) }
