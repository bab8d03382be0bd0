package blocklist_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

func TestOnlyACancellationInItsOwnEpochEndsADenial(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		f := newFixture(t, 1)
		order := f.Order(f.machines[0])
		f.take(f.Denial(order))
		change := func() { f.Commit(f.Change(func(*trust.Change) {})) }
		if !inTime {
			change()
		}
		for _, approval := range order.Approvals {
			block := f.Commit(f.Record(approval.Signer, &trust.Cancel{Mandate: order.Warrant.Hash()}))
			f.list.NoteCancels(block.Header.Height, block.Entries)
		}
		change()
		if f.advance(&f.State.Sight); inTime {
			f.want("cancelled before the change", 0)
		} else {
			f.want("cancelled after the change", 1, 0)
		}
	}
}
