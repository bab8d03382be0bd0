package signer

import "meshlock/internal/core/trust"

// announce stores a notice and starts to spread it.
func (s *Signer) announce(notice trust.Notice) error { return s.feed.Notify(notice) }

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	return s.announce(trust.Notice{Kind: trust.NoticeDisable, Secret: secret})
}
