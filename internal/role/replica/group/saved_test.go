package group

import (
	"slices"
	"testing"
	"time"
)

func TestSavedIsWhatAMajorityHoldsOneTripAfterItDoes(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 1+int(seed%7))
		c.leader(time.Second)
		heights := make([]uint64, len(c.members))
		for range 50 {
			i := c.Rand().IntN(len(heights))
			heights[i]++
			c.members[i].SetHeight(heights[i])
			c.Run(2 * time.Millisecond)
			byMost := slices.Sorted(slices.Values(heights))[(len(heights)-1)/2]
			for i, m := range c.members {
				if m.Saved() != min(byMost, heights[i]) {
					t.Fatalf("seed %d: the disks have %v, and replica %d counts %d as saved", seed, heights, i, m.Saved())
				}
			}
		}
	}
}

func TestSavedForgetsTheWordOfAReplicaThatHasRestarted(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader(time.Second)
	follower := c.followers(leader)[0]
	follower.SetHeight(5)
	c.Run(10 * time.Millisecond)
	follower.node.Restart() // with an empty disk
	c.Run(200 * time.Millisecond)
	leader.SetHeight(5)
	if leader.Saved() != 0 {
		t.Fatalf("height %d counts as saved, with one copy", leader.Saved())
	}
}
