package motive

import (
	"bytes"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/view"
)

// A Counter holds a signer's permits to their daily limits. The count is what the log has sealed with the
// permit's key, and what is still open. So it survives an old or empty disk, and a machine that is asked for again counts once.
// But each suspension on a ticket counts, or a permit could spend them all on one machine that it resumes in between.
// The signer that has spent most on a machine gives its count, so a retry at another signer is free.
type Counter struct {
	View   *view.View
	Stamps *stampbook.Book
	// dayBegan is a height below which nothing counts, or 0 until that is first asked.
	dayBegan uint64
}

// Asked is what a permit has asked for, besides what the log has sealed.
type Asked struct {
	Permit trust.PublicKey
	// Signers are those at which it may act.
	Signers []trust.SignerID
	// Unsealed are the machines that the log lacks, and Suspending those of them on whose suspension a ticket is to be spent.
	Unsealed, Suspending []trust.Target
}

// With adds a request's machines.
func (a Asked) With(request Asked) Asked {
	a.Unsealed, a.Suspending = slices.Concat(a.Unsealed, request.Unsealed), slices.Concat(a.Suspending, request.Suspending)
	return a
}

// Charge returns all that a permit has asked for since a day began.
func (c *Counter) Charge(asked Asked, since time.Time) (*trust.Charge, error) {
	c.dayBegan = max(c.dayBegan, c.Stamps.FirstSince(since))
	counts, err := c.counts(asked)
	charge := &trust.Charge{Permit: asked.Permit, Time: uint64(max(0, since.Unix()))}
	for machine, count := range counts {
		charge.Machines = append(charge.Machines, trust.Charged{Identity: machine, Count: uint32(count)})
	}
	slices.SortFunc(charge.Machines, func(a, b trust.Charged) int { return bytes.Compare(a.Identity[:], b.Identity[:]) })
	return charge, err
}

// Within reports whether a permit has asked for no more than limit machines since a time.
func (c *Counter) Within(asked Asked, limit int, since time.Time) (bool, error) {
	// Finding the day's first block takes some reading, and an earlier answer can only count too much.
	if c.dayBegan > 0 {
		if count, err := c.count(asked); err != nil || count <= limit {
			return err == nil, err
		}
	}
	c.dayBegan = max(c.dayBegan, c.Stamps.FirstSince(since))
	count, err := c.count(asked)
	return err == nil && count <= limit, err
}

func (c *Counter) count(asked Asked) (total int, _ error) {
	counts, err := c.counts(asked)
	for _, count := range counts {
		total += count
	}
	return total, err
}

// counts says how often each machine counts, by the start of its identity.
func (c *Counter) counts(request Asked) (map[[8]byte]int, error) {
	counts := map[[8]byte]int{} // a stand-in shares that much with its machine
	for _, id := range request.Signers {
		all, err := c.View.Ledger.AskedBy(id, request.Permit, c.dayBegan)
		if err != nil {
			return nil, c.View.Fatal(err)
		}
		if c.View.IsOwn(id) {
			for _, t := range request.Unsealed {
				all = append(all, ledger.Asked{Identity: t.Identity})
			}
			for _, t := range request.Suspending {
				all = append(all, ledger.Asked{Identity: t.Identity, Ticketed: true})
			}
		}
		tickets := map[[8]byte]int{}
		for _, asked := range all {
			machine := [8]byte(asked.Identity[:])
			if asked.Ticketed {
				tickets[machine]++
			}
			counts[machine] = max(counts[machine], tickets[machine], 1)
		}
	}
	return counts, nil
}
