package approve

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

// end stops the effort and tells those who wait.
func (e *enactment) end(receipt ledger.Receipt, err error) {
	waiters := e.waiters
	e.stopTimer()
	e.change.Cancel()
	*e = enactment{}
	retry.Tell(waiters, receipt, err)
}

// standBy has the signer enact an approved proposal if nobody else does first.
func (ap *Approver) standBy(h *held) {
	if _, err := ap.view.ID(); err != nil || h.Missing() > 0 || h.discarded || h.started || h.timer != nil {
		return
	}
	h.timer = ap.env.After(ap.turn(h.Approvers()), func() {
		h.timer = nil
		if err := ap.enact(h); err != nil {
			ap.env.Log().Warn("cannot submit an approved proposal", "proposal", h.ID(), "error", err)
		}
	})
}

// enact sends out the denials of a proposal that has enough approvals, and submits it.
func (ap *Approver) enact(h *held) error {
	if h.started || h.Missing() > 0 {
		return nil
	}
	if h.Recovers() {
		h.started = true
		ap.cfg.Bridge.Enact(h.Update())
		ap.env.Post(ap.cfg.FollowRecovery)
		return nil
	}
	revocations := h.Revocations()
	denials := slices.Clone(revocations)
	if h.Release != nil {
		denials = append(denials, h.ReleaseDenial())
	}
	if h.Kind == proposal.KindChange {
		// The replicas' refusal would prove nothing, so the signer builds a block itself.
		// One that follows lost blocks has room only for their recovery, and a removal must not wait for that.
		if directory := ap.view.Ledger.Directory(); !directory.AwaitsRecovery() {
			if _, err := trust.NewBuilder(ap.view.Head(), directory, ap.view.Verifier).Add(h.Update()); err != nil {
				return err
			}
		}
		if len(ap.view.Head().Authority().NewHandOvers(&h.Change.Authority)) > 0 {
			denials = append(denials, &trust.Denial{Kind: trust.DenyRemoval, Change: h.Change, Approvals: h.Votes(0)})
		}
	}
	for _, d := range denials {
		if err := ap.view.Feed.Deny(d); err != nil {
			return err
		}
		h.denials = append(h.denials, d.ID())
	}
	for _, d := range revocations {
		if err := ap.sealApproved(d); err != nil {
			return err
		}
	}
	h.stopTimer()
	h.started = true
	ap.submitChange(h)
	return nil
}

// submitChange puts a change to the replicas for as long as nothing has to come before it.
func (ap *Approver) submitChange(h *held) {
	switch {
	case h.Kind != proposal.KindChange || h.Recovers():
	case ap.view.Ledger.Directory().AwaitsRecovery() || !ap.revokedAll(h) || ap.heldBack(h) != nil:
		h.change.Cancel()
		h.change = nil
	case h.change == nil:
		h.change = ap.cfg.Outbox.Put(*h.Update())
	}
}

// heldBack says what a change waits for, besides its own revocations.
func (ap *Approver) heldBack(h *held) error {
	directory := ap.view.Ledger.Directory()
	for _, r := range h.Change.Revouches {
		if k := directory.Meant(r.Machine); k != nil && k.StandsIn() {
			return fmt.Errorf("it keeps the machine at %s, whose credential the log lacks: switch that on, or propose the removal without it", k.MeshAddress())
		}
	}
	own := map[uint32]bool{}
	for _, k := range h.Revoked() {
		own[k.Slot] = true
	}
	return ap.view.Denials().CheckChange(h.Change, func(t trust.Target) *trust.Credential {
		if own[t.Slot] {
			return nil
		}
		return directory.Meant(t)
	})
}

func (ap *Approver) revokedAll(h *held) bool {
	return !slices.ContainsFunc(h.Revoked(), func(k trust.Credential) bool {
		return ap.view.StillIn(ap.view.AsLogged(k.Target()))
	})
}

// Settle brings the held proposals up to the head and the denials.
func (ap *Approver) Settle() {
	state := ap.view.Head()
	for _, h := range slices.Clone(ap.proposals) {
		if ap.settled(h) {
			ap.conclude(h)
			continue
		}
		if len(h.Proof) != len(state.Epochs) {
			ap.rebaseHeld(h)
		}
		if !h.started {
			ap.standBy(h)
		} else if err := ap.problem(h); err != nil {
			h.end(ledger.Receipt{}, err)
		} else {
			ap.submitChange(h)
		}
	}
	ap.RenewRemovals()
}

const keptConcluded = 64

func (ap *Approver) conclude(h *held) {
	ap.concluded = append(slices.Clone(ap.concluded[max(0, len(ap.concluded)+1-keptConcluded):]), h)
	ap.keepCutOffs(h)
	if len(h.waiters) == 0 {
		ap.drop(h, ledger.Receipt{}, nil)
		return
	}
	receipt, err := ap.outcome(h)
	ap.drop(h, receipt, err)
}

// rebaseHeld follows a change of signers, which may have taken approvals away. What was sent may rest on those.
func (ap *Approver) rebaseHeld(h *held) {
	switch h.rebase(ap.view.Head()); {
	case h.abandoned():
		ap.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
	case h.Missing() > 0:
		h.end(ledger.Receipt{}, trust.ErrTooFewApprovals)
	case h.started && h.Kind != proposal.KindChange:
		h.started = false
		if err := ap.enact(h); err != nil {
			ap.env.Log().Warn("cannot submit an approved proposal again", "proposal", h.ID(), "error", err)
		}
	}
}

// FollowDenials follows each new denial, which may hold back a change or end what did.
func (ap *Approver) FollowDenials() {
	if len(ap.view.Denials().Removals()) > 0 || slices.ContainsFunc(ap.proposals, func(h *held) bool { return h.started && h.Change != nil }) {
		ap.env.Post(ap.Settle)
	}
}
