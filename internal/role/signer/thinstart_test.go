package signer

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// Any machine may be the only holder of a later head, so signers that start together go on asking
// a large depot on a thin line. That wait has a limit, says so, and holds up no revocation.
func TestALargeDepotOnAThinLineDelaysSealingByAMinuteAtMostAndNoRevocation(t *testing.T) {
	const large = 400
	r, line := newSite(t, 1, 4, large, 1, 1), &sim.Uplink{BytesPerSecond: 12_500}
	for i := range large {
		r.run(i, r.old).Uplink = line
	}
	r.run(large, r.old)
	follower, stolen := r.run(large+1, r.old), r.net.Credential(r.members[large]).Target()
	r.restore(r.snapshot)
	r.world.Run(5 * time.Second)
	r.dialIn(follower)
	r.world.Run(5 * time.Second)

	r.signers[0].Revoke([]trust.Target{stolen}, func(ledger.Receipt, error) {})
	r.world.Run(time.Second)
	if waiting := r.signers[0].Status().Waiting; r.ready() > 0 || !strings.Contains(waiting, "a minute at most") || !follower.Feed.Blocklist().Blocks(stolen) {
		t.Fatalf("%d signers vote, and the first says %q; the revocation is enforced: %v", r.ready(), waiting, follower.Feed.Blocklist().Blocks(stolen))
	}
	const untilR4 = 10 * time.Second // which is a second more than the 20 s that it promises
	r.world.Run(untilR4)
	simtest.ExpectFault(t, r.ready() != 4, "the signers still wait after 20 s")
	r.resumesWithin(confirm.Longest-8*time.Second-untilR4, 4)
	if !r.world.RunUntil(5*time.Second, func() bool { return r.head().Gone(stolen) }) {
		t.Fatal("the revocation is not sealed")
	}
}
