package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/sim"
)

func TestAnOrphanMissesNoneOfARunOfDenialsAndShoutsStayFew(t *testing.T) {
	const count, gap, limit = 40, 25 * time.Millisecond, 200 * time.Millisecond
	eachSeed(t, func(f *fleet) {
		f.machines[2].Pause()
		f.machines[3].Pause()
		orphan, shouts := f.machines[149], 0 // which has those two for its parents
		f.Meter = func(from, to *sim.Node, kind sim.Traffic, size int) {
			if to == orphan.Node && kind == sim.Probe && size > 64 && slices.ContainsFunc(f.machines[:150], func(n *feedtest.Node) bool { return n.Node == from }) {
				shouts++
			}
		}
		for victim := 20; victim < 20+count; victim++ {
			if err := f.signer.Feed.Deny(f.denialOf(victim)); err != nil {
				f.t.Fatal(err)
			}
			f.After(limit, func() {
				if !orphan.Feed.Blocklist().Blocks(f.Credential(f.keys[victim]).Target()) {
					f.t.Errorf("the denial of %d has not come after %v", victim, limit)
				}
			})
			f.Run(gap)
		}
		if f.Run(limit); shouts > count/2 {
			f.t.Errorf("%d denials took %d shouts", count, shouts)
		}
	}, func(a *trust.Authority) { a.Policy.Budget = count })
}
