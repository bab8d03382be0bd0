package sim

import (
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// passes reports whether Intercept lets a message through. A message that offers or carries an object in chunks is also
// shown as the message that would have carried that object whole, so nothing gets past a test's censor by being large.
// Nor does a signed ring, or a denial for a door.
func (l *link) passes(message wire.Message) bool {
	intercept, from, to := l.world.Intercept, l.other.process.node, l.process.node
	if intercept == nil {
		return true
	}
	l.world.sender = l.other.process
	defer func() { l.world.sender = nil }()
	if door, is := message.(*wire.Door); is && !l.world.passesDenials(from, to, door.Denials) {
		return false
	}
	whole := standIn(message)
	return intercept(from, to, message) && (whole == nil || intercept(from, to, whole))
}

// Sender returns the run of a node that sent the frame which Intercept is being shown. That run may have ended since. It is nil for a datagram.
func (w *World) Sender() node.Env { return w.sender }

// standIn returns that whole message without its contents, or the ring without its signature, or nil.
func standIn(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.SignedRing:
		return m.Ringer
	case *wire.Manifest:
		switch m.Class {
		case wire.ClassDenial:
			return &wire.Announcement{Denial: m.Denial}
		case wire.ClassBlocks:
			blocks, _ := fetch.Outlined(m)
			return &wire.Blocks{Blocks: blocks}
		case wire.ClassPages:
			return &wire.Pages{}
		}
	}
	return nil
}
