package signer

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/rollout"
)

// ErrNotSwitched refuses what needs version 3 of the rules, before the network has switched.
var ErrNotSwitched = rollout.ErrNotSwitched

// RequireRecords returns nil under version 3 of the rules, and otherwise ErrNotSwitched with the servers that are still old.
func (b *base) RequireRecords() error { return b.rollout.Require(b.state().Authority()) }

// SayRelease has the signer tell the other servers what it runs. Call it right after Start. A signer that says
// nothing passes for one of 0.8.0, so the network does not switch its rules unasked.
func (b *base) SayRelease(release wire.Release) {
	b.release = release
	b.rollout.Note(b.cfg.Sealing.Public(), *b.ownRunning())
}

func (b *base) ownRunning() *wire.Running {
	if b.release.Old() {
		return &wire.Running{}
	}
	return &wire.Running{Release: b.release, Rules: trust.Rules}
}

// greetReplica tells a replica this signer's release. The replica counts as old until it tells its own.
func (b *base) greetReplica(link node.Link) {
	b.rollout.Note(link.Peer(), wire.Running{})
	if !b.release.Old() {
		node.Send(link, b.ownRunning())
	}
}

// mailRunning answers another signer's nonce with this signer's release.
func (s *Signer) mailRunning(via node.Link, to trust.PublicKey, nonce trust.Hash) {
	if s.release.Old() {
		return
	}
	m := s.ownRunning()
	m.Busy = s.state().Authority().Policy.Rules < trust.Rules && s.draftSwitch() == nil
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
		s.approveSwitch()
	}
}

// approveSwitch approves the switch to the newest rules once it is due. Every signer drafts the same change, so
// their approvals add up. It runs whenever a server tells its release, which each signer does every few seconds.
func (s *Signer) approveSwitch() {
	authority := s.state().Authority()
	if authority.Policy.Rules >= trust.Rules || !s.sealer.Sound() || !s.rollout.Due(authority) {
		return
	}
	if p := s.draftSwitch(); p != nil {
		if err := s.approveUnasked(p); err != nil {
			s.env.Log().Warn("cannot approve the switch to the newest rules", "error", err)
		}
	}
}

// draftSwitch returns nil while the switch would disturb something.
func (s *Signer) draftSwitch() *proposal.Proposal {
	p, err := s.Draft(Draft{Edit: proposal.Edit{Rules: new(uint32(trust.Rules))}})
	if err != nil || s.disturbs(p) {
		return nil
	}
	return p
}

// disturbs reports whether the new epoch of a change would void another change, or end a revocation that is not sealed.
func (s *Signer) disturbs(p *proposal.Proposal) bool {
	digest := digestOf(p)
	return len(p.Revoked()) > 0 || slices.ContainsFunc(s.proposals, func(h *held) bool { return h.Change != nil && !h.discarded && h.digest != digest })
}
