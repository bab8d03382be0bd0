package revoke

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// An agent of 0.9.1 passes on only a hold's twin, which has no motive, and the log takes whichever form comes first.
// If that is the twin, the motive follows in a trust.Sought, and the caller waits for that.

// watchTwins remembers the open holds whose twins would lose something, since a sealed twin ends its hold.
func (r *Revoker) watchTwins() {
	r.twinned = slices.DeleteFunc(r.open(), func(h openHold) bool { return h.Twin == nil || h.Motive == trust.Motive{} })
}

// explainTwins submits the motives of the holds whose twins have revoked machines in some new blocks.
func (r *Revoker) explainTwins(applied []trust.Applied) {
	for i := 0; len(r.twinned) > 0 && i < len(applied); i++ {
		for _, e := range applied[i].Entries {
			at := slices.IndexFunc(r.twinned, func(h openHold) bool { return e.Update.Denial != nil && h.Twin.ID() == e.Update.Denial.ID() })
			if at < 0 || e.Outcomes[0].Refusal != 0 {
				continue
			}
			h := r.twinned[at]
			note := &trust.Sought{Machines: h.Twin.Targets, Permit: h.Motive.Permit}
			if text := r.cfg.Reasons.Text(h.Motive.Reason); text != nil {
				note.Reason, note.Actor = text.Text, text.Actor
			}
			forget := func(ledger.Receipt, error) {
				r.explaining = slices.DeleteFunc(r.explaining, func(other *trust.Sought) bool { return other == note })
			}
			if err := r.cfg.Outbox.Enqueue(trust.NewRecord(note), forget); err == nil { // only a removed or flooded signer fails
				r.explaining = append(r.explaining, note)
			}
		}
	}
	r.watchTwins()
}

// awaitExplained passes a receipt on once the log has the motives of some machines' twins, and has saved them.
func (r *Revoker) awaitExplained(machines []trust.Target, receipt ledger.Receipt, done func(ledger.Receipt, error)) {
	for _, note := range slices.Backward(r.explaining) { // they are sealed in order
		if !slices.Contains(machines, note.Machines[0]) {
			continue
		}
		err := r.cfg.Outbox.Enqueue(trust.NewRecord(note), func(logged ledger.Receipt, err error) {
			if err != nil {
				done(receipt, err)
			} else {
				r.cfg.Outbox.AwaitSaved(logged.Head.Height, func(err error) { done(receipt, err) })
			}
		})
		if err != nil {
			done(receipt, err)
		}
		return
	}
	done(receipt, nil)
}
