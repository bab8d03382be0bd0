package revoke

import (
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/motive"
)

// This file has the forms of 0.9.1. They are all that a signer signs before the switch to version 4 of the
// rules. After it each hold has one as its twin, until the network ends its support for old agents.

// signOldDenials has no ticket to sign on. The motive follows in a note, which a restart may lose.
func (r *Revoker) signOldDenials(id trust.SignerID, machines []trust.Target, why motive.Motive) error {
	head, epoch := r.view.Head(), r.view.Furthest().Authority().Epoch
	for _, machine := range machines {
		if err := r.view.Feed.Deny(trust.NewDenialIn(epoch, head.Network, id, r.cfg.Key, machine, uint64(max(0, r.view.Env.Now().UnixMilli())))); err != nil {
			return fmt.Errorf("%w: %w", trust.ErrBudgetSpent, err)
		}
	}
	if why != (motive.Motive{}) {
		r.LogOldNote(&trust.Note{Machines: machines, Reason: why.Reason, Actor: why.Actor, Permit: why.Permit})
	}
	return nil
}

// LogOldNote submits a note, if the rules in force take any.
func (r *Revoker) LogOldNote(note *trust.Note) {
	if authority := r.view.Head().Authority(); authority.HasRecords() && !authority.HasTickets() {
		_ = r.cfg.Outbox.Enqueue(trust.NewRecord(note), nil) // a reason may be missing
	}
}

// dropOldNotes keeps a note that the switch has overtaken from holding up its sequence.
func (r *Revoker) dropOldNotes() {
	if r.view.Head().Authority().HasTickets() {
		r.cfg.Outbox.Drop(trust.SequenceControl, func(u *trust.Update) bool { return u.Kind == trust.KindNote }, nil)
	}
}

// twinOf returns nil if no old agent needs one.
func (r *Revoker) twinOf(hold *trust.Hold, machine trust.Target) *trust.OldDenial {
	head := r.view.Furthest()
	if head.Settings().OldAgentsEnded {
		return nil
	}
	twin := hold.NewTwin(head.Authority().Epoch, machine)
	twin.Signature = r.cfg.Key.Sign(twin.Statement(head.Network))
	return twin
}

// holdOf returns what a single signer's denial asks for, or nil for any other kind.
func holdOf(d *trust.OldDenial) (_ *trust.Hold, ticketed bool) {
	if d.Kind != trust.DenySingleSigner {
		return nil, false
	}
	ticket, isTwin := d.Ticket()
	return &trust.Hold{Signer: d.Signer, Ticket: ticket, Machine: d.Targets[0].Ref()}, isTwin
}

func releasedInOldForm(head *trust.State, id trust.SignerID) bool {
	return !head.Settings().OldAgentsEnded && head.Budget(id) > 0 && head.Summary.DenialsFrom(id) > head.Authority().Epoch
}
