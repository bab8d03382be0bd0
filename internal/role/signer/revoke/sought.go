package revoke

import (
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
)

// LogRequest logs the request to block up to trust.MaxItems machines that are out already. It passes over one that cannot come
// back, unless that had left and the log has no such request.
func (r *Revoker) LogRequest(machines []trust.Target, why motive.Motive, done func(ledger.Receipt, error)) {
	sought, authority := &trust.Sought{Reason: why.Reason, Actor: why.Actor, Permit: why.Permit}, r.view.Head().Authority()
	for _, machine := range machines {
		m, err := r.view.Ledger.Machine(machine.Identity)
		noted := !authority.HasTickets()
		if err == nil && m.End != nil && m.End.Kind == trust.KindLeave {
			noted, err = r.view.Ledger.Requested(m, r.view.Ledger.Records())
		}
		if r.view.Fatal(err) != nil {
			done(ledger.Receipt{}, err)
			return
		} else if !noted {
			sought.Machines = append(sought.Machines, machine)
		}
	}
	record := trust.Record(sought)
	if !authority.HasTickets() {
		record = (*trust.Note)(sought)
	}
	if len(sought.Machines) == 0 {
		done(ledger.Receipt{Head: r.view.Head().Head()}, nil)
	} else if !authority.HasRecords() {
		done(ledger.Receipt{}, proposal.ErrNeedsSwitch)
	} else if err := r.cfg.Outbox.Enqueue(trust.NewRecord(record), done); err != nil {
		done(ledger.Receipt{}, err)
	}
}
