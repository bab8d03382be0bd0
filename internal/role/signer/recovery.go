package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// ErrNothingLost means that a recovery is not called for.
var ErrNothingLost = errors.New("this signer is voting and knows of no lost block, so there is nothing to recover here; a signer whose status says that it waits can propose it")

var errBlocksLost = errors.New("this signer knows of sealed blocks that it lacks, so ending the wait is not enough; run `meshlock recover` on this signer")

// draftRecovery returns the open recovery that would do for the highest known head, or else a new one.
// If it is to keep tokens and no block is known to be lost, that is only a resumption.
func (s *Signer) draftRecovery(keepTokens bool) (*proposal.Proposal, error) {
	from := s.bridge.Furthest()
	for _, h := range s.proposals {
		if h.Recovers() && !h.discarded && from.CheckRecovery(h.Change) == nil && (h.Missing() == 0 || h.Change.Recovery.From == from.Height()) {
			return h.copy(), nil
		}
	}
	switch shown := s.feed.Shown(); {
	case s.sealer.Sound():
		return nil, ErrNothingLost
	case keepTokens && !s.sealer.LacksBlocks():
		p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Epochs, Change: &trust.Change{Authority: from.Authority().Next()}}
		_ = s.revokeOrRelease(p, nil) // it removes nobody and keeps nobody
		return p, nil
	case shown != nil && s.feed.Lost() == nil:
		return nil, fmt.Errorf("%w: it may yet get the blocks up to height %d", ErrBehind, shown.Height())
	case shown != nil && shown.Height() > from.Height():
		return nil, fmt.Errorf("%w: height %d is sealed, and no machine has given its roster yet", ErrBehind, shown.Height())
	}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Proof(), Change: trust.NewRecovery(&from.Trail)}
	if order := s.bridge.Order(); order != nil && order.Change.Recovery.From == from.Height() {
		p.Approvals = approvalsOf(order.Approvals) // it has crossed on this one, and no longer holds the proposal
	}
	return p, nil
}

// completeProof fills in a recovery that was mailed with only the ends of its proof. A signer that
// has yet to fetch the head beyond the lost blocks cannot, and waits for the mail to be repeated.
func (b *base) completeProof(p *proposal.Proposal) {
	epochs, last := b.feed.Furthest().Epochs, p.Proof[len(p.Proof)-1]
	if p.Recovers() && len(p.Proof) == 2 && uint64(last.Header.Epoch) < uint64(len(epochs)) {
		p.Proof = append(slices.Clip(epochs[:last.Header.Epoch+1]), last)
	}
}

// verifyRecovery checks a recovery by its own proof, since the signer's log may lack even its epoch.
func (s *Signer) verifyRecovery(p *proposal.Proposal) (merged, known *held, err error) {
	own := s.state()
	if err := p.Verify(s.verifier, own.Network); err != nil {
		return nil, nil, err
	}
	if epoch := min(own.Authority().Epoch, p.Authority().Epoch); !slices.ContainsFunc(p.Proof, func(k trust.Checkpoint) bool { return k.Header == own.Epochs[epoch].Header }) {
		return nil, nil, fmt.Errorf("the proposal's history: %w", trust.ErrBrokenChain)
	}
	merged = &held{Proposal: *p, digest: digestOf(p)}
	merged.Approvals = slices.Clone(p.Approvals)
	if known = s.findHeld(merged.digest); known != nil {
		err = merged.Merge(&known.Proposal)
	}
	return merged, known, err
}

// recoveryProblem keeps a signer that has the log from approving its loss. It may end
// another's wait at the same head, for those that vote may be too few to do so by themselves.
func (s *Signer) recoveryProblem(h *held) error {
	own, from := s.state().Height(), s.state().Height()
	if h.Recovers() {
		from = h.Change.Recovery.From
	} else if s.sealer.LacksBlocks() {
		return errBlocksLost
	}
	if h.Missing() > 0 && s.sealer.Sound() && (own > from || own == from && !slices.ContainsFunc(s.startup.Starters(), h.approvedBy)) {
		return ErrNothingLost
	}
	return nil
}

func (h *held) approvedBy(id trust.SignerID) bool { return slices.Contains(h.approvers(), id) }

func orderOf(h *held) *trust.Update {
	return &trust.Update{Kind: trust.KindChange, Change: h.Change, Approvals: h.Votes(0)}
}

// followRecovery comes after each new head and each new order.
func (s *Signer) followRecovery() {
	s.courier.Follow(s.bridge.Order())
	if order := s.backedOrder(); order != nil {
		s.sealer.Obey(order)
	}
}

// backedOrder returns the order that has this run's operator behind it, once it has all its approvals.
func (s *Signer) backedOrder() *trust.Update {
	if h := s.findHeld(s.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return orderOf(h)
	}
	return nil
}

// renewRecovery approves that again, if this signer had approved it. The new one loses no more blocks.
func (s *Signer) renewRecovery() {
	own, err := s.view.ID()
	voided := s.sealer.VoidedRecovery()
	if err != nil || !s.sealer.Ready() || voided == nil {
		return
	}
	if slices.ContainsFunc(voided.Approvals, func(approval trust.Vote) bool { return approval.Signer == own }) {
		p, err := s.draftRecovery(false)
		if err == nil {
			err = s.approveUnasked(p)
		}
		if err != nil {
			s.env.Log().Warn("cannot approve a voided recovery again", "error", err)
		}
	}
}

// afterBlocks does what recoveries and restored credentials among new blocks call for.
func (s *Signer) afterBlocks(applied []trust.Applied) {
	if slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil }) {
		// A recovery ends every token and permit. Those who wait for one ask again.
		s.outbox.Drop(trust.SequenceVouch, func(*trust.Update) bool { return true }, ErrBusy)
	}
	restores := func(e trust.Effect) bool { return e.Kind == trust.KindRestore }
	if s.Denials().Len() > 0 && slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil || slices.ContainsFunc(b.Effects, restores) }) {
		s.env.Post(s.sealDenials) // one may name a machine that could not be revoked while it had a stand-in
	}
	s.env.Post(s.followRecovery)
}
