package motive

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/view"
)

// A Counter holds a signer's permits to their daily limits. The count is what the log has sealed with the
// permit's key, and what is still open. So it survives an old or empty disk, and a machine that is asked for again counts once.
type Counter struct {
	View   *view.View
	Stamps *stampbook.Book
	// dayBegan is a height below which nothing counts, or 0 until that is first asked.
	dayBegan uint64
}

// Within reports whether a permit has asked for no more than limit machines since a time. Unsealed are those that the log lacks.
func (c *Counter) Within(permit trust.PublicKey, unsealed []trust.Target, limit int, since time.Time) (bool, error) {
	// Finding the day's first block takes some reading, and an earlier answer can only count too much.
	if c.dayBegan > 0 {
		if count, err := c.count(permit, unsealed); err != nil || count <= limit {
			return err == nil, err
		}
	}
	c.dayBegan = max(c.dayBegan, c.Stamps.FirstSince(since))
	count, err := c.count(permit, unsealed)
	return err == nil && count <= limit, err
}

func (c *Counter) count(permit trust.PublicKey, unsealed []trust.Target) (int, error) {
	id, _ := c.View.Number()
	sealed, err := c.View.Ledger.AskedBy(id, permit, c.dayBegan)
	asked := map[[8]byte]bool{} // a stand-in shares that much with its machine
	for _, identity := range sealed {
		asked[[8]byte(identity[:])] = true
	}
	for _, t := range unsealed {
		asked[[8]byte(t.Identity[:])] = true
	}
	return len(asked), c.View.Fatal(err)
}
