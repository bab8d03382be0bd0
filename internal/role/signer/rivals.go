package signer

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/view"
)

// reviewRivals votes to supersede the highest rival head of which the log has all. The feed calls it until none is left.
func (s *Signer) reviewRivals() {
	live := s.state()
	var supersedes *trust.Supersession
	for _, rival := range s.feed.Rivals() {
		if !s.sealer.Sound() || !live.Authority().HasRecords() {
			break
		}
		repeated := s.isAncestor(rival) || s.repeat(rival)
		if repeated && supersedes == nil {
			supersedes = &trust.Supersession{
				Stretches: lineage.Unsuperseded(live.Lineage(), rival.Lineage()), NextAddress: rival.Summary.Extension.NextAddress,
			}
		}
	}
	s.sealer.Supersede(supersedes)
}

// isAncestor reports whether a head is in the signer's own log. Its machines cannot tell that if the trail no longer lists its run.
func (s *Signer) isAncestor(rival *trust.State) bool {
	own, err := s.ledger.HeadAt(rival.Height())
	return err == nil && own == rival.Head()
}

// repeat approves the revocation of the machines that have gone on a rival branch, and withdraws the tokens and
// permits which that branch may have ended. It reports whether the log has all that the branch calls for.
func (s *Signer) repeat(rival *trust.State) bool {
	live := s.state()
	shared := lineage.SharedAtMost(live.Lineage(), rival.Lineage())
	s.endSharedEpoch(shared)
	s.discardShared(func(h *held) bool { return h.date.height <= shared })
	s.noteLostVouches(rival)
	tokensEnded := s.book.EndShared(shared)
	if ended := supersede.Ended(live, rival, s.view.BestCredential); len(ended) > 0 {
		if err := s.repeatRevocation(ended[:min(len(ended), trust.MaxItems)]); err != nil {
			s.env.Log().Warn("cannot repeat the revocations of another branch", "error", err)
		}
		return false
	}
	return tokensEnded && len(supersede.Unrepeated(&live.Trail, &rival.Trail)) == 0 && len(supersede.Undecided(live, rival, s.view.BestCredential)) == 0
}

// repeatRevocation approves what another branch has sealed. A sealed revocation stands, so no discard holds it back.
func (s *Signer) repeatRevocation(ended []trust.Target) error {
	id, err := s.view.ID()
	if err != nil {
		return err
	}
	p, err := s.Draft(Draft{Revoke: view.Retargeted(ended, s.view.AsLogged)})
	if err != nil {
		return err
	}
	if known := s.findHeld(digestOf(p)); known != nil && !known.discarded && known.approvedBy(id) {
		return nil
	}
	if _, err = s.take(p, true); err == nil {
		s.env.Log().Warn("approved a proposal for what is already enforced", "proposal", p.ID())
	}
	return err
}
