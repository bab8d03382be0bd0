package approve

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/retry"
)

// ErrNothingLost means that a recovery is not called for.
var ErrNothingLost = errors.New("this signer is voting and knows of no lost block, so there is nothing to recover here; a signer whose status says that it waits can propose it")

// ErrBlocksLost refuses to end the wait for machines without a recovery.
var ErrBlocksLost = errors.New("this signer knows of sealed blocks that it lacks, so ending the wait is not enough; run `meshlock recover` on this signer")

// ErrNamesLeftOut keeps a stolen signer, or one with an older disk, from freeing names by a recovery.
var ErrNamesLeftOut = errors.New("this signer knows names of former machines with tags that the recovery leaves out; run `meshlock recover` on this signer, and approve that proposal instead")

// keptTags returns what this signer knows of the tags that free names keep at the highest known head.
func (ap *Approver) keptTags() []trust.KeptTag {
	return ap.view.Ledger.Directory().KeptUpTo(ap.view.Head(), ap.cfg.Bridge.Furthest())
}

// tagsToCarry adds to keptTags those of a recovery that approvals or this signer's operator stand behind.
// It takes none from a proposal that has merely arrived. A thief could reserve any name in that way, or overfill the list and so free a tag's names.
func (ap *Approver) tagsToCarry() []trust.KeptTag {
	from, kept := ap.cfg.Bridge.Furthest(), ap.keptTags()
	if ap.incomplete != nil && from.CheckRecovery(ap.incomplete) == nil {
		kept = append(kept, ap.incomplete.Recovery.Carried()...)
	}
	if voided := ap.cfg.Standing.VoidedRecovery(); voided != nil && voided.Recovers() {
		kept = append(kept, voided.Change.Recovery.Carried()...)
	}
	return slices.DeleteFunc(kept, func(k trust.KeptTag) bool { return int(k.Tag) >= len(from.Settings().Tags) })
}

// draftRecovery returns the open recovery that would do for the highest known head, or else a new one.
// If it is to keep tokens and no block is known to be lost, that is only a resumption.
func (ap *Approver) draftRecovery(keepTokens bool) (*proposal.Proposal, error) {
	from, kept := ap.cfg.Bridge.Furthest(), ap.tagsToCarry()
	change := trust.NewRecovery(&from.Trail)
	change.Recovery.Carry(kept)
	own, isSigner := from.Authority().Find(ap.view.SigningKey)
	wouldDo := func(h *held) bool {
		if isSigner && h.ApprovedBy(own) {
			return h.Change.Recovery.From == from.Height() && h.Change.Recovery.Covers(kept)
		}
		return slices.Equal(h.Change.Statement(from.Network), change.Statement(from.Network))
	}
	for _, h := range ap.proposals {
		if h.Recovers() && !h.discarded && from.CheckRecovery(h.Change) == nil && (h.Missing() == 0 || wouldDo(h)) {
			return h.copy(), nil
		}
	}
	switch shown := ap.view.Feed.Shown(); {
	case ap.cfg.Standing.Sound():
		return nil, ErrNothingLost
	case keepTokens && !ap.cfg.Standing.LacksBlocks():
		p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Epochs, Change: &trust.Change{Authority: from.Authority().Next()}}
		_ = ap.revokeOrRelease(p, nil) // it removes nobody and keeps nobody
		return p, nil
	case shown != nil && ap.view.Feed.Lost() == nil:
		return nil, fmt.Errorf("%w: it may yet get the blocks up to height %d", retry.ErrBehind, shown.Height())
	case shown != nil && shown.Height() > from.Height():
		return nil, fmt.Errorf("%w: height %d is sealed, and no machine has given its roster yet", retry.ErrBehind, shown.Height())
	}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: from.Proof(), Change: change}
	if order := ap.cfg.Bridge.Order(); order != nil && order.Change.Recovery.From == from.Height() {
		p.Change.Recovery.Kept = order.Change.Recovery.Kept
		p.Approvals = approvalsOf(order.Approvals) // it has crossed on this one, and no longer holds the proposal
	}
	return p, nil
}

// verifyRecovery checks a recovery by its own proof, since the signer's log may lack even its epoch.
func (ap *Approver) verifyRecovery(p *proposal.Proposal) (merged, known *held, err error) {
	own := ap.view.Head()
	if err := p.Verify(ap.view.Verifier, own.Network); err != nil {
		return nil, nil, err
	}
	if epoch := min(own.Authority().Epoch, p.Authority().Epoch); !slices.ContainsFunc(p.Proof, func(k trust.Checkpoint) bool { return k.Header == own.Epochs[epoch].Header }) {
		return nil, nil, fmt.Errorf("the proposal's history: %w", trust.ErrBrokenChain)
	}
	merged = &held{Proposal: *p, digest: p.Digest()}
	merged.Approvals = slices.Clone(p.Approvals)
	if known = ap.findHeld(merged.digest); known != nil {
		err = merged.Merge(&known.Proposal)
	}
	return merged, known, err
}

// recoveryProblem keeps a signer that has the log from approving its loss. It may end
// another's wait at the same head, for those that vote may be too few to do so by themselves.
func (ap *Approver) recoveryProblem(h *held) error {
	own, from := ap.view.Head().Height(), ap.view.Head().Height()
	if h.Recovers() {
		from = h.Change.Recovery.From
	} else if ap.cfg.Standing.LacksBlocks() {
		return ErrBlocksLost
	}
	if h.Missing() > 0 && ap.cfg.Standing.Sound() && (own > from || own == from && !slices.ContainsFunc(ap.cfg.Standing.Starters(), h.ApprovedBy)) {
		return ErrNothingLost
	}
	return nil
}

// leavesOutNames reports whether a recovery that still needs approvals would free a name that this signer knows to keep a tag.
func (ap *Approver) leavesOutNames(h *held) bool {
	return h.Recovers() && h.Missing() > 0 && !h.Change.Recovery.Covers(ap.keptTags())
}

// BackedOrder returns the order that has this run's operator behind it, once it has all its approvals.
func (ap *Approver) BackedOrder() *trust.Update {
	if h := ap.findHeld(ap.backed); h != nil && h.Missing() == 0 && !h.discarded {
		return h.Update()
	}
	return nil
}

// RenewRecovery approves a voided recovery again, if this signer had approved it. The new one loses no more blocks.
func (ap *Approver) RenewRecovery() {
	own, err := ap.view.ID()
	voided := ap.cfg.Standing.VoidedRecovery()
	if err != nil || !ap.view.Ready() || voided == nil {
		return
	}
	if slices.ContainsFunc(voided.Approvals, func(approval trust.Vote) bool { return approval.Signer == own }) {
		p, err := ap.draftRecovery(false)
		if err == nil {
			err = ap.ApproveUnasked(p)
		}
		if err != nil {
			ap.env.Log().Warn("cannot approve a voided recovery again", "error", err)
		}
	}
}
