package revoke

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
)

// NoteLeft logs the request to revoke each of some machines that had left, unless the log has one. It calls done once all are sealed.
func (r *Revoker) NoteLeft(machines []trust.Target, why motive.Motive, done func(ledger.Receipt, error)) {
	var records []trust.Record
	for _, machine := range machines {
		m, err := r.view.Ledger.Machine(machine.Identity)
		noted := true
		if err == nil && m.End != nil && m.End.Kind == trust.KindLeave {
			noted, err = r.view.Ledger.Requested(m, r.view.Ledger.Records())
		}
		switch authority := r.view.Head().Authority(); {
		case r.view.Fatal(err) != nil:
			done(ledger.Receipt{}, err)
			return
		case noted:
		case authority.HasTickets():
			records = append(records, ledger.RequestFor(m.Identity, why.Reason, why.Actor))
		case authority.HasRecords():
			records = append(records, &trust.Note{Machines: []trust.Target{machine}, Reason: why.Reason, Actor: why.Actor, Permit: why.Permit})
		}
	}
	for i, record := range records {
		last := done // one signer's records are sealed in order
		if i < len(records)-1 {
			last = nil
		}
		if err := r.cfg.Outbox.Enqueue(trust.NewRecord(record), last); err != nil {
			done(ledger.Receipt{}, err)
			return
		}
	}
	if len(records) == 0 {
		done(ledger.Receipt{Head: r.view.Head().Head()}, nil)
	}
}
