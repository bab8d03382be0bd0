package feed

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// An open link does not show that a denial has arrived. So whoever takes one from a signer says so.

// Shared reports whether another node is known to hold each denial in force that this node's role has made, or started with.
func (b *board) Shared() bool {
	own := b.denials.Digest()
	if slices.ContainsFunc(b.peers, func(p *peer) bool { return p.denials != nil && *p.denials == own }) {
		clear(b.unconfirmed)
	}
	b.forgetEnded()
	return len(b.unconfirmed) == 0
}

func (b *board) forgetEnded() {
	maps.DeleteFunc(b.unconfirmed, func(id trust.Hash, _ bool) bool { return !b.denials.Enforces(id) })
}

// noteShared follows each denial that has been taken, or was known.
func (b *board) noteShared(from *peer, d *trust.Denial, news bool) {
	if from == nil && news {
		b.forgetEnded()
		b.unconfirmed[d.ID()] = true
	} else if from != nil && b.denials.Get(d.ID()) != nil {
		if _, signer := b.Sight().Authority().Find(from.Link.Peer()); signer {
			b.send(from, wire.Encode(&wire.Announcement{Denial: d.ID(), Stage: wire.AnnouncementTaken}))
		}
	}
}
