package vote

import (
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
)

// Attest answers a machine that has lost state. A signer that has not caught up may have lost as much, so it says nothing.
func (se *Sealer) Attest(q wire.Question) *wire.Attestation {
	se.CheckAwake()
	if !se.voter.Ready() {
		return nil
	}
	return se.cfg.Key.Attest(q, se.view.Head(), se.view.Denials().Open())
}

// VoteOnEnd gives the signer's word that an admission from before a recovery has ended. A later
// one that the roster lacks may be of a rival chain, whose machines keep their keys.
func (se *Sealer) VoteOnEnd(link node.Link, m *wire.AskEnd) {
	head := se.view.Head()
	if id, err := se.view.ID(); err == nil && se.voter.Ready() && m.Target.Since() <= head.Summary.Recovered() && head.Gone(m.Target) {
		node.Send(link, &wire.EndVote{Tag: m.Tag, Vote: trust.Vote{Signer: id, Signature: se.cfg.Key.End(m.Target)}})
	}
}

// observeHead tells the stamper where the signer stands. A lock is taken with the vote that could seal the next block.
func (se *Sealer) observeHead() {
	se.stamper.Observe(se.view.Head().Head(), se.voter.Ready() && se.voter.Standing().Lock == nil)
}

func (se *Sealer) publishStamps(stamps []stamp.Stamp) {
	id, err := se.view.ID()
	if err != nil || se.view.Head().Authority().Weight(id) == 0 {
		return // its stamps would not count
	}
	for i := range stamps {
		stamps[i].Signer = id
		stamps[i].Signature = se.cfg.Key.Stamp(&stamps[i])
	}
	se.cfg.Stamps.Add(stamps)
	for _, link := range se.mail.Links() {
		if mail.HasRoom(link) {
			node.Send(link, &wire.Stamps{List: stamps})
		}
	}
}
