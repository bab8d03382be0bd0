package signer

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// A proposal can be valid, and yet do more or less than its approvers read. An operator's command is refused then.

// takeAsked is take for an operator.
func (s *Signer) takeAsked(p *proposal.Proposal, approve bool) (*held, error) {
	if p != nil && p.Kind != proposal.KindRevoke && len(p.Approvals) > 0 {
		merged, known, err := s.verifyCounted(p)
		if err == nil && (known == nil || known.Missing() > 0) {
			err = s.checkIntent(merged)
		}
		if err != nil {
			return nil, err
		}
	}
	return s.take(p, approve)
}

// checkIntent lets a stolen signer's removal and a recovery through, since neither can wait.
func (s *Signer) checkIntent(h *held) error {
	switch {
	case h.Kind == proposal.KindRevoke || s.settled(h):
	case h.Kind == proposal.KindRelease:
		r := h.Release
		if r.Before <= s.denialEpoch() && s.Denials().From(r.Signer) < r.Before && len(s.Denials().ReleasedBy(r)) == 0 {
			return fmt.Errorf("%w: it ends only revocations from before epoch %d, and this signer holds none of those, so run `meshlock signer release` again", trust.ErrWrongEpoch, r.Before)
		}
	case !h.EndsWait() && !s.removesStolen(h.Change):
		if open := s.completedBy(h.Change); len(open) > 0 {
			return fmt.Errorf("%w: fewer approvals would be needed after it, and the open proposal %s would take effect; first approve that, or have one of its approvers discard it",
				trust.ErrBadAuthority, strings.Join(open, ", and "))
		}
	}
	return nil
}

// completedBy returns the IDs of the revocations and releases that lack approvals now, and would have enough after a change.
func (s *Signer) completedBy(change *trust.Change) (ids []string) {
	next := &change.Authority
	for _, h := range s.proposals {
		staying := slices.DeleteFunc(h.approvers(), func(id trust.SignerID) bool { return next.Active(id) == nil })
		if h.Kind != proposal.KindChange && h.Missing() > 0 && len(staying) >= next.Approvals() {
			ids = append(ids, h.ID())
		}
	}
	return ids
}
