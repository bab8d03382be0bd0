package node

import (
	"net/netip"

	"meshlock/internal/protocol/wire"
)

// A Nesting says how the bytes of a nested link leave the node. See Env.Nest.
type Nesting struct {
	// Local and Remote are what the link reports.
	Local, Remote netip.AddrPort
	// Send gets each piece in a callback. The last one has End set, however the link ends.
	Send func(*wire.Spliced)
}

// An Inlet takes the pieces that arrive for a nested link. Whoever carries them is not trusted:
// a piece that was changed, repeated or left out closes the link.
type Inlet interface {
	Take(*wire.Spliced)
	// Cut closes the link with a cause, once it has read what it was given.
	Cut(cause error)
}
