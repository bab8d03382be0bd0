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
	head, denials, lock := se.view.Head(), se.view.Feed.Blocklist().Open(), se.voter.Standing().Lock
	if lock == nil {
		return attest.Sign(se.key, q, head, denials)
	}
	if slots, told := se.endedBy(&lock.Block); told && !se.askedBySigner(q) {
		return attest.SignEnding(se.key, q, head, denials, slots)
	}
	return attest.SignLocked(se.key, q, head, &lock.Block.Header, denials)
}

func (se *Sealer) askedBySigner(q wire.Question) bool {
	return slices.ContainsFunc(se.view.Head().Authority().Signers, func(other trust.Signer) bool { return attest.AskedBy(q, other.SealingKey) })
}

// endedBy returns the slots whose keys a block ends, beyond what the denials in an answer do. If they do not tell
// all, a machine must wait for that block, whose seal may not come until a replica does.
func (se *Sealer) endedBy(block *trust.Block) (slots []uint32, told bool) {
	entries, err := block.Entries()
	listing := se.view.Head().Settings().OldAgentsEnded
	for i := range entries {
		switch u := &entries[i].Update; u.Kind {
		case trust.KindChange:
			return nil, false
		case trust.KindRotate:
			if listing {
				slots = append(slots, u.Machine.Slot)
			}
		case trust.KindLeave:
			slots = append(slots, u.Machine.Slot)
		case trust.KindResume, trust.KindResumption:
		default:
			for item := range u.Items() {
				if ref, names := u.Ref(item); names && !se.view.Feed.Blocklist().BlocksSlot(ref.Slot) {
					slots = append(slots, ref.Slot)
				}
			}
		}
	}
	return slots, err == nil && (len(slots) == 0 || listing && len(slots) <= wire.MaxEnding)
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
