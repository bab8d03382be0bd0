package approve

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// Discard takes a proposal off this signer's list, and takes back its approval, whether or not this disk remembers one.
// It calls done once the log has that. It comes too late for a proposal that is settled, or that nodes enforce already.
func (a *Approver) Discard(p *proposal.Proposal, done func(error)) {
	merged, h, err := a.verify(p)
	if err != nil {
		done(err)
		return
	}
	if a.settled(merged) {
		a.shelf.DiscardConcluded(merged.Hash)
		done(nil)
		return
	}
	own, err := a.view.ID()
	if err != nil {
		done(err)
		return
	}
	if h == nil {
		h = merged
		a.add(h, own)
	}
	h.Discarded = true
	a.save(h)
	if a.tooLate(h) {
		done(nil)
		return
	}
	a.recount(h)
	a.end(h, ledger.Receipt{}, errors.New("the proposal was discarded"))
	a.logCancel(h, done)
}

// tooLate reports whether a proposal is out: nodes enforce it, or servers are recovering by it.
func (a *Approver) tooLate(h *shelf.Held) bool {
	if h.Recovers() {
		order := a.cfg.Bridge.Order()
		return a.effortOf(h).started || order != nil && SameAction(order.Change, h.Change())
	}
	return a.enforced(h)
}

// logCancel calls done once the log has this signer's cancellation of a proposal, and has saved it.
func (a *Approver) logCancel(h *shelf.Held, done func(error)) {
	own, _ := a.view.Number()
	if !h.Authority().HasTickets() {
		done(a.cfg.Rollout.Explain(proposal.ErrNeedsSwitch))
		return
	}
	if a.view.Ledger.Directory().Registry.Cancelled(own, h.Hash) {
		a.cfg.Outbox.AwaitSaved(a.view.Head().Height(), done)
		return
	}
	err := a.cfg.Outbox.Enqueue(trust.NewRecord(&trust.Cancel{Mandate: h.Hash}), func(receipt ledger.Receipt, err error) {
		if err != nil {
			done(err)
		} else {
			a.cfg.Outbox.AwaitSaved(receipt.Head.Height, done)
		}
	})
	if err != nil {
		done(err)
	}
}

// logCancels submits those that a restart has interrupted. It drops those that a denial has overtaken, since voters refuse them.
func (a *Approver) logCancels() {
	own, err := a.view.ID()
	for _, h := range a.shelf.All() {
		cancel := trust.Cancel{Mandate: h.Hash}
		switch {
		case err != nil || !h.Discarded || !h.Authority().HasTickets() || !a.view.Ready():
		case a.tooLate(h):
			a.cfg.Outbox.Drop(trust.SequenceControl, func(u *trust.Update) bool {
				queued, is := u.Record.(*trust.Cancel)
				return is && *queued == cancel
			}, nil)
		case !a.view.Ledger.Directory().Registry.Cancelled(own, h.Hash):
			_ = a.cfg.Outbox.Enqueue(trust.NewRecord(&cancel), nil) // the next head tries again
		}
	}
}

// refusable reports whether a complete proposal has met an obstacle that may pass, and would then take effect by itself.
// A command reports that obstacle only once the proposal has been called off.
func refusable(h *shelf.Held, problem error) bool {
	return problem != nil && h.Missing() == 0 && h.Change() == nil && !h.ActsAtOnce() && !errors.Is(problem, retry.ErrBehind) && !errors.Is(problem, ErrOvertaken)
}

// callOff takes back this signer's approval of such a proposal.
func (a *Approver) callOff(h *shelf.Held) {
	if own, err := a.view.ID(); err == nil && h.ApprovedBy(own) && a.view.Ready() {
		_ = a.cfg.Outbox.Enqueue(trust.NewRecord(&trust.Cancel{Mandate: h.Hash}), nil) // the next head tries again
	}
}

// cancelled reports whether a signer has taken back its approval of a proposal.
func (a *Approver) cancelled(h *shelf.Held, id trust.SignerID) bool {
	registry := &a.view.Ledger.Directory().Registry
	return registry.Cancelled(id, h.Hash) || h.Discarded && a.view.IsOwn(id) && !a.tooLate(h) ||
		!h.Authority().HasTickets() && registry.Discards(id, h.Statements()[0]) > 0
}

// retractors lists the signers that have.
func (a *Approver) retractors(h *shelf.Held) []trust.SignerID {
	return slices.DeleteFunc(h.Authority().ActiveIDs(), func(id trust.SignerID) bool { return !a.cancelled(h, id) })
}

// discount takes the cancelled approvals out of a proposal, unless it is too late for that, and reports whether there were any.
func (a *Approver) discount(h *shelf.Held) bool {
	void := func(approval proposal.Approval) bool {
		return a.cancelled(h, approval.Signer) || a.distrusts(h, approval.Signer)
	}
	if !slices.ContainsFunc(h.Approvals, void) {
		return false
	}
	// The log heeds a cancellation of a release even if that is out, so the release then needs another approval.
	if change := h.Change(); a.tooLate(h) && (change == nil || h.Recovers() || change.RemovesStolen(h.Authority())) {
		return false
	}
	h.Approvals = slices.DeleteFunc(slices.Clone(h.Approvals), void)
	return true
}

// recount applies new cancellations to a proposal on the shelf, and reports whether there were any. It forgets one that nobody approves any more.
func (a *Approver) recount(h *shelf.Held) bool {
	if !a.discount(h) {
		return false
	}
	if len(h.Approvals) == 0 && !h.Discarded {
		a.shelf.Remove(h)
	}
	a.save(h)
	if h.Missing() > 0 {
		a.end(h, ledger.Receipt{}, cmp.Or(a.problem(h), error(trust.ErrTooFewApprovals)))
	}
	return true
}
