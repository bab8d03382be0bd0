package signer

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Machines judge a denial at their own heads. Those are above the signer's while it is behind, or while blocks are lost.

// missing returns how many more signers must approve a proposal, for this signer and for machines that have lost blocks.
func (b *base) missing(h *held) int {
	if h.EndsWait() {
		return h.Missing()
	}
	needed := max(h.Authority().Approvals(), b.feed.Furthest().Authority().Approvals())
	return max(0, needed-len(b.stillCurrent(h.Votes(0))))
}

// stillCurrent leaves out the approvals of signers that lost blocks have removed. Machines refuse a denial that has one.
func (b *base) stillCurrent(approvals []trust.Vote) []trust.Vote {
	return slices.DeleteFunc(approvals, func(v trust.Vote) bool { return b.feed.Furthest().Authority().Active(v.Signer) == nil })
}

// machinesTake reports whether a denial is in force here, and has approvals that count on machines.
func (b *base) machinesTake(id trust.Hash) bool {
	return b.Denials().Enforces(id) && b.Denials().Get(id).CheckSigners(b.feed.FurthestKnown().Authority()) == nil
}
