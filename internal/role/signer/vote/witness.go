package vote

import (
	"slices"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
)

// Attest answers a machine that has lost state. A signer that may have lost as much says nothing.
func (se *Sealer) Attest(q wire.Question) *wire.Attestation {
	if se.CheckAwake(); !se.knowsItsVotes() {
		return nil
	}
	if lock := se.voter.Standing().Lock; lock != nil && (se.askedBySigner(q) || se.shutsOutUndenied(&lock.Block)) {
		return attest.SignLocked(se.key, q, se.view.Head(), &lock.Block.Header, se.view.Feed.Blocklist().Open())
	}
	return attest.Sign(se.key, q, se.view.Head(), se.view.Feed.Blocklist().Open())
}

func (se *Sealer) askedBySigner(q wire.Question) bool {
	return slices.ContainsFunc(se.view.Head().Authority().Signers, func(other trust.Signer) bool { return attest.AskedBy(q, other.SealingKey) })
}

// shutsOutUndenied reports whether a block may end a machine that the denials in an answer do not.
// Only then must a machine wait for a locked block, whose seal may not come until a replica does.
func (se *Sealer) shutsOutUndenied(block *trust.Block) bool {
	entries, err := block.Entries()
	talks := func(machine trust.Target) bool { return !se.view.Denials().Blocks(machine) }
	return err != nil || slices.ContainsFunc(entries, func(e trust.Entry) bool {
		return e.Update.Kind == trust.KindLeave || e.Update.Kind == trust.KindChange || slices.ContainsFunc(e.Update.Targets, talks)
	})
}

// AskThroughMachines asks the other signers for their heads in the way that such a machine does, which needs no replica.
// The function that it returns ends the question, and reports whether a quorum has no later head than this signer.
func (se *Sealer) AskThroughMachines() (confirmed func() bool) {
	tally := attest.NewSignersTally(se.env.Entropy(), se.view.SealingKey)
	hear := func(answer *wire.Attestation) { tally.Add(se.view.Verifier, &se.view.Head().Sight, answer) }
	question := &wire.AskSigners{Question: tally.NextQuestion(), Flood: true}
	se.view.Feed.AskSigners(question, hear)
	return func() bool {
		se.view.Feed.AskSigners(nil, nil)
		if own := se.Attest(question.Question); own != nil {
			hear(own)
		}
		return tally.Confirms(&se.view.Head().Sight) && !se.view.TrailsMost()
	}
}

// VoteOnEnd gives the signer's word that an admission from before a recovery has ended. A later
// one that the roster lacks may be of a rival chain, whose machines keep their keys.
func (se *Sealer) VoteOnEnd(link node.Link, m *wire.AskEnd) {
	head := se.view.Head()
	if id, err := se.view.ID(); err == nil && se.voter.Ready() && m.Target.Since() <= head.Summary.Recovered() && head.Gone(m.Target) {
		node.Send(link, &wire.EndVote{Tag: m.Tag, Vote: trust.Vote{Signer: id, Signature: se.key.Sign(wire.EndStatement(head.Network, m.Target))}})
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
		stamps[i].Signature = se.key.Sign(stamps[i].Statement(se.view.Head().Network))
	}
	se.cfg.Stamps.Add(stamps)
	se.cfg.Stamps.Keep(se.env)
	for _, link := range se.view.Replicas() {
		if !mail.Congested(link) {
			node.Send(link, &wire.Stamps{List: stamps})
		}
	}
}
