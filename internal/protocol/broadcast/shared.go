package broadcast

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// An open link does not show that a denial has arrived. So whoever takes one from a signer says so.

// Shared reports whether another node is known to hold each denial in force that this node's role has made, or started with.
func (b *Board) Shared() bool {
	own := b.denials.Digest()
	if slices.ContainsFunc(b.table.Peers(), func(p *neighbour.Peer) bool { return p.Marked && b.links.Of(p).digest == own }) {
		clear(b.unconfirmed)
	}
	b.forgetEnded()
	return len(b.unconfirmed) == 0
}

func (b *Board) forgetEnded() {
	maps.DeleteFunc(b.unconfirmed, func(id trust.Hash, _ bool) bool { return !b.denials.Enforces(id) })
}

// noteShared follows each denial that has been taken, or was known.
func (b *Board) noteShared(from *neighbour.Peer, d trust.Denial, news bool) {
	if from == nil && news {
		b.unconfirmed[d.ID()] = true
	} else if from != nil {
		if _, signer := b.table.Sight().Authority().Find(from.Link.Peer()); signer && b.denials.Get(d.ID()) != nil {
			b.table.Send(from, wire.Encode(&wire.Announcement{Denial: d.ID(), Stage: wire.AnnouncementTaken}))
		}
	}
}

// Confirm notes that another node has said that it holds a denial.
func (b *Board) Confirm(id trust.Hash) {
	if d := b.denials.Get(id); d != nil { // the ID may be that of its twin
		delete(b.unconfirmed, d.ID())
	}
}
