package motive

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/view"
)

// A Counter holds a signer's permits to their daily limits. The count is what the log has sealed with the
// permit's key, and what is still open. So it survives an old or empty disk, and a machine that is asked for again counts once.
// But each suspension on a ticket counts, or a permit could spend them all on one machine that it resumes in between.
type Counter struct {
	View   *view.View
	Stamps *stampbook.Book
	// dayBegan is a height below which nothing counts, or 0 until that is first asked.
	dayBegan uint64
}

// Within reports whether a permit has asked for no more than limit machines since a time. Unsealed are those that the log lacks,
// and suspending are those of them on whose suspension a ticket is to be spent.
func (c *Counter) Within(permit trust.PublicKey, unsealed, suspending []trust.Target, limit int, since time.Time) (bool, error) {
	// Finding the day's first block takes some reading, and an earlier answer can only count too much.
	if c.dayBegan > 0 {
		if count, err := c.count(permit, unsealed, suspending); err != nil || count <= limit {
			return err == nil, err
		}
	}
	c.dayBegan = max(c.dayBegan, c.Stamps.FirstSince(since))
	count, err := c.count(permit, unsealed, suspending)
	return err == nil && count <= limit, err
}

func (c *Counter) count(permit trust.PublicKey, unsealed, suspending []trust.Target) (int, error) {
	id, _ := c.View.Number()
	all, err := c.View.Ledger.AskedBy(id, permit, c.dayBegan)
	for _, t := range unsealed {
		all = append(all, ledger.Asked{Identity: t.Identity})
	}
	for _, t := range suspending {
		all = append(all, ledger.Asked{Identity: t.Identity, Ticketed: true})
	}
	tickets := map[[8]byte]int{} // a stand-in shares that much with its machine
	for _, asked := range all {
		machine := [8]byte(asked.Identity[:])
		if spent := tickets[machine]; asked.Ticketed {
			tickets[machine] = spent + 1
		} else {
			tickets[machine] = spent
		}
	}
	count := 0
	for _, spent := range tickets {
		count += max(1, spent)
	}
	return count, c.View.Fatal(err)
}
