package signer

import (
	"errors"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// ErrInflatedPardon means that a pardon would lift notices that are yet to be issued.
var ErrInflatedPardon = errors.New("the pardon covers more notices than this signer knows of")

var errLastRound = errors.New("a notice in the last round cannot be pardoned, and ends only if its signer is removed as stolen")

// checkRound refuses a pardon in a later round than blocker would give it. That is
// the last round among its machines, none of which may then be in its first.
func (s *Signer) checkRound(p *proposal.Proposal) error {
	if p.Round == trust.LastRound {
		return fmt.Errorf("%w: %w", ErrInflatedPardon, errLastRound)
	}
	if p.Round == 0 || s.state().Authority().Active(p.Pardoned) == nil { // a removed signer issues no more
		return nil
	}
	var last uint64
	for i := range p.Machines {
		k := &p.Machines[i]
		if !s.stillIn(k.Target()) { // its notices are dropped
			continue
		}
		round := s.currentRound(p.Pardoned, k.Target())
		if round == 0 {
			return fmt.Errorf("%w: none against %q was pardoned before", ErrInflatedPardon, k.Name)
		}
		last = max(last, round)
	}
	if uint64(p.Round) > last {
		return fmt.Errorf("%w: %d, where there can be %d", ErrInflatedPardon, uint64(p.Round)+1, last+1)
	}
	return nil
}

func (s *Signer) wasPardoned(id trust.SignerID, target trust.Target) bool {
	_, held := s.Notices().Round(trust.NoticePardon, id, target)
	return held
}

// currentRound is that of a signer's notice against a machine. A pardon also
// tells it, since the notice that follows may not have come here yet.
func (s *Signer) currentRound(id trust.SignerID, target trust.Target) uint64 {
	noticed, _ := s.Notices().Round(trust.NoticeRevoke, id, target)
	if pardoned, held := s.Notices().Round(trust.NoticePardon, id, target); held {
		return max(uint64(noticed), uint64(pardoned)+1)
	}
	return uint64(noticed)
}
