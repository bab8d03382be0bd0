package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The wave leaves after the source has taken the machine as a follower, and before the pull has come.
func TestAWaveDoesNotPushTheWholeLogToAnEmptyMachine(t *testing.T) {
	w := newWorld(t, 2)
	w.rotate(8) // few enough bytes to be pushed
	source, empty := w.source(), w.add(w.Begin())
	w.Run(3 * time.Second)
	blocks, follows := 0, false
	w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if sent, is := m.(*wire.Blocks); is && to == empty.Node {
			blocks += len(sent.Blocks)
		}
		have, is := m.(*wire.Have)
		follows = follows || is && have.Follow > 0
		return true
	}
	empty.Link(source, feed.Upstream)
	w.await("the request to follow", time.Second, func() bool { return follows })
	w.Commit(w.Revoke(0, w.machines[1])) // which starts a wave at once
	w.offer(source)
	w.awaitHead(empty, 5*time.Second)
	if blocks > 1 || empty.Store.Jumps != 1 {
		t.Errorf("the machine was sent %d blocks, and jumped %d times", blocks, empty.Store.Jumps)
	}
}
