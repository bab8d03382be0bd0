package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
)

// Two machines in three have started again since the block that took the approval back, and a thief gives the denial to them all.
func TestNoMachineKeepsADenialWhoseApprovalWasTakenBack(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		order := f.Order(f.keys[7])
		block := f.Commit(f.Record(0, &trust.Cancel{Mandate: order.Warrant.Hash()}))
		for _, r := range f.replicas {
			trusttest.Must(0, r.Feed.Offer([]trust.SealedBlock{block.SealedBlock}))
		}
		f.Run(5 * time.Second)
		for i, m := range f.machines {
			if i%3 > 0 {
				m.Restart()
			}
		}
		f.Run(10 * time.Second)
		for i, m := range f.machines {
			if err := m.Feed.Deny(f.Denial(order)); (err == nil) != (i%3 > 0) {
				f.t.Fatalf("machine %d answers the denial with %v", i, err)
			}
		}
		blocks := func(m *feedtest.Node) bool { return m.Feed.Blocklist().Len() > 0 }
		if !f.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(f.machines, blocks) }) {
			f.t.Fatalf("machine %d still has the denial", slices.IndexFunc(f.machines, blocks))
		}
	})
}
