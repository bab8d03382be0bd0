package broadcast_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

// Only the roots fetch it in chunks, which takes them a manifest, a request and its answer.
func TestALargeDenialTakesOneHopForEachLevelOfADepot(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		d := &trust.Denial{Kind: trust.DenyApproved}
		for _, m := range f.keys[50:150] {
			d.Targets = append(d.Targets, f.Credential(m).Target())
		}
		d.Approvals = f.Approve(d.Statement(f.ID))
		limit := f.hops(3 + 2)
		for _, replica := range f.replicas {
			if err := replica.Feed.Deny(d); err != nil {
				f.t.Fatal(err)
			}
		}
		f.Run(limit)
		for i, n := range f.machines {
			if !n.Feed.Denials().Blocks(d.Targets[0]) {
				f.t.Fatalf("machine %d has not heard after %v", i, limit)
			}
		}
	})
}
