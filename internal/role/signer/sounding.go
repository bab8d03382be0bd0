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
// tell. So it first learns another node's head. A thief's removal cannot wait for that, since its approver may only be deaf.

// soundingPatience is how long a roll call has, before the signer looks at what its links have shown.
const soundingPatience = 200 * time.Millisecond

func (s *Signer) waitsForAHead(h *held) bool {
	return h.Kind == proposal.KindChange && !s.revokedAll(h) && !s.removesStolen(h.Change)
}

// sendOutUnlessVoid sends out the denials of a change that has all its approvals.
func (s *Signer) sendOutUnlessVoid(h *held) {
	if h.sounding || s.missing(h) > 0 {
		return
	}
	h.sounding = true
	s.awaitLevel(s.feed.Sound(), false, func() {
		h.sounding = false
		overtaken := s.feed.FurthestKnown().Authority().Epoch >= h.Change.Authority.Epoch
		if h.discarded || s.missing(h) > 0 || overtaken && !s.outlastsEpoch(h) {
			return
		}
		if err := s.sendOut(h); err != nil {
			s.env.Log().Warn("cannot send out the denials of an approved change", "proposal", h.ID(), "error", err)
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

// outlastsEpoch reports whether a removal stands after another change has come first.
// It does unless its signers' denials have ended, or an approval has been discarded.
func (s *Signer) outlastsEpoch(h *held) bool {
	if h.Recovers() || slices.ContainsFunc(h.Approvals, func(a proposal.Approval) bool { return s.takenBack(h, h.Statements(), a) }) {
		return false
	}
	opening := &h.Proof[len(h.Proof)-1].Summary
	removed := opening.Authority.NewHandOvers(&h.Change.Authority)
	spares := func(id trust.SignerID) bool {
		ended := max(s.Denials().From(id), s.feed.FurthestKnown().Summary.DenialsFrom(id)) > opening.DenialsFrom(id)
		return ended && (h.Release == nil || h.Release.Signer != id)
	}
	return len(removed) > 0 && !slices.ContainsFunc(removed, spares)
}
