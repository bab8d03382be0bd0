package signer

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/rollout"
)

// ErrNotSwitched refuses what needs version 3 of the rules, before the network has switched.
var ErrNotSwitched = rollout.ErrNotSwitched

// RequireRecords returns nil under version 3 of the rules, and otherwise ErrNotSwitched with the servers that are still old.
func (s *Signer) RequireRecords() error { return s.rollout.Require(s.state().Authority()) }

// SayRelease has the signer tell the other servers what it runs. Call it right after Start. A signer that says
// nothing passes for one of 0.8.0, so the network does not switch its rules unasked.
func (s *Signer) SayRelease(release wire.Release) {
	s.release = release
	s.rollout.Note(s.cfg.Sealing.Public(), *s.ownRunning())
}

func (s *Signer) ownRunning() *wire.Running {
	if s.release.Old() {
		return &wire.Running{}
	}
	return &wire.Running{Release: s.release, Rules: trust.Rules}
}

// greetReplica tells a replica this signer's release. The replica counts as old until it tells its own.
func (s *Signer) greetReplica(link node.Link) {
	s.rollout.Note(link.Peer(), wire.Running{})
	if !s.release.Old() {
		node.Send(link, s.ownRunning())
	}
}

// mailRunning answers another signer's nonce with this signer's release.
func (s *Signer) mailRunning(via node.Link, to trust.PublicKey, nonce trust.Hash) {
	if s.release.Old() {
		return
	}
	m := s.ownRunning()
	m.Signature = s.cfg.Sealing.Sign(m.Statement(s.state().Network, nonce))
	s.mail.Send(via, to, m)
}

// receiveRunning takes another signer's release, if it is signed for the current nonce.
func (s *Signer) receiveRunning(sender trust.SignerID, m *wire.Running) {
	authority := s.state().Authority()
	vote := trust.Vote{Signer: sender, Signature: m.Signature}
	if !s.toldRelease[sender] && authority.CheckVote(s.verifier, m.Statement(s.state().Network, s.health.Nonce()), vote) == nil {
		s.toldRelease[sender] = true
		s.rollout.Note(authority.Signers[sender].SealingKey, *m)
	}
}
