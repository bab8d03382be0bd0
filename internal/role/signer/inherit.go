package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// Nobody takes a removed key's word for a new notice, so a notice that rests on
// one spreads no further, and cannot be sealed. Current signers who verified it
// in time give it their own word.
//
// A lone notice passes only to the heir. If any holder could take it over, a
// thief could show each a different budget's worth.

// inheritSoon has inherit run outside the callback that changed the head, the notices or the proposals.
func (s *Signer) inheritSoon() {
	if s.inheriting || s.Notices().Len() == 0 {
		return
	}
	s.inheriting = true
	s.env.Post(func() {
		s.inheriting = false
		if id, err := s.id(); err == nil && s.voter.Ready() {
			s.inherit(id)
		}
	})
}

// inherit finds a way into the log for each notice that has lost its own.
func (s *Signer) inherit(id trust.SignerID) {
	state := s.state()
	authority := state.Authority()
	for _, issuer := range s.Notices().Issuers() {
		blocked, beyond := s.Notices().Standing(state, issuer)
		if issuer == id {
			for _, target := range beyond {
				s.backRevocation(id, id, target)
			}
		} else if heir := currentHeir(authority, issuer); heir != issuer {
			for _, target := range blocked {
				if heir == id {
					s.noteInherited(issuer, target)
				}
				if heir != id || !s.takeOver(id, target) {
					s.backRevocation(id, heir, target)
				}
			}
		}
	}
	for _, n := range s.Notices().All() {
		gone := func(v trust.Vote) bool { return authority.Active(v.Signer) == nil }
		if n.Kind == trust.NoticeApproved && len(slices.DeleteFunc(slices.Clone(n.Approvals), gone)) < authority.Approvals() {
			s.backRevocation(id, id, n.Targets...)
		}
	}
}

// currentHeir returns the current signer that stands for one: itself, unless it is removed.
func currentHeir(authority *trust.Authority, id trust.SignerID) trust.SignerID {
	for authority.Signers[id].HandOver != nil {
		id = authority.Signers[id].HandOver.Heir
	}
	return id
}

// takeOver revokes a machine on the signer's own budget, with a notice at once,
// and reports whether nothing more is needed.
func (s *Signer) takeOver(id trust.SignerID, target trust.Target) bool {
	if s.ledger.Directory().Target(target) == nil || s.loneJobs()[target] != nil {
		return true
	}
	targets := []trust.Target{target}
	if s.revoke(targets, nil, func(ledger.Receipt, error) {}) != nil {
		return false
	}
	s.announceRevocations(id, targets)
	return true
}

// backRevocation approves the revocation of some machines, if this signer is
// the proposer or the proposer has approved it.
func (s *Signer) backRevocation(id, proposer trust.SignerID, targets ...trust.Target) {
	p, err := s.Draft(Draft{Revoke: targets})
	if err != nil {
		return // the log does not know them
	}
	var approvers []trust.SignerID
	if h := s.findHeld(digestOf(p)); h != nil {
		if approvers = h.approvers(); h.discarded || slices.Contains(approvers, id) {
			return
		}
	}
	if id != proposer && !slices.Contains(approvers, proposer) {
		return
	}
	if _, err := s.Approve(p); err != nil {
		s.env.Log().Error("cannot approve the revocation behind a notice", "proposal", p.ID(), "error", err)
	}
}

// leftToHeir reports whether a change only retires signers, and would leave notices
// to another signer. That one submits it, which shows that it is there to take them over.
func (s *Signer) leftToHeir(h *held) (left bool) {
	id, _ := s.id()
	if h.Change == nil {
		return false
	}
	for _, removed := range s.state().Authority().NewHandOvers(&h.Change.Authority) {
		handOver := handOverIn(&h.Proposal, removed)
		if handOver.Stolen || handOver.Heir == id {
			return false
		}
		left = left || len(s.Notices().Blocked(s.state(), removed)) > 0
	}
	return left
}
