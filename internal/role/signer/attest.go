package signer

import (
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/wire"
)

// attest answers a machine that has lost state. A signer that may have lost as much says nothing.
func (s *Signer) attest(q wire.Question) *wire.Attestation {
	if s.checkAwake(); !s.knowsItsVotes() {
		return nil
	}
	if lock := s.voter.Standing().Lock; lock != nil {
		return attest.SignLocked(s.cfg.Sealing, q, s.state(), &lock.Block.Header, s.Denials().Open())
	}
	return attest.Sign(s.cfg.Sealing, q, s.state(), s.Denials().Open())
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
