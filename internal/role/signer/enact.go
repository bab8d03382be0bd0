package signer

import (
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
)

// standByStep spaces out the signers that take over a fully approved proposal
// from the one that completed it, so that as a rule it is submitted once.
const standByStep = time.Second

// An enactment is a signer's effort to put an approved proposal into force.
type enactment struct {
	started bool
	// denials are those that it has sent out.
	denials []trust.Hash
	change  *outbox.Submission
	timer   node.Timer // of the stand-by
	waiters []func(ledger.Receipt, error)
}

func (e *enactment) stopTimer() {
	if e.timer != nil {
		e.timer.Stop()
	}
}

// stop ends the effort, and leaves those who wait waiting.
func (e *enactment) stop() {
	e.stopTimer()
	e.change.Cancel()
	*e = enactment{waiters: e.waiters}
}

// end stops the effort and tells those who wait.
func (e *enactment) end(receipt ledger.Receipt, err error) {
	waiters := e.waiters
	e.waiters = nil
	e.stop()
	retry.Tell(waiters, receipt, err)
}

// standBy has the signer enact an approved proposal if nobody else does first.
func (s *Signer) standBy(h *held) {
	if _, err := s.view.ID(); err != nil || s.missing(h) > 0 || h.discarded || s.underWay(h) || h.timer != nil {
		return
	}
	h.timer = s.env.After(s.turn(h.approvers()), func() {
		h.timer = nil
		if s.view.TrailsMost() && !h.EndsWait() {
			s.standBy(h)
		} else if err := s.enact(h); err != nil {
			s.env.Log().Warn("cannot submit an approved proposal", "proposal", h.ID(), "error", err)
		}
	})
}

// underWay is false again if a denial went out with approvals that, by lost blocks, do not count.
func (s *Signer) underWay(h *held) bool {
	return h.started && (s.feed.Furthest() == s.state() || !slices.ContainsFunc(h.denials, func(id trust.Hash) bool {
		return s.Denials().Enforces(id) && !s.machinesTake(id)
	}))
}

// enact sends out the denials of a proposal that has enough approvals, and submits it.
func (s *Signer) enact(h *held) error {
	if s.underWay(h) || s.missing(h) > 0 {
		return nil
	}
	if h.Recovers() {
		h.started = true
		s.bridge.Enact(orderOf(h))
		s.env.Post(s.followRecovery)
		return nil
	}
	revocations := h.Revocations()
	denials := slices.Clone(revocations)
	if d := h.ReleaseDenial(); d != nil && !s.Denials().Void(d) { // a removal can outlast the release that came with it
		denials = append(denials, d)
	}
	if h.Kind == proposal.KindChange {
		// The replicas' refusal would prove nothing, so the signer builds a block itself.
		// One that follows lost blocks has room only for their recovery, and a removal must not wait for that.
		if directory := s.ledger.Directory(); !directory.AwaitsRecovery() {
			if _, err := trust.NewBuilder(s.state(), directory, s.verifier).Add(orderOf(h)); err != nil {
				return err
			}
		}
		if len(s.state().Authority().NewHandOvers(&h.Change.Authority)) > 0 {
			denials = append(denials, &trust.OldDenial{Kind: trust.DenyRemoval, Change: h.Change, Approvals: h.Votes(0)})
		}
	}
	h.denials = nil
	for _, d := range denials {
		d.Approvals = s.stillCurrent(d.Approvals)
		if err := s.feed.Deny(d); err != nil {
			return err
		}
		h.denials = append(h.denials, d.ID())
	}
	for _, d := range revocations {
		if err := s.sealApproved(d); err != nil {
			return err
		}
	}
	h.stopTimer()
	h.started = true
	s.submitChange(h)
	return nil
}

// submitChange puts a change to the replicas for as long as nothing has to come before it.
func (s *Signer) submitChange(h *held) {
	switch {
	case h.Kind != proposal.KindChange || h.Recovers():
	case s.ledger.Directory().AwaitsRecovery() || !s.revokedAll(h) || s.heldBack(h) != nil:
		h.change.Cancel()
		h.change = nil
	case h.change == nil:
		h.change = s.outbox.Submit(*orderOf(h))
	}
}

// heldBack says what a change waits for, besides its own revocations.
func (s *Signer) heldBack(h *held) error {
	if err := s.health.CheckQuorum(&h.Change.Authority); err != nil {
		return err
	}
	directory := s.ledger.Directory()
	for _, r := range h.Change.Revouches {
		if k := directory.Meant(r.Machine); k != nil && k.StandsIn() {
			return fmt.Errorf("it keeps the machine at %s, whose credential the log lacks: switch that on, or propose the removal without it", k.MeshAddress())
		}
	}
	own := map[trust.Target]bool{}
	for _, k := range h.Revoked() {
		own[s.view.AsLogged(k.Target())] = true
	}
	return s.Denials().CheckChange(h.Change, func(t trust.Target) *trust.Credential {
		if own[s.view.AsLogged(t)] {
			return nil
		}
		return directory.Meant(t)
	})
}

func (dk *proposalStore) revokedAll(h *held) bool {
	return !slices.ContainsFunc(h.Revoked(), func(k trust.Credential) bool {
		return dk.view.StillIn(dk.view.AsLogged(k.Target()))
	})
}

// settleProposals brings the held proposals up to the head and the denials.
func (s *Signer) settleProposals() {
	state := s.state()
	for _, h := range slices.Clone(s.proposals) {
		if s.settled(h) {
			s.conclude(h)
			continue
		}
		if len(h.Proof) != len(state.Epochs) {
			s.rebaseHeld(h)
		}
		if !h.started {
			s.standBy(h)
		} else if err := s.problem(h); err != nil {
			h.end(ledger.Receipt{}, err)
		} else {
			s.submitChange(h)
		}
	}
	s.renewRemovals()
}

func (s *Signer) conclude(h *held) {
	s.keepConcluded(h)
	s.keepCutOffs(h)
	if h.Missing() == 0 {
		s.noteSpared(h.Change)
	}
	if len(h.waiters) == 0 {
		s.drop(h, ledger.Receipt{}, nil)
		return
	}
	receipt, err := s.outcome(h)
	s.drop(h, receipt, err)
}

// rebaseHeld follows a change of signers, which may have taken approvals away. What was sent may rest on those.
func (s *Signer) rebaseHeld(h *held) {
	switch h.rebase(s.state()); {
	case h.abandoned():
		s.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
	case h.Missing() > 0:
		h.end(ledger.Receipt{}, trust.ErrTooFewApprovals)
	case h.started && h.Kind != proposal.KindChange:
		h.started = false
		if err := s.enact(h); err != nil {
			s.env.Log().Warn("cannot submit an approved proposal again", "proposal", h.ID(), "error", err)
		}
	}
}
