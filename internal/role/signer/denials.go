package signer

import (
	"meshlock/internal/core/trust"
)

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	return s.feed.Deny(&trust.Denial{Kind: trust.DenyDisable, Secret: secret})
}

// Inherit takes the denials of the process's last signer, which may be nil, and what ends tokens with them. Its disk may have taken none of it.
func (s *Signer) Inherit(last *Signer) {
	if last == nil {
		return
	}
	s.book.Inherit(last.book)
	_ = s.view.Fatal(s.notes.Inherit(last.notes))
	for _, d := range last.Denials().Open() {
		_ = s.feed.Deny(d) // one that a lower head cannot judge is on other nodes too
	}
	s.feed.RestoreDenials(last.Denials().All())
}

// denied follows a new denial. Nothing here comes before its way onto the links.
func (s *Signer) denied(d *trust.Denial) {
	switch id, _ := s.view.ID(); {
	case d == nil: // denials have been put back
	case d.Kind == trust.DenyRelease:
		s.revoker.SealOwnSoon()
		s.env.Post(s.revoker.Settle)
		s.env.Post(s.approver.Settle)
	case d.Kind == trust.DenySingleSigner && d.Signer == id:
		s.revoker.SealOwnSoon()
	case d.Kind == trust.DenyApproved:
		s.approver.StandByToSeal(d)
	}
	s.approver.FollowDenials()
}

// sealDenials takes up all that are open.
func (s *Signer) sealDenials() {
	s.revoker.SealOwn()
	for _, d := range s.Denials().Open() {
		if d.Kind == trust.DenyApproved {
			s.approver.StandByToSeal(d)
		}
	}
}
