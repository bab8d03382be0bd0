package trust

import "slices"

// While a network supports agents of 0.9.1, each denial carries a twin: the same statement as an OldDenial.
// This file has all that the rules do for those agents.

// misleadsOldAgents reports whether such an agent would answer wrongly after an update. It can read no page with a suspension
// or a tag, and it keeps an approved revocation through any dismissal. CheckHold refuses a hold that suspends.
func (u *Update) misleadsOldAgents() bool {
	switch u.Kind {
	case KindAmend, KindAmendment, KindEnd, KindAcceptance, KindCharge:
		return true
	case KindTokens:
		batch, _ := u.Record.(*TokenBatch)
		return batch != nil && batch.flags()&^batchMigrated != 0
	case KindOrder:
		return u.Revocation.Suspend
	case KindChange:
		return u.Change != nil && u.Change.Dismiss
	case KindHeal:
		return u.Heal != nil && slices.ContainsFunc(u.Heal.Ends, func(e HealEnd) bool { return e.Does() != KindRevoke })
	default:
		return slices.ContainsFunc(u.Admissions, func(a Admission) bool { return a.extended() || a.Backers != 0 })
	}
}

// ticketMark is set in the date of a hold's twin, which no agent of 0.9.1 reads, and the rest of that is the hold's ticket.
// So the log spends the same ticket whichever form reaches it first.
const ticketMark = 1 << 62

// NewTwin returns the twin of a hold that revokes a target, for the head's epoch. Its signer has yet to sign its Statement.
func (h *Hold) NewTwin(epoch uint32, target Target) *OldDenial {
	return &OldDenial{Kind: DenySingleSigner, Signer: h.Signer, Targets: []Target{target}, Issued: ticketMark | uint64(h.Ticket), Epoch: epoch}
}

// Ticket returns the ticket of the hold whose twin this is, if it is one.
func (d *OldDenial) Ticket() (_ Ticket, isTwin bool) {
	return Ticket(d.Issued &^ ticketMark), d.Kind == DenySingleSigner && d.Issued&ticketMark != 0
}

// TwinOf returns a denial's twin, if it has one that says the same. The twin's signatures are still to be verified.
func TwinOf(d Denial) *OldDenial {
	switch d := d.(type) {
	case *Hold:
		if twin := d.Twin; twin != nil && !d.Suspend && twin.Signer == d.Signer {
			if ticket, isTwin := twin.Ticket(); isTwin && ticket == d.Ticket && twin.Targets[0].Ref() == d.Machine {
				return twin
			}
		}
	case *Order:
		same := func(t Target, m Listed) bool { return t.Slot == m.Slot && t.occupant() == m.Occupant }
		if twin := d.Twin; twin != nil && twin.Kind == DenyApproved && slices.EqualFunc(twin.Targets, d.Revocation.Machines, same) {
			return twin
		}
	case *Removal:
		if twin := d.Twin; twin != nil && twin.Kind == DenyRemoval && twin.Change.Authority.Hash() == d.Change.Authority.Hash() {
			return twin
		}
	}
	return nil
}

// spendOnOldDenial spends the ticket that a sealed old denial names, or else the newest, which no honest signer uses first.
func (r *run) spendOnOldDenial(d *OldDenial) {
	tickets := r.summary.Tickets(d.Signer)
	ticket, isTwin := d.Ticket()
	if !isTwin || !tickets.Has(ticket) {
		ticket = tickets.Unspent[len(tickets.Unspent)-1]
	}
	r.spendTicket(d.Signer, ticket)
}

// endOldDenials ends all that a signer whose tickets are burnt has signed in the old form. The new authority is in place.
func (r *run) endOldDenials(id SignerID) {
	if authority := &r.summary.Authority; authority.Active(id) != nil {
		r.endDenials(id, authority.Epoch)
	} else {
		r.endDenials(id, AllEpochs)
	}
}
