package signer

import (
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A change revokes the machines whose denials could not be sealed after it. The approvals of those revocations name no
// epoch, so every node takes them, even if a rival has voided the change and released the machines. Only the sender can
// tell. So it first learns another node's head, and while it hears no node it has nobody to send them to.

// soundingPatience is how long a roll call has, before the signer looks at what its links have shown.
const soundingPatience = 200 * time.Millisecond

// revokeUnlessVoid sends out the revocations of a change that has all its approvals.
func (s *Signer) revokeUnlessVoid(h *held) {
	if h.sounding || s.missing(h) > 0 || s.revokedAll(h) {
		return
	}
	h.sounding = true
	s.awaitLevel(s.feed.Sound(), false, func() {
		h.sounding = false
		if s.missing(h) > 0 || s.feed.FurthestKnown().Authority().Epoch >= h.Change.Authority.Epoch && !s.outlastsEpoch(h) {
			return
		}
		if err := s.sendRevocations(h); err != nil {
			s.env.Log().Warn("cannot send out the revocations of an approved change", "proposal", h.ID(), "error", err)
			h.end(ledger.Receipt{}, err)
		}
	})
}

// awaitLevel calls done once a quorum confirms the head. Failing that, a node with no later head must have been heard
// at two looks in a row, which gives the signer's other links time to show more.
func (s *Signer) awaitLevel(heard func() bool, heardBefore bool, done func()) {
	s.roll.Call(soundingPatience, func(err error) {
		if err == nil || heardBefore && heard() {
			done()
		} else {
			s.awaitLevel(heard, heard(), done)
		}
	})
}

// outlastsEpoch reports whether a change's revocations are still wanted after another change has come first. They are if
// its signers go all the same, unless their denials have ended or an approval has been discarded.
func (s *Signer) outlastsEpoch(h *held) bool {
	if h.Recovers() || slices.ContainsFunc(h.Approvals, func(a proposal.Approval) bool { return s.takenBack(h, h.Statements(), a) }) {
		return false
	}
	opening := &h.Proof[len(h.Proof)-1].Summary
	removed := opening.Authority.NewHandOvers(&h.Change.Authority)
	spares := func(id trust.SignerID) bool {
		ended := max(s.Denials().From(id), s.feed.FurthestKnown().Summary.DenialsFrom(id)) > opening.DenialsFrom(id)
		stays := s.state().Authority().Active(id) != nil && !s.Denials().Suspends(id)
		return stays || ended && (h.Release == nil || h.Release.Signer != id)
	}
	return len(removed) > 0 && !slices.ContainsFunc(removed, spares)
}
