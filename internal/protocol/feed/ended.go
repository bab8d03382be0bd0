package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// endsIn returns, by identity, the index of the block in which each machine is revoked or leaves. It passes over the last block.
func endsIn(blocks []trust.SealedBlock) map[trust.PublicKey]int {
	ends := map[trust.PublicKey]int{}
	for i := range blocks[:len(blocks)-1] {
		entries, _ := blocks[i].Entries() // the node has replayed the block
		for _, e := range entries {
			for item, outcome := range e.Outcomes {
				if outcome.Refusal == 0 && outcome.Old != nil && e.Update.Ends(item) {
					ends[outcome.Old.Identity] = i
				}
			}
		}
	}
	return ends
}

// cutShort handles a peer that one of a batch's blocks ends, and that may read no later one. It returns false for any other peer.
// If this node lacks that block's seal, the peer is only told of the head, and learns of its end from a server.
func (ps *pusher) cutShort(p *peer, b *batch) bool {
	if len(b.blocks) == 1 || ps.stillListed(p) {
		return false
	}
	if b.ends == nil {
		b.ends = endsIn(b.blocks)
	}
	last, ended := b.ends[p.Link.Peer()]
	if !ended {
		return false
	}
	if blocks := b.blocks[:last+1]; !blocks[last].Seal.Empty() && !needsChunks(blocks) {
		p.Height = blocks[last].Header.Height
		ps.send(p, wire.Encode(&wire.Blocks{Blocks: withFewSeals(blocks)}))
	} else {
		ps.sendHave(p)
	}
	return true
}

// stillListed reports whether the head binds a peer's slot to its key. That spares decoding the blocks for nearly every peer.
func (st *station) stillListed(p *peer) bool {
	link, ok := p.Link.(memberLink)
	if !ok {
		return false
	}
	slot, proved := link.Member()
	key, entry := p.Link.Peer(), st.State().Roster.Entry(slot)
	return proved && entry.Occupied() && entry.Binding.Bound() && entry.Binding.Identity == [8]byte(key[:])
}
