package feed_test

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
)

func TestG10AMachineReportsEachJumpOverUpdates(t *testing.T) {
	w, log := newWorld(t, 10), new(strings.Builder)
	w.LogTo = log
	away := w.add(w.State)
	w.rotate(300)
	near := w.add(w.State)
	w.rotate(2)
	source := w.source()
	for reports, n := range []*feedtest.Node{near, away} {
		n.Link(source, feed.Upstream)
		w.awaitHead(n, 5*time.Second)
		if got := strings.Count(log.String(), "synced from a checkpoint"); got != reports {
			t.Fatalf("%d jumps are reported, want %d:\n%s", got, reports, log)
		}
	}
}
