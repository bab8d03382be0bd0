package replica

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// tellWhyOut answers a machine that holds a token, and joins again unless a person revoked it.
func (r *Replica) tellWhyOut(w waiter) {
	if !r.canSearch(w) || !r.affordable(w, blockReadBytes) {
		return
	}
	why := &wire.WhyOut{Tag: w.tag}
	if err := r.findWhyOut(w.conn.key, why); err != nil && !errors.Is(err, ledger.ErrLost) {
		r.env.Fail(err)
		return
	}
	w.conn.send(why)
}

// findWhyOut gives no cause for an end in lost blocks, since a person may have asked for it.
func (r *Replica) findWhyOut(identity trust.PublicKey, why *wire.WhyOut) error {
	m, err := r.ledger.Machine(identity)
	if err != nil || m.End == nil || m.End.Height > r.group.Saved() {
		return err
	}
	why.Admitted, why.Over = m.Admitted, m.End.Kind == trust.KindLeave
	if m.End.Kind != trust.KindRevoke {
		return nil
	}
	entry, err := r.ledger.Ending(m)
	if err == nil && entry.Update.Kind == trust.KindEnd {
		why.Over = entry.Update.Ending.Cause == trust.CauseTime
		why.Silence = !why.Over
	}
	return err
}
