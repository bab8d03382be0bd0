package notes

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// WithinLimit reports whether a permit would have asked for no more than limit machines since a time, if it asked for some more.
// The notes are the count, so it survives an old or empty disk, and a machine that is asked for again counts once.
//
// A note has no date. FirstSince gives a height below which every block was sealed before a time. That takes some
// reading, and an earlier answer can only count too much, so it is asked only when the count seems to be over the limit.
func (b *Book) WithinLimit(permit trust.PublicKey, more []trust.Target, limit int, since time.Time, firstSince func(time.Time) uint64) (bool, error) {
	if b.dayBegan > 0 {
		if asked, err := b.asked(permit, more); err != nil || len(asked) <= limit {
			return err == nil, err
		}
	}
	b.dayBegan = max(b.dayBegan, firstSince(since))
	asked, err := b.asked(permit, more)
	count := len(asked)
	for _, identity := range asked {
		if err != nil || count <= limit {
			break
		}
		var late bool
		if late, err = b.askedLate(permit, identity); late {
			count--
		}
	}
	return err == nil && count <= limit, err
}

// Uncounted returns those of some machines that a permit has not asked for since a height.
func (b *Book) Uncounted(permit trust.PublicKey, machines []trust.Target, dayBegan uint64) ([]trust.Target, error) {
	b.dayBegan = max(b.dayBegan, dayBegan)
	asked, err := b.asked(permit, nil)
	return slices.DeleteFunc(slices.Clone(machines), func(m trust.Target) bool {
		_, counted := asked[ledger.SubjectOf(m.Identity)]
		return counted
	}), err
}

// asked returns the identities in the day's notes that name a permit, and those of some more machines.
func (b *Book) asked(permit trust.PublicKey, more []trust.Target) (map[ledger.Subject]trust.PublicKey, error) {
	id, _ := b.signer.ID() // it has one, since it has a permit
	logged, err := b.ledger.AskedBy(id, permit, b.dayBegan)
	asked := make(map[ledger.Subject]trust.PublicKey, len(logged)+len(more))
	for _, identity := range logged {
		asked[ledger.SubjectOf(identity)] = identity
	}
	add := func(machines []trust.Target) {
		for _, m := range machines {
			asked[ledger.SubjectOf(m.Identity)] = m.Identity
		}
	}
	add(more)
	for _, w := range b.unsaved {
		if w.Permit == permit {
			add(w.Machines)
		}
	}
	return asked, err
}

// askedLate reports whether the day's notes about a machine only add to the record: it was
// revoked on an earlier day, or by other signers before the permit had a note about it.
func (b *Book) askedLate(permit, identity trust.PublicKey) (bool, error) {
	m, err := b.ledger.Machine(identity)
	if err != nil || m.End == nil || m.End.Kind != trust.KindRevoke {
		return false, err
	} else if m.End.Height < b.dayBegan {
		return true, nil
	}
	id, _ := b.signer.ID()
	revocation, err := b.ledger.Ending(m)
	if err != nil || ledger.Decided(&revocation.Update, id) {
		return false, err
	}
	logged, err := b.ledger.Notes(identity)
	return !slices.ContainsFunc(logged, func(n *trust.Logged) bool {
		return n.Height < m.End.Height && n.Record.(*trust.Note).Permit == permit
	}), err
}
