package revoke

import (
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/motive"
)

// LogRequest logs the request to block up to trust.MaxItems machines that are out already. For those that had left it is logged
// once, with its reason. For those that could come back it is logged each time, as a ledger.KeepOut.
func (r *Revoker) LogRequest(machines []trust.Target, why motive.Motive, done func(ledger.Receipt, error)) {
	left, authority := &trust.Sought{Reason: why.Reason, Actor: why.Actor, Permit: why.Permit}, r.view.Head().Authority()
	var others []trust.Target
	for _, machine := range machines {
		m, err := r.view.Ledger.Machine(machine.Identity)
		noted := true
		if err == nil && m.End != nil && m.End.Kind == trust.KindLeave {
			noted, err = r.view.Ledger.Requested(m, r.view.Ledger.Records())
		} else if authority.HasTickets() {
			others = append(others, machine)
		}
		if r.view.Fatal(err) != nil {
			done(ledger.Receipt{}, err)
			return
		} else if !noted {
			left.Machines = append(left.Machines, machine)
		}
	}
	var records []trust.Record
	switch {
	case len(left.Machines) == 0:
	case authority.HasTickets():
		records = append(records, left)
	case authority.HasRecords():
		records = append(records, (*trust.Note)(left))
	default:
		done(ledger.Receipt{}, proposal.ErrNeedsSwitch)
		return
	}
	if len(others) > 0 {
		records = append(records, ledger.KeepOut(others, why.Permit))
	}
	if len(records) == 0 {
		done(ledger.Receipt{Head: r.view.Head().Head()}, nil)
	}
	for i, record := range records { // they are sealed in this order
		told := done
		if i < len(records)-1 {
			told = nil
		}
		if err := r.cfg.Outbox.Enqueue(trust.NewRecord(record), told); err != nil {
			done(ledger.Receipt{}, err)
			return
		}
	}
}
