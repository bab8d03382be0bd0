package signer

import (
	"slices"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// keepRuns approves a new epoch once half as many runs as a checkpoint lists have begun in this one. Every trail keeps
// the checkpoint that opens an epoch, and so its list of runs. A machine can then check descent however long it was away.
func (s *Signer) keepRuns() {
	head := s.state()
	opened := head.Epochs[len(head.Epochs)-1].Header.Height
	if head.Summary.Extension.Lineage.RunsAbove(opened) < lineage.MaxRuns/2 || !s.sealer.Sound() {
		return
	}
	if p := s.plainEpoch(); p != nil && !s.disturbs(p) {
		s.openEpoch(p)
	}
}

// endSharedEpoch approves a new epoch if this one began before the log forked. The other branch may have discarded
// approvals, and no head shows which. A change is approved for one epoch, so this ends every approval of a change.
// A recovery or a removal that is out with all its approvals stands, and ends the epoch itself.
func (s *Signer) endSharedEpoch(shared uint64) {
	epochs := s.state().Epochs
	approved := func(h *held) bool { return h.EndsWait() && !h.discarded && s.missing(h) == 0 }
	if epochs[len(epochs)-1].Header.Height > shared || slices.ContainsFunc(s.proposals, approved) || len(s.Denials().Removals()) > 0 {
		return
	}
	if p := s.plainEpoch(); p != nil {
		s.openEpoch(p)
	}
}

// plainEpoch returns the proposal of an epoch that changes nothing else, or nil if there can be none now.
// It states the settings again, because a change with nothing in it is an order to stop waiting for machines.
func (s *Signer) plainEpoch() *proposal.Proposal {
	head := s.state()
	change := &trust.Change{Authority: head.Authority().Next(), Settings: new(*head.Settings())}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: head.Epochs, Change: change}
	if s.revokeOrRelease(p, nil) != nil || len(p.Revoked()) > 0 {
		return nil
	}
	return p
}

func (s *Signer) openEpoch(p *proposal.Proposal) {
	if err := s.approveUnasked(p); err != nil {
		s.env.Log().Warn("cannot approve a new epoch", "error", err)
	}
}
