package signer

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// voteOnEnd gives the signer's word that an admission from before a recovery has ended. A later
// one that the roster lacks may be of a rival chain, whose machines keep their keys.
func (b *base) voteOnEnd(link node.Link, m *wire.AskEnd) {
	head := b.state()
	if id, err := b.id(); err == nil && b.voter.Ready() && m.Target.Since() <= head.Summary.Recovered() && head.Gone(m.Target) {
		node.Send(link, &wire.EndVote{Tag: m.Tag, Vote: trust.Vote{Signer: id, Signature: b.cfg.Sealing.Sign(wire.EndStatement(head.Network, m.Target))}})
	}
}
