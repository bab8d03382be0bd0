package revoke

import (
	"slices"

	"meshlock/internal/core/trust"
)

// An openHold is one of the signer's own that is in force, and has not lost its ticket to another. An old denial is given in the same form.
type openHold struct {
	*trust.Hold
	id trust.Hash
	// ticketed is false of an old denial that is no hold's twin.
	ticketed bool
}

// open returns them in the order of arrival.
func (r *Revoker) open() (open []openHold) {
	list := r.view.Denials()
	for _, d := range list.All() {
		h := openHold{ticketed: true}
		switch d := d.(type) {
		case *trust.Hold:
			h.Hold = d
		case *trust.OldDenial:
			h.Hold, h.ticketed = holdOf(d)
		}
		if h.Hold == nil || !r.view.IsOwn(h.Signer) {
			continue
		}
		if h.id = d.ID(); list.Enforces(h.id) && (!h.ticketed || !r.view.Head().Summary.Tickets(h.Signer).Spent(h.Ticket)) {
			open = append(open, h)
		}
	}
	return open
}

// covering returns a hold that asks at least as much for a machine, or nil.
func covering(open []openHold, machine trust.Target, suspend bool) *trust.Hold {
	for _, h := range open {
		if h.Machine.Names(machine) && (suspend || !h.Suspend) {
			return h.Hold
		}
	}
	return nil
}

// freeTickets returns those that no known hold or amendment uses, and that no lost block is known to have spent, the oldest first.
func (r *Revoker) freeTickets(id trust.SignerID) []trust.Ticket {
	open, shown := r.open(), r.view.Feed.FurthestKnown().Summary.Tickets(id)
	amending := r.unsealedAmends()
	return slices.DeleteFunc(slices.Clone(r.view.Furthest().Summary.Tickets(id).Unspent), func(ticket trust.Ticket) bool {
		return shown.Spent(ticket) || slices.ContainsFunc(open, func(h openHold) bool { return h.ticketed && h.Ticket == ticket }) ||
			slices.ContainsFunc(amending, func(m trust.Amend) bool { return m.Ticket == ticket })
	})
}

// chooseTicket picks one of the free tickets that as many machines as possible will take a hold on. Machines on another branch
// take only one that is unspent there, and machines that lag may not know the newest. A random one of the
// others is unlikely to be one that a restored disk has forgotten using.
func (r *Revoker) chooseTicket(id trust.SignerID, free []trust.Ticket) trust.Ticket {
	for _, rival := range r.view.Feed.Rivals() {
		theirs := rival.Summary.Tickets(id)
		if shared := slices.DeleteFunc(slices.Clone(free), func(ticket trust.Ticket) bool { return !theirs.Has(ticket) }); len(shared) > 0 {
			free = shared
		}
	}
	return free[r.view.Env.Rand().IntN((len(free)+1)/2)]
}

// Budget returns how many more machines the signer may block alone.
func (r *Revoker) Budget() int {
	id, err := r.view.ID()
	if err != nil || r.released(id) {
		return 0
	}
	head := r.view.Furthest()
	unpaid := slices.DeleteFunc(r.open(), func(h openHold) bool { return h.ticketed && head.Summary.Tickets(id).Spent(h.Ticket) })
	budget := max(0, head.Budget(id)-len(unpaid)-len(r.unsealedAmends()))
	if head.Authority().HasTickets() {
		budget = min(budget, len(r.freeTickets(id)))
	}
	return budget
}

// released reports whether approvers have ended the signer's holds, and have yet to refill it.
func (r *Revoker) released(id trust.SignerID) bool {
	furthest := r.view.Furthest()
	return r.view.Denials().Frozen(id) || furthest.Summary.Tickets(id).Halted || releasedInOldForm(furthest, id)
}

// Unsealed counts the signer's holds that await their seal.
func (r *Revoker) Unsealed() int { return len(r.open()) }

// AskedBy returns the machines that a permit has had blocked or resumed, as far as the log does not show that yet.
// Suspending are those of them that an open hold suspends.
func (r *Revoker) AskedBy(permit trust.PublicKey) (machines, suspending []trust.Target) {
	add := func(to *[]trust.Target, machine trust.Ref, why trust.Motive) {
		if k := r.view.Ledger.Directory().Ref(machine); k != nil && why.Permit == permit {
			*to = append(*to, k.Target())
		}
	}
	for _, h := range r.open() {
		if add(&machines, h.Machine, h.Motive); h.Suspend {
			add(&suspending, h.Machine, h.Motive)
		}
	}
	for _, u := range r.cfg.Outbox.Unsealed(trust.SequenceControl) {
		for item := 0; u.Resumption != nil && item < len(u.Resumption.Machines); item++ {
			add(&machines, u.Resumption.Ref(item), u.Motive())
		}
		if note, is := u.Record.(*trust.Note); is && note.Permit == permit {
			machines = append(machines, note.Machines...)
		}
	}
	for _, note := range r.explaining {
		if note.Permit == permit {
			machines = append(machines, note.Machines...)
		}
	}
	return machines, suspending
}
