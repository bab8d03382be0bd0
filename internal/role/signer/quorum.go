package signer

import (
	"fmt"

	"meshlock/internal/core/proposal"
)

// quorumProblem says which approved change checkQuorum holds back, if any.
func (s *Signer) quorumProblem() string {
	for _, h := range s.proposals {
		if !h.started || h.discarded || h.Kind != proposal.KindChange || h.Recovers() || s.settled(h) {
			continue
		}
		if err := s.health.CheckQuorum(&h.Change.Authority); err != nil {
			return fmt.Sprintf("proposal %s is approved, but not sealed: %v", h.ID(), err)
		}
	}
	return ""
}

// resumeChanges follows each word of a replica on who runs.
func (s *Signer) resumeChanges() {
	for _, h := range s.proposals {
		if h.started && h.change == nil {
			s.submitChange(h)
		}
	}
}
