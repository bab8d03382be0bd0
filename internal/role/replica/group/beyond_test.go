package group

import (
	"slices"
	"testing"
	"time"
)

func TestTheLeadReachesAReplicaThatCanSealBeyondABrokenLinkAndStays(t *testing.T) {
	for seed := range uint64(60) {
		c := newCluster(t, seed, 3+2*int(seed%2))
		old := c.leader(time.Second)
		fit := c.followers(old)[c.Rand().IntN(len(c.members)-1)]
		for _, m := range c.members {
			m.SetCanSeal(m == old || m == fit || seed%3 == 0)
		}
		c.apart = []*member{old, fit}
		old.Propose(nil) // so that the other's Raft log is too short to win a vote
		reigns := old.reigns
		if c.Run(10 * time.Second); !old.Leading() || old.reigns != reigns {
			t.Fatalf("seed %d: a leader that can seal was disturbed", seed)
		}
		for _, m := range c.members {
			m.SetCanSeal(m == fit)
		}
		if !c.RunUntil(10*time.Second, fit.Leading) {
			t.Fatalf("seed %d: the lead did not pass", seed)
		}
		reigns = fit.reigns
		if c.Run(20 * time.Second); !fit.Leading() || fit.reigns != reigns {
			t.Fatalf("seed %d: the lead did not stay", seed)
		}
	}
}

func (c *cluster) linked(a, b *member) bool {
	return !slices.Contains(c.apart, a) || !slices.Contains(c.apart, b)
}
