package signer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust/trusttest"
)

// Signers whose votes are needed hold an approved revocation that nobody else hears of, and so refuse every rise in the approvals.
func TestL2HoweverManyChangesAreDisputedAllElseIsSealed(t *testing.T) {
	t.Parallel()
	const longest = 18 * time.Second // the leader's patience, and a block
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t, trusttest.New(1, 7, budgetOf(20)), seed), rand.New(rand.NewPCG(seed, 0))
			targets := c.enrol(1, 16)
			var cuts []*proposal.Proposal
			for budget := range 1 + uint32(seed%8) {
				cuts = append(cuts, c.propose(1, Draft{Edit: proposal.Edit{Approvals: new(4), Budget: &budget}}).must())
			}
			c.signers[0].node.Crash()
			c.signers[6].node.Crash()
			c.holdApproved(c.signers[4+random.IntN(2):6], targets[:8]...)
			for _, p := range cuts {
				c.approve(p, 2, 3)
				c.world.Run(time.Duration(random.Int64N(int64(time.Second))))
			}
			for _, target := range targets[8:] {
				c.world.Run(time.Duration(random.Int64N(int64(20 * time.Second))))
				c.revoke(1, target)
				if !c.world.RunUntil(longest, func() bool { return !c.head().Holds(target) }) {
					t.Fatalf("a revocation is not sealed beside %d disputed changes", len(cuts))
				}
			}
			if c.head().Authority().Epoch > 0 {
				t.Fatal("a disputed change was sealed")
			}
			c.approve(c.propose(1, stolen("signer-0", 0)).must(), 2, 3)
			if !c.world.RunUntil(longest, func() bool { return c.head().Authority().Active(0) == nil }) {
				t.Fatalf("a change that nobody disputes is not sealed beside %d others", len(cuts))
			}
		})
	}
}
