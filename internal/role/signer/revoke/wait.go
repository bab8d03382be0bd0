package revoke

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/retry"
)

// A wait has the callers of one request. It is not stored, and signs nothing.
type wait struct {
	Request
	waiters []func(ledger.Receipt, error)
	// reasons are the digests that the request's holds sign.
	reasons []trust.Hash
	// burntIn is that of the signer's tickets when the request was last made.
	burntIn uint32
	// suspended has the slots that the signer's holds have suspended since, and receipt names the last of those holds.
	suspended map[uint32]bool
	receipt   ledger.Receipt
}

func (r *Revoker) await(request Request, done func(ledger.Receipt, error)) {
	at := slices.IndexFunc(r.waits, func(w *wait) bool { return w.Suspend == request.Suspend && slices.Equal(w.Machines, request.Machines) })
	if at < 0 {
		if at = len(r.waits); at >= outbox.MaxJobs {
			done(ledger.Receipt{}, retry.ErrBusy)
			return
		}
		r.waits = append(r.waits, &wait{Request: request, suspended: map[uint32]bool{}})
	}
	w, open := r.waits[at], r.open()
	for _, machine := range w.Machines {
		if h := covering(open, machine, w.Suspend); h != nil && !slices.Contains(w.reasons, h.Motive.Reason) {
			w.reasons = append(w.reasons, h.Motive.Reason)
		}
	}
	id, _ := r.view.Number()
	w.burntIn, w.waiters = r.view.Head().Summary.Tickets(id).BurntIn, retry.Add(w.waiters, done)
	r.settle(w)
}

// noteSealed finds a wait's suspensions in new blocks. The head may not show them, since a resumption can follow at once.
func (r *Revoker) noteSealed(w *wait, applied []trust.Applied) {
	for i := 0; w.Suspend && i < len(applied); i++ {
		for _, e := range applied[i].Entries {
			h := e.Update.Hold
			if h != nil && h.Suspend && r.view.IsOwn(h.Signer) && e.Outcomes[0].Refusal == 0 && slices.ContainsFunc(w.Machines, h.Machine.Names) {
				w.suspended[h.Machine.Slot], w.receipt = true, ledger.Receipt{Update: e.Update.Hash(), Head: applied[i].Head()}
			}
		}
	}
}

// settle answers a wait if its machines are all out, or one of them will not be by the holds that are open.
func (r *Revoker) settle(w *wait) {
	left := slices.DeleteFunc(slices.Clone(w.Machines), func(machine trust.Target) bool {
		return w.suspended[machine.Slot] || r.achieved(r.view.Latest(machine), w.Suspend)
	})
	var receipt ledger.Receipt
	var err error
	if len(left) == 0 {
		receipt, err = r.receiptOf(w)
	} else if err = r.obstacle(w, left); err == nil {
		return
	}
	r.waits = slices.DeleteFunc(r.waits, func(other *wait) bool { return other == w })
	waiters := w.waiters
	if w.waiters = nil; err != nil {
		retry.Tell(waiters, receipt, err)
		return
	}
	r.cfg.Reasons.Await(w.reasons, receipt, func(receipt ledger.Receipt, err error) {
		if err != nil {
			retry.Tell(waiters, receipt, err)
		} else {
			r.awaitExplained(w.Machines, receipt, func(receipt ledger.Receipt, err error) { retry.Tell(waiters, receipt, err) })
		}
	})
}

// obstacle says why some machines of a wait will stay in, if so.
func (r *Revoker) obstacle(w *wait, left []trust.Target) error {
	id, err := r.view.ID()
	open := r.open()
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(left, r.view.IsRelay):
		return trust.ErrRelay
	case !slices.ContainsFunc(left, func(machine trust.Target) bool { return covering(open, r.view.Latest(machine), w.Suspend) == nil }):
		return nil
	case r.released(id) || r.view.Head().Summary.Tickets(id).BurntIn != w.burntIn:
		return ErrOverruled
	case r.Budget() > 0:
		return ErrSignAgain
	default:
		return trust.ErrBudgetSpent
	}
}

// receiptOf has trust.ErrNoSuchMachine as the outcome of a machine that has gone, other than by this signer's hold.
func (r *Revoker) receiptOf(w *wait) (ledger.Receipt, error) {
	if !w.Suspend {
		return r.view.EndOf(w.Machines, func(u *trust.Update) bool {
			return len(u.Approvals) == 0 && r.view.IsOwn(u.Signer)
		})
	}
	receipt := w.receipt
	if receipt.Head.Height == 0 {
		receipt.Head = r.view.Head().Head()
	}
	receipt.Outcomes = r.view.Absences(w.Machines)
	return receipt, nil
}
