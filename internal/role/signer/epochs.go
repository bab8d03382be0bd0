package signer

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// keepRuns approves a new epoch once half as many runs as a checkpoint lists have begun in this one. Every trail keeps
// the checkpoint that opens an epoch, and so its list of runs. A machine can then check descent however long it was away.
//
// The change states the settings again, because a change with nothing in it is an order to stop waiting for machines.
func (s *Signer) keepRuns() {
	head := s.state()
	opened := head.Epochs[len(head.Epochs)-1].Header.Height
	if head.Summary.Extension.Lineage.RunsAbove(opened) < lineage.MaxRuns/2 || !s.sound() {
		return
	}
	change := &trust.Change{Authority: head.Authority().Next(), Settings: new(*head.Settings())}
	p := &proposal.Proposal{Kind: proposal.KindChange, Proof: head.Epochs, Change: change}
	if s.revokeOrRelease(p, nil) != nil || s.disturbs(p) {
		return
	}
	if err := s.approveUnasked(p); err != nil {
		s.env.Log().Warn("cannot approve the epoch that keeps the list of runs", "error", err)
	}
}
