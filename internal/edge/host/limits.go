package host

import (
	"cmp"
	"errors"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/wire"
)

// Limits bound what other nodes can cost a Host. A zero field has its default.
type Limits struct {
	// Links caps accepted links. The default is nine tenths of the files that
	// the process may open, which leaves room for storage and for dialling.
	Links int
	// Dials caps the dials under way. Others spend their time waiting for a turn. The default is 1,024.
	Dials int
	// Backlog caps the bytes queued on one link. The default is 32 MiB. Unsent
	// answers to one address, on all its links, may come to twice that, and
	// all that is unsent to strangers to four times that.
	Backlog int
	// Intake caps the bytes in frames that wait for the node and, apart from
	// those, the bytes in frames that are half read. The default is 32 MiB.
	// Of the frames that wait, one address's count as half of it at most.
	Intake int
	// Handshake is how long a link that is opening may be silent. The default is 5 s.
	// That doubles for a patient dial, and for a caller whose greeting has been answered.
	// It must be open after handshakeSteps times Handshake.
	Handshake time.Duration
	// Stall is how long a write, a half-sent frame or the first frame of an
	// accepted link may keep the Host waiting. The default is 20 s.
	Stall time.Duration
}

const (
	maxLinks      = 100_000   // whatever the limit on open files
	maxProbes     = 1024      // waiting to be handled, and to be sent
	linkIntake    = 256 << 10 // one link's bytes that may wait for the node
	frameOverhead = 256       // charged for each frame, so tiny ones count
	slowestByte   = time.Millisecond
	closeGrace    = 2 * time.Second

	// On a full uplink each flight of a handshake may take seconds, and starting again only fills it further.
	handshakeSteps = 3
	// A piece is the unit in which ordinary bytes are reported read.
	piece = recordSize
	// leastWindow is how many may always be unread: a quarter of a second at 1 Mbit/s, and above TCP's first window.
	leastWindow = 2 * piece
	// longQueue is the wait beyond a path's own delay at which the window shrinks.
	longQueue = 100 * time.Millisecond
)

// The reasons for which a Host closes a link.
var (
	ErrBacklog  = errors.New("the other end is not reading: too much is queued")
	ErrStalled  = errors.New("the other end stalled")
	ErrCrowded  = errors.New("closed to make room for other links")
	ErrWrongKey = errors.New("the other end has the wrong key")
)

func (l *Limits) fillDefaults() {
	l.Links = cmp.Or(l.Links, defaultLinks())
	l.Dials = cmp.Or(l.Dials, 1024)
	l.Backlog = cmp.Or(l.Backlog, 4*wire.MaxBody)
	l.Intake = cmp.Or(l.Intake, 4*wire.MaxBody)
	l.Handshake = cmp.Or(l.Handshake, 5*time.Second)
	l.Stall = cmp.Or(l.Stall, 20*time.Second)
}

// RoomForDials is how many a process that accepts few links can have under way.
func RoomForDials() int { return defaultLinks() / 2 }

func defaultLinks() int { return min(sockets.MaxOpen()/10*9, maxLinks) }
