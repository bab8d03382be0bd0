package approve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// standByStep spaces out the signers that take over a complete proposal
// from the one that completed it, so that as a rule it is submitted once.
const standByStep = time.Second

// An effort is a signer's to put a complete proposal into force.
type effort struct {
	// started says that the denials have gone out.
	started bool
	// updates has one for each part, and sending its submission while there is one.
	updates []trust.Update
	sending []*outbox.Submission
	timer   node.Timer // of the stand-by
	waiters []func(ledger.Receipt, error)
}

// effortOf returns an empty one, which is not kept, if none has begun.
func (a *Approver) effortOf(h *shelf.Held) *effort {
	if e := a.efforts[h.Hash]; e != nil {
		return e
	}
	return new(effort)
}

func (a *Approver) beginEffort(h *shelf.Held) *effort {
	a.efforts[h.Hash] = a.effortOf(h)
	return a.efforts[h.Hash]
}

// end stops the effort for a proposal, and tells those who wait.
func (a *Approver) end(h *shelf.Held, receipt ledger.Receipt, err error) {
	e := a.effortOf(h)
	delete(a.efforts, h.Hash)
	if e.timer != nil {
		e.timer.Stop()
	}
	for _, submission := range e.sending {
		submission.Cancel()
	}
	if len(e.waiters) > 0 {
		a.answer(h, receipt, err, func(receipt ledger.Receipt, err error) { retry.Tell(e.waiters, receipt, err) })
	}
}

// answer gives a proposal's outcome once the log has its reason too.
func (a *Approver) answer(h *shelf.Held, receipt ledger.Receipt, err error, done func(ledger.Receipt, error)) {
	if err != nil {
		done(receipt, err)
		return
	}
	a.cfg.Reasons.Await([]trust.Hash{h.Reason.Digest()}, receipt, done)
}

// standBy has the signer enact a complete proposal if nobody else does first, or call it off if the log refuses it.
func (a *Approver) standBy(h *shelf.Held) {
	if _, err := a.view.ID(); err != nil || h.Missing() > 0 || h.Discarded {
		return
	}
	e := a.beginEffort(h)
	if e.timer != nil || e.started && !refusable(h, a.problem(h)) {
		return
	}
	e.timer = a.view.Env.After(a.turn(h), func() {
		if e.timer = nil; a.view.TrailsMost() && !h.EndsWait() {
			a.standBy(h)
		} else if err := a.problem(h); refusable(h, err) {
			a.callOff(h)
		} else if err != nil {
			a.end(h, ledger.Receipt{}, err)
		} else if err := a.enact(h); err != nil {
			a.view.Env.Log().Warn("cannot submit an approved proposal", "proposal", h.ID(), "error", err)
		}
	})
}

// turn is how long this signer leaves a proposal to others.
func (a *Approver) turn(h *shelf.Held) time.Duration {
	id, _ := a.view.Number()
	turn := slices.Index(h.Approvers(), id)
	if turn < 0 {
		turn = len(h.Approvals) + int(id)
	}
	return time.Duration(1+turn) * standByStep
}

// enact sends out the denials of a proposal that has enough approvals, and submits it.
func (a *Approver) enact(h *shelf.Held) error {
	if h.Missing() > 0 || a.effortOf(h).started {
		return nil
	}
	updates := h.Updates()
	last := &updates[len(updates)-1]
	// The replicas' refusal would prove nothing, so the signer builds a block itself.
	// One that follows lost blocks has room only for their recovery, and a removal must not wait for that.
	directory := a.view.Ledger.Directory()
	if afterLost := directory.AwaitsRecovery() || h.Epoch() > a.view.Head().Authority().Epoch; h.Change() != nil && !h.Recovers() && !afterLost {
		if _, err := trust.NewBuilder(a.view.Head(), directory, a.view.Verifier).Add(last); err != nil {
			return err
		}
	}
	for _, d := range h.Denials() {
		if err := a.view.Feed.Deny(d); err != nil {
			return err
		}
	}
	e := a.beginEffort(h)
	if e.started = true; h.Recovers() {
		a.cfg.Bridge.Enact(last)
		a.view.Env.Post(a.cfg.Ordered)
		return nil
	}
	e.updates, e.sending = updates, make([]*outbox.Submission, len(updates))
	a.submit(h)
	return nil
}

// submit puts the parts that are left to the replicas. The change comes last, since it ends the epoch of the others.
func (a *Approver) submit(h *shelf.Held) {
	e, left := a.effortOf(h), 0
	if err := a.problem(h); err != nil && h.Change() != nil || errors.Is(err, ErrOvertaken) {
		a.end(h, ledger.Receipt{}, err)
		return
	}
	for i := range e.updates {
		wanted := !a.view.Ledger.Directory().AwaitsRecovery() && !a.done(h, i)
		if change := e.updates[i].Change; change != nil {
			wanted = wanted && left == 0 && a.heldBack(change) == nil
		}
		if !wanted || left >= outbox.Window {
			e.sending[i].Cancel()
			e.sending[i] = nil
			continue
		}
		if left++; e.sending[i] == nil {
			e.sending[i] = a.cfg.Outbox.Submit(e.updates[i])
		}
	}
}

// Resubmit follows each word of a replica on who runs, which may end what holds a change back.
func (a *Approver) Resubmit() {
	for _, h := range a.shelf.All() {
		if a.effortOf(h).started && h.Change() != nil && !a.settled(h) {
			a.submit(h)
		}
	}
}

// heldBack says what a change waits for, besides the other parts of its proposal.
func (a *Approver) heldBack(change *trust.Change) error {
	for _, r := range change.Revouches {
		if k := a.view.Ledger.Directory().Meant(r.Machine); k != nil && k.StandsIn() {
			return fmt.Errorf("it keeps the machine at %s, whose credential the log lacks: switch that on, or propose the removal without it", k.MeshAddress())
		}
	}
	return a.checkSealers(&change.Authority)
}

// checkSealers holds back a change after which the servers that run could seal nothing.
func (a *Approver) checkSealers(next *trust.Authority) error {
	return cmp.Or(a.cfg.Health.CheckQuorum(next), a.cfg.Rollout.CheckSwitch(next))
}

// Problem says which complete change is held back, if any.
func (a *Approver) Problem() string {
	for _, h := range a.shelf.Listed() {
		if !a.effortOf(h).started || h.Change() == nil || h.Recovers() || a.settled(h) {
			continue
		}
		if err := a.checkSealers(&h.Change().Authority); err != nil {
			return fmt.Sprintf("proposal %s is approved, but not sealed: %v", h.ID(), err)
		}
	}
	return ""
}

// enforced reports whether this signer has a denial of the proposal in force.
func (a *Approver) enforced(h *shelf.Held) bool {
	list := a.view.Denials()
	return list.Len() > 0 && slices.ContainsFunc(h.Denials(), func(d trust.Denial) bool { return list.Enforces(d.ID()) })
}
