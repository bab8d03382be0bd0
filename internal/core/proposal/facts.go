package proposal

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Digest covers all that approvers sign. The proposal's ID is only a short form.
func (p *Proposal) Digest() trust.Hash {
	return trust.HashOf("held proposal", codec.Func(func(c *codec.Coder) {
		for _, statement := range p.Statements() {
			c.Fixed(statement)
		}
	}))
}

// Approvers lists the signers whose approvals the proposal carries.
func (p *Proposal) Approvers() []trust.SignerID {
	ids := make([]trust.SignerID, len(p.Approvals))
	for i, a := range p.Approvals {
		ids[i] = a.Signer
	}
	return ids
}

// ApprovedBy reports whether the proposal carries a signer's approval.
func (p *Proposal) ApprovedBy(id trust.SignerID) bool { return slices.Contains(p.Approvers(), id) }

// Update returns the update that puts the proposal's change into the log.
func (p *Proposal) Update() *trust.Update {
	return &trust.Update{Kind: trust.KindChange, Change: p.Change, Approvals: p.Votes(0)}
}

// HandOver returns how the proposal's change has a signer removed, or nil if it has not.
func (p *Proposal) HandOver(id trust.SignerID) *trust.HandOver {
	if p.Change == nil || int(id) >= len(p.Change.Authority.Signers) {
		return nil
	}
	return p.Change.Authority.Signers[id].HandOver
}
