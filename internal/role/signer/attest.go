package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/wire"
)

// attest answers a machine that has lost state. A signer that may have lost as much says nothing.
func (s *Signer) attest(q wire.Question) *wire.Attestation {
	if s.checkAwake(); !s.knowsItsVotes() {
		return nil
	}
	if lock := s.voter.Standing().Lock; lock != nil && (s.askedBySigner(q) || s.shutsOutUndenied(&lock.Block)) {
		return attest.SignLocked(s.cfg.Sealing, q, s.state(), &lock.Block.Header, s.Denials().Open())
	}
	return attest.Sign(s.cfg.Sealing, q, s.state(), s.Denials().Open())
}

func (s *Signer) askedBySigner(q wire.Question) bool {
	return slices.ContainsFunc(s.state().Authority().Signers, func(other trust.Signer) bool { return attest.AskedBy(q, other.SealingKey) })
}

// shutsOutUndenied reports whether a block may end a machine that the denials in an answer do not.
// Only then must a machine wait for a locked block, whose seal may not come until a replica does.
func (s *Signer) shutsOutUndenied(block *trust.Block) bool {
	entries, err := block.Entries()
	talks := func(machine trust.Target) bool { return !s.Denials().Blocks(machine) }
	return err != nil || slices.ContainsFunc(entries, func(e trust.Entry) bool {
		return e.Update.Kind == trust.KindLeave || e.Update.Kind == trust.KindChange || slices.ContainsFunc(e.Update.Targets, talks)
	})
}

// askThroughMachines asks the other signers for their heads in the way that such a machine does, which needs no replica.
// The function that it returns ends the question, and reports whether a quorum has no later head than this signer.
func (s *Signer) askThroughMachines() (confirmed func() bool) {
	tally := attest.NewSignersTally(s.env.Entropy(), s.cfg.Sealing.Public())
	hear := func(answer *wire.Attestation) { tally.Add(s.verifier, &s.state().Sight, answer) }
	question := &wire.AskSigners{Question: tally.NextQuestion(), Flood: true}
	s.feed.AskSigners(question, hear)
	return func() bool {
		s.feed.AskSigners(nil, nil)
		if own := s.attest(question.Question); own != nil {
			hear(own)
		}
		return tally.Confirms(&s.state().Sight) && !s.trailsMost()
	}
}
