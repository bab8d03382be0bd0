package signer

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
)

// standByStep spaces out the signers that take over a fully approved proposal
// from the one that completed it, so that as a rule it is submitted once.
const standByStep = time.Second

// An enactment is a signer's effort to put an approved proposal into force.
type enactment struct {
	started bool
	change  *submission
	timer   node.Timer // of the stand-by, and then of the notice
	spread  bool
	noticed []func()
	waiters []func(ledger.Receipt, error)
}

func (e *enactment) await(noticed func(), done func(ledger.Receipt, error)) {
	e.waiters = addWaiter(e.waiters, done)
	switch {
	case noticed == nil:
	case e.spread:
		noticed()
	case len(e.noticed) < maxWaiters:
		e.noticed = append(e.noticed, noticed)
	}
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
	e.change.cancel()
	*e = enactment{}
	tell(waiters, receipt, err)
}

// standBy has the signer enact an approved proposal if nobody else does first.
func (s *Signer) standBy(h *held) {
	id, err := s.id()
	if err != nil || h.Missing() > 0 || h.discarded || h.started || h.timer != nil {
		return
	}
	turn := slices.Index(h.approvers(), id)
	if turn < 0 {
		turn = len(h.Approvals) + int(id)
	}
	h.timer = s.env.After(time.Duration(1+turn)*standByStep, func() {
		h.timer = nil
		if err := s.enact(h); err != nil {
			s.env.Log().Warn("cannot submit an approved proposal", "proposal", h.ID(), "error", err)
		}
	})
}

// enact submits a proposal if it has enough approvals.
func (s *Signer) enact(h *held) (err error) {
	if h.started || h.Missing() > 0 || !h.Recovers() && s.leftToHeir(h) {
		return nil
	}
	if h.Recovers() {
		h.started = true
		s.recovering.bridge.Enact(orderOf(h))
		s.env.Post(s.followRecovery)
		return nil
	}
	switch h.Kind {
	case proposal.KindPardon:
		return s.announceProposal(h)
	case proposal.KindRevoke:
		err = s.enactRevocation(h)
	default:
		err = s.enactChange(h)
	}
	if err != nil {
		return err
	}
	h.stopTimer()
	h.started = true
	h.timer = s.env.After(NoticeDelay, func() {
		if err := s.announceProposal(h); err != nil {
			s.env.Log().Error("cannot spread an approved proposal as a notice", "proposal", h.ID(), "error", err)
		}
	})
	return nil
}

func (s *Signer) enactRevocation(h *held) error {
	for i, targets := range h.Targets() {
		if !slices.ContainsFunc(targets, s.stillIn) {
			continue
		}
		_, err := s.enqueue(trust.Update{Kind: trust.KindRevoke, Targets: targets, Approvals: h.Votes(i)}, func(_ ledger.Receipt, err error) {
			if err != nil && !errors.Is(err, ErrBusy) {
				h.end(ledger.Receipt{}, err)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// enactChange first builds a block, because the replicas' refusal would prove nothing.
func (s *Signer) enactChange(h *held) error {
	update := orderOf(h)
	if _, err := trust.NewBuilder(s.state(), s.ledger.Directory(), s.verifier).Add(update); err != nil {
		return err
	}
	h.change = s.submit(*update)
	return nil
}

// announceProposal spreads as much of an approved proposal as can act unsealed.
func (s *Signer) announceProposal(h *held) error {
	var notices []trust.Notice
	switch {
	case h.Kind != proposal.KindChange:
		for i, targets := range h.Targets() {
			notice := trust.Notice{Kind: trust.NoticeApproved, Targets: targets, Approvals: h.Votes(i)}
			if h.Kind == proposal.KindPardon {
				notice.Kind, notice.Signer, notice.Round = trust.NoticePardon, h.Pardoned, h.Round
			}
			notices = append(notices, notice)
		}
	case slices.ContainsFunc(s.state().Authority().ActiveIDs(), h.removes):
		notices = append(notices, trust.Notice{Kind: trust.NoticeRemoval, Change: h.Change, Approvals: h.Votes(0)})
	default:
		return nil
	}
	for _, notice := range notices {
		if err := s.announce(notice); err != nil {
			return err
		}
	}
	noticed := h.noticed
	h.spread, h.noticed = true, nil
	for _, f := range noticed {
		f()
	}
	return nil
}

// settleProposals brings the held proposals up to the head and the notices.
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
		}
	}
	s.renewRemovals()
}

const keptConcluded = 64

func (s *Signer) conclude(h *held) {
	s.concluded = append(slices.Clone(s.concluded[max(0, len(s.concluded)+1-keptConcluded):]), h)
	s.keepCutOffs(h)
	if len(h.waiters) == 0 {
		s.drop(h, ledger.Receipt{}, nil)
		return
	}
	receipt, err := s.outcome(h)
	s.drop(h, receipt, err)
}

// rebaseHeld follows a change of signers, which may have taken approvals away.
func (s *Signer) rebaseHeld(h *held) {
	switch h.rebase(s.state()); {
	case h.abandoned():
		s.drop(h, ledger.Receipt{}, trust.ErrTooFewApprovals)
	case h.Missing() > 0:
		h.end(ledger.Receipt{}, trust.ErrTooFewApprovals)
	}
}
