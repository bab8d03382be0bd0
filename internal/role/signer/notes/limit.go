package notes

import (
	"time"

	"meshlock/internal/core/trust"
)

// WithinLimit reports whether a permit would have asked for no more than limit machines since a time, if it asked for some more.
// The notes are the count, so it survives an old or empty disk, and a machine that is asked for again counts once.
//
// A note has no date. FirstSince gives a height below which every block was sealed before a time. That takes some
// reading, and an earlier answer can only count too much, so it is asked only when the count seems to be over the limit.
func (b *Book) WithinLimit(permit trust.PublicKey, more []trust.Target, limit int, since time.Time, firstSince func(time.Time) uint64) (bool, error) {
	if b.dayBegan > 0 {
		if count, err := b.count(permit, more); err != nil || count <= limit {
			return err == nil, err
		}
	}
	b.dayBegan = max(b.dayBegan, firstSince(since))
	count, err := b.count(permit, more)
	return err == nil && count <= limit, err
}

func (b *Book) count(permit trust.PublicKey, more []trust.Target) (int, error) {
	id, _ := b.signer.ID() // it has one, since it has a permit
	logged, err := b.ledger.AskedBy(id, permit, b.dayBegan)
	asked := make(map[trust.PublicKey]bool, len(logged)+len(more))
	for _, identity := range logged {
		asked[identity] = true
	}
	add := func(machines []trust.Target) {
		for _, m := range machines {
			asked[m.Identity] = true
		}
	}
	add(more)
	for _, note := range b.unsaved {
		if note.Permit == permit {
			add(note.Machines)
		}
	}
	return len(asked), err
}
