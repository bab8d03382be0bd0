package signer

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
)

// reviewRivals votes to supersede the highest rival head of which the log has all. The feed calls it until none is left.
func (s *Signer) reviewRivals() {
	live := s.state()
	var wish *trust.Supersession
	for _, rival := range s.feed.Rivals() {
		if !s.sealer.Sound() || !live.Authority().HasRecords() {
			break
		}
		repeated := s.isAncestor(rival) || s.repeat(rival)
		if repeated && wish == nil {
			wish = &trust.Supersession{
				Stretches: lineage.Unsuperseded(live.Lineage(), rival.Lineage()), NextAddress: rival.Summary.Extension.NextAddress,
			}
		}
	}
	s.sealer.Supersede(wish)
}

// isAncestor reports whether a head is in the signer's own log. Its machines cannot tell that if the trail no longer lists its run.
func (s *Signer) isAncestor(rival *trust.State) bool {
	own, err := s.ledger.HeadAt(rival.Height())
	return err == nil && own == rival.Head()
}

// repeat approves the revocation of the machines that have gone on a rival branch, and ends the tokens, permits
// and approvals which that branch may have ended. It reports whether the log has all that the branch calls for.
func (s *Signer) repeat(rival *trust.State) bool {
	live := s.state()
	shared := lineage.SharedAtMost(live.Lineage(), rival.Lineage())
	s.approver.EndSharedEpoch(shared)
	tokensEnded := s.book.EndShared(shared)
	if ended := supersede.Ended(live, rival, s.bestCredential); len(ended) > 0 {
		s.approver.ApproveRevocation(ended[:min(len(ended), trust.MaxItems)], s.approver.ApproveUnasked)
		return false
	}
	return tokensEnded && len(supersede.Unrepeated(&live.Trail, &rival.Trail))+len(supersede.UnrepeatedTags(live, rival)) == 0 &&
		len(supersede.Undecided(live, rival, s.bestCredential)) == 0
}

// bestCredential returns the last real credential that the signer has had for an occupied slot, or else the stand-in.
func (s *Signer) bestCredential(slot uint32) *trust.Credential {
	if k := s.ledger.Known(slot); k != nil {
		return k
	}
	return s.ledger.Directory().Slot(slot)
}
