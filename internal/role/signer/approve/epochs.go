package approve

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"slices"
)

// KeepRuns approves a new epoch once half as many runs as a checkpoint lists have begun in this one. Every trail keeps
// the checkpoint that opens an epoch, and so its list of runs. A machine can then check descent however long it was away.
func (ap *Approver) KeepRuns() {
	head := ap.view.Head()
	opened := head.Epochs[len(head.Epochs)-1].Header.Height
	if head.Summary.Extension.Lineage.RunsAbove(opened) < lineage.MaxRuns/2 || !ap.cfg.Standing.Sound() {
		return
	}
	if p := ap.plainEpoch(); p != nil && !ap.Disturbs(p) {
		ap.openEpoch(p)
	}
}

// EndSharedEpoch approves a new epoch if this one began before the log forked. The other branch may have discarded
// approvals, and no head shows which. A change is approved for one epoch, so this ends every approval of one.
func (ap *Approver) EndSharedEpoch(shared uint64) {
	epochs := ap.view.Head().Epochs
	if epochs[len(epochs)-1].Header.Height > shared {
		return
	}
	if p := ap.plainEpoch(); p != nil {
		ap.openEpoch(p)
	}
}

// plainEpoch returns the proposal of an epoch that changes nothing else, or nil if there can be none now.
// It states the settings again, because a change with nothing in it is an order to stop waiting for machines.
func (ap *Approver) plainEpoch() *proposal.Proposal {
	head := ap.view.Head()
	change := &trust.Change{Authority: head.Authority().Next(), Settings: new(*head.Settings())}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: head.Epochs, Change: change}
	if ap.revokeOrRelease(p, nil) != nil || len(p.Revoked()) > 0 {
		return nil
	}
	return p
}

func (ap *Approver) openEpoch(p *proposal.Proposal) {
	if err := ap.ApproveUnasked(p); err != nil {
		ap.env.Log().Warn("cannot approve a new epoch", "error", err)
	}
}

// Disturbs reports whether the new epoch of a change would void another change, or end a revocation that is not sealed.
func (ap *Approver) Disturbs(p *proposal.Proposal) bool {
	digest := p.Digest()
	return len(p.Revoked()) > 0 || slices.ContainsFunc(ap.proposals, func(h *held) bool { return h.Change != nil && !h.discarded && h.digest != digest })
}
