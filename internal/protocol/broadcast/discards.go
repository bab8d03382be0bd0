package broadcast

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// A discardSource finds the signed discard of an approval. A server's is its Store, and a machine's its denials.
type discardSource interface {
	DiscardOf(trust.Statement, trust.Vote) *trust.Update
}

// refute shows a peer why a denial that it has sent is void.
func (b *Board) refute(p *neighbour.Peer, d *trust.OldDenial) {
	if p.Link.Backlog() >= maxUnread {
		return
	}
	source, hasLog := b.store.(discardSource)
	if !hasLog {
		source = b.denials
	}
	statement := d.Statement(b.table.State().Network)
	for _, approval := range d.Approvals {
		if u := source.DiscardOf(statement, approval); u != nil {
			p.Link.SendFirst(wire.Encode(&wire.Discarded{Discard: *u}))
		}
	}
}

// TakeDiscard passes any news on to every link, since the void denial has gone the same way.
func (b *Board) TakeDiscard(from *neighbour.Peer, m *wire.Discarded) {
	l, now := b.links.Of(from), b.table.Env.Uptime()
	if now < l.doubts.until[m.Discard.Signer] {
		return
	}
	news, err := b.denials.AddDiscard(b.table.Verifier, &m.Discard)
	l.doubts.note(m.Discard.Signer, err, false, now)
	if !news {
		return
	}
	frame := wire.Encode(m)
	for _, p := range b.table.Peers() {
		if p != from {
			p.Link.SendFirst(frame)
		}
	}
	b.enforce(nil)
	b.keep(nil)
}
