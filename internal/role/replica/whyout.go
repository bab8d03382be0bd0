package replica

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// tellWhyOut answers a machine that holds a token, and joins again unless a person revoked it.
func (r *Replica) tellWhyOut(w waiter, ask *wire.AskWhyOut) {
	if !r.canSearch(w) || !r.affordable(w, blockReadBytes) {
		return
	}
	why := &wire.WhyOut{Tag: w.tag, Spent: r.isSpent(ask)}
	if err := r.findWhyOut(w.conn.key, why); err != nil && !errors.Is(err, ledger.ErrLost) {
		r.env.Fail(err)
		return
	}
	w.conn.send(why)
}

func (r *Replica) isSpent(ask *wire.AskWhyOut) bool {
	directory := r.ledger.Directory()
	use := directory.Token(ask.Token)
	token, recorded := directory.Registry.Token(ask.Token)
	return use.Withdrawn || use.Uses >= ask.Uses || recorded && directory.Registry.Closed(token) || uint64(r.env.Now().Unix()) >= ask.Expires
}

// findWhyOut gives no cause for an end in lost blocks, since a person may have asked for it.
func (r *Replica) findWhyOut(identity trust.PublicKey, why *wire.WhyOut) error {
	m, err := r.ledger.Machine(identity)
	if err != nil || m.End == nil || m.End.Height > r.group.Saved() {
		return err
	}
	why.Admitted = m.Admitted
	if held, err := r.heldByAPerson(m); err != nil || held {
		return err
	}
	if why.Over = m.End.Kind == trust.KindLeave; m.End.Kind != trust.KindRevoke {
		return nil
	}
	entry, err := r.ledger.Ending(m)
	if err == nil && entry.Update.Kind == trust.KindEnd {
		why.Over = entry.Update.Ending.Cause == trust.CauseTime
		why.Silence = !why.Over
	}
	return err
}

// heldByAPerson reports whether a machine ended under a person's suspension, or a person asked to keep it out once it was.
func (r *Replica) heldByAPerson(m ledger.Machine) (bool, error) {
	outSince := m.End.Height
	suspension, height, err := r.ledger.Suspension(m.Slot, m.End.Height)
	if err != nil {
		return false, err
	} else if suspension != nil && height > m.Admitted {
		if suspension.Update.Kind != trust.KindEnd {
			return true, nil
		}
		outSince = height
	}
	sought, err := r.ledger.LastSought(m.Identity)
	return sought >= outSince, err
}
