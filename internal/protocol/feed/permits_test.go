package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// askForDials has each leaf ask once a second, and returns how many permits each has had. The leaves' ranks begin after eight doors.
func (w *world) askForDials(leaves []*feedtest.Node, seconds int) (permits map[*feedtest.Node]int, total int) {
	permits, answers := map[*feedtest.Node]int{}, 0
	for range seconds {
		for i, leaf := range leaves {
			leaf.Feed.SetRank(wire.MaxDoors + i)
			leaf.Feed.AskPermit(wire.ToDial, func(granted bool) {
				if answers++; granted {
					permits[leaf]++
					total++
				}
			})
		}
		w.Run(time.Second)
	}
	if answers != seconds*len(leaves) {
		w.t.Errorf("%d of %d questions were answered", answers, seconds*len(leaves))
	}
	return permits, total
}

func TestAnOwnerGrantsAsManyDialsToALargeDepotAsToASmallOne(t *testing.T) {
	for _, size := range []int{20, 200} {
		w := newWorld(t, 3)
		_, _, leaves := w.depotBelow(size)
		if _, total := w.askForDials(leaves, 4); total < 12 || total > 16 {
			t.Errorf("%d machines had %d permits in 4 s", size, total)
		}
	}
}

func TestAnOwnerThatRefusesEverythingLeavesAFewPermitsToTheLot(t *testing.T) {
	w := newWorld(t, 3)
	_, _, leaves := w.depotBelow(200)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if permit, is := m.(*wire.Permit); is {
			permit.Granted = false
		}
		return true
	}
	if winners, _ := w.askForDials(leaves, 10); len(winners) == 0 || len(winners) > 16 {
		t.Errorf("%d machines had a permit", len(winners))
	}
}

func TestAnOwnerThatHearsNoReplicaHoldsNobodyBack(t *testing.T) {
	w := newWorld(t, 3)
	replica, root, leaves := w.depotBelow(100)
	w.Cut(replica.Node, root.Node)
	w.Run(feed.StaleAfter + time.Second)
	if _, total := w.askForDials(leaves, 1); total != len(leaves) {
		t.Errorf("%d of %d machines had a permit", total, len(leaves))
	}
}

// A parent of 0.9.1 skips the question, as this one does.
func TestAParentThatDoesNotAnswerIsWaitedForOnlyOnce(t *testing.T) {
	w := newWorld(t, 3)
	_, _, leaves := w.depotBelow(1)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.AskPermit).Kind() }
	_, total := w.askForDials(leaves, 1)
	atOnce := false
	if leaves[0].Feed.AskPermit(wire.ToDial, func(granted bool) { atOnce = granted }); total != 1 || !atOnce {
		t.Errorf("the first question brought %d permits, and the second one at once: %v", total, atOnce)
	}
}
