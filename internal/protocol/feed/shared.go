package feed

import "slices"

// sharing finds out whether the last denial of this node's own role has reached any other node. An open
// link does not show that, but a mark does whose digest is one that this node has had since.
type sharing struct {
	// digests is nil once that is known.
	digests map[[8]byte]bool
}

// Shared reports whether another node is known to hold the denials that this node's role has made in this run.
func (b *board) Shared() bool {
	b.compareShared()
	return b.sharing.digests == nil
}

func (b *board) compareShared() {
	if s := &b.sharing; s.digests != nil {
		s.digests[b.denials.Digest()] = true
		if slices.ContainsFunc(b.peers, func(p *peer) bool { return p.denials != nil && s.digests[*p.denials] }) {
			s.digests = nil
		}
	}
}

// noteShared follows each new denial. A signer that has sent some gets a mark for them.
func (b *board) noteShared(from *peer) {
	if from == nil {
		b.sharing.digests = map[[8]byte]bool{}
	} else if _, signer := b.Sight().Authority().Find(from.link.Peer()); signer && !from.owesReceipt {
		from.owesReceipt = true
		b.env.After(denialsSettle/4, func() {
			if from.owesReceipt = false; b.byLink[from.link] == from {
				b.sendHave(from)
			}
		})
	}
	if b.sharing.digests != nil {
		b.sharing.digests[b.denials.Digest()] = true
	}
}
