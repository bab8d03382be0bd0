package shelf

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

// A Held is a proposal whose proof is the signer's own. One on the shelf is verified, and has an approval unless it is discarded.
type Held struct {
	proposal.Proposal
	// Hash is the proposal's digest.
	Hash trust.Hash
	// Discarded says that this signer's operator has taken it off the list. It does not come back by mail.
	Discarded bool

	order   uint64
	charged trust.SignerID
}

// New returns a copy of a proposal with a proof from the signer's own log. It fails if that log does not have the proposal's epoch.
// A recovery keeps its proof, since the log may lack even that.
func New(p *proposal.Proposal, v *view.View) (*Held, error) {
	h := &Held{Proposal: *p}
	h.Approvals = slices.Clone(p.Approvals)
	return h, h.rebase(v)
}

func (h *Held) rebase(v *view.View) error {
	if !h.Recovers() {
		epoch := h.Epoch()
		if epoch > v.Head().Authority().Epoch && (epoch > v.Furthest().Authority().Epoch || !h.onlyShutsOut()) {
			return retry.ErrBehind
		}
		then := v.TrailAt(epoch)
		if then.Authority().Epoch != epoch || h.Authority().HasTickets() && then.Header != h.Opening().Header {
			return fmt.Errorf("%w: the proposal is from blocks that this log does not have, so propose it again", trust.ErrWrongEpoch)
		}
		if h.Authority().HasTickets() != then.Authority().HasTickets() {
			return trust.ErrMalformed
		}
		h.Proof = proposal.New(then).Proof
	}
	h.Hash = h.Digest()
	return nil
}

// onlyShutsOut reports whether the proposal is a revocation or a stolen signer's removal. Machines enforce
// those unsealed, so they are approved even in an epoch that lost blocks began.
func (h *Held) onlyShutsOut() bool {
	if removed := h.Removed(); len(removed) > 0 {
		return !slices.ContainsFunc(removed, func(id trust.SignerID) bool { return !h.Change().Authority.HandOver(id).Stolen })
	}
	return !slices.ContainsFunc(h.Parts, func(part proposal.Part) bool { return part.Act() != proposal.Revoke })
}

// ActsAtOnce reports whether the proposal shuts machines out, or recovers the log, before it is sealed.
func (h *Held) ActsAtOnce() bool {
	return len(h.Parts) > 0 && new(trust.NewApproved(trust.Warrant{}, h.Parts[len(h.Parts)-1].Action, nil)).ActsAtOnce(h.Authority())
}

// Epoch returns the one in which the approvals count. The brief form of 0.9.1 tells that only by its change.
func (h *Held) Epoch() uint32 {
	if change := h.Change(); change != nil && !h.Authority().HasTickets() {
		return max(1, change.Authority.Epoch) - 1
	}
	return h.Authority().Epoch
}

// ID is the proposal's, without hashing it again.
func (h *Held) ID() string { return h.Hash.String()[:16] }

// Code implements codec.Value.
func (h *Held) Code(c *codec.Coder) {
	codec.Uint(c, &h.order)
	codec.Uint(c, &h.charged)
	if c.Bool(&h.Discarded); c.Decoding() {
		h.Proposal.Code(c)
	} else {
		h.Brief().Code(c)
	}
}

// Brief returns a copy to store or mail, with only the ends of the proof. Every signer has the rest in its log, unless that is to be recovered.
func (h *Held) Brief() *proposal.Proposal {
	p := h.Proposal
	if !p.Recovers() && len(p.Proof) > 2 {
		p.Proof = []trust.Checkpoint{p.Proof[0], p.Proof[len(p.Proof)-1]}
	}
	return &p
}

// Copy returns the proposal, which later approvals leave alone.
func (h *Held) Copy() *proposal.Proposal {
	p := h.Proposal
	p.Approvals = slices.Clone(p.Approvals)
	return &p
}

// Approvers lists the signers that have approved.
func (h *Held) Approvers() []trust.SignerID {
	ids := make([]trust.SignerID, len(h.Approvals))
	for i, a := range h.Approvals {
		ids[i] = a.Signer
	}
	return ids
}

// ApprovedBy reports whether a signer is one of the Approvers.
func (h *Held) ApprovedBy(id trust.SignerID) bool { return slices.Contains(h.Approvers(), id) }

// Removed lists the signers that the proposal removes, or whose cut-offs it corrects.
func (h *Held) Removed() []trust.SignerID {
	if change := h.Change(); change != nil {
		return h.Authority().NewHandOvers(&change.Authority)
	}
	return nil
}

func (h *Held) countMachines() (count int) {
	for _, part := range h.Parts {
		if count += len(part.Machines); part.Act() == proposal.Reinstate {
			count += len(part.Action.(*trust.Reinstatement).Machines)
		}
	}
	return count
}
