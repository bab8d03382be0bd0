package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestABurstOfJoinsIsLeftToTheTreeForASecond(t *testing.T) {
	w := newWorld(t, 3)
	replica := w.source()
	replica.WholeLog = true
	replica.Restart()
	root, newcomer, stranded := w.add(w.State), w.add(w.State), w.add(w.State)
	root.Link(replica, feed.Upstream)
	w.Run(5 * time.Second)
	w.rotate(1) // so that the next routine wave is a second away
	w.offer(replica)
	w.Run(100 * time.Millisecond)
	sent := map[*sim.Node]int{}
	w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Blocks); is && from == replica.Node {
			sent[to]++
		}
		return true
	}

	w.Enrol(0, "oslo", 100)
	w.offer(replica)
	newcomer.Link(replica, feed.Visit)
	stranded.Link(replica, feed.Visit)
	w.awaitHead(root, 100*time.Millisecond)
	w.Run(100 * time.Millisecond)
	newcomer.Link(root, feed.Upstream)
	w.awaitHead(newcomer, 500*time.Millisecond)
	if sent[root.Node] != 1 || sent[newcomer.Node] != 0 {
		t.Errorf("the replica sent the blocks %d times to the root, and %d to its follower", sent[root.Node], sent[newcomer.Node])
	}
	w.awaitHead(stranded, time.Second)
}
