package signer

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A signer's removal ends its single-signer denials, so the others stand in for it and revoke those machines unasked. A discard speaks only
// of what came before it, and the same proposal may have been discarded long ago. So one stops this only if it
// was made once the removal was out. It is then recorded a second time, under a name for the denial that it waives.

func waiverOf(issuer trust.SignerID, target trust.Target) trust.Hash {
	return trust.HashOf("waived denial", &sighting{signer: issuer, target: target})
}

// standIn approves the revocation of a machine that another signer has denied.
func (s *Signer) standIn(issuer trust.SignerID, target trust.Target) {
	if !s.waived(issuer, target) {
		s.approveRevocation([]trust.Target{target}, s.approveAfresh)
	}
}

func (s *Signer) waived(issuer trust.SignerID, target trust.Target) bool {
	own, err := s.id()
	return err == nil && s.retracted(own, waiverOf(issuer, s.asLogged(target)))
}

// waive follows the discard of a proposal.
func (s *Signer) waive(own trust.SignerID, h *held) {
	if len(h.Machines) != 1 || !h.revokesOnly(h.Machines[0].Target()) {
		return
	}
	target := s.asLogged(h.Machines[0].Target())
	for _, issuer := range s.deniers(target) {
		due := s.theftOf(issuer) != nil || s.Denials().Suspends(issuer) || slices.Contains(s.stubborn.approved[issuer], target)
		if due && !s.waived(issuer, target) {
			s.addDiscard(own, waiverOf(issuer, target))
		}
	}
}

// deniers returns the signers whose single-signer denials of a machine this one enforces, or has seen in force.
func (s *Signer) deniers(target trust.Target) (ids []trust.SignerID) {
	same := func(other trust.Target) bool { return s.asLogged(other) == s.asLogged(target) }
	for id := range trust.SignerID(len(s.state().Authority().Signers)) {
		blocked, _ := s.Denials().SingleSigner(id)
		if slices.ContainsFunc(blocked, same) || slices.ContainsFunc(s.sightings, func(v *sighting) bool { return v.signer == id && same(v.target) }) {
			ids = append(ids, id)
		}
	}
	return ids
}
