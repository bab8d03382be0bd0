package feed_test

import (
	"strings"
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestPagesOfAHeadThatTheMachineHasPassedAreNeitherFetchedNorCalledAnotherBranch(t *testing.T) {
	w := newWorld(t, 200)
	old := w.State
	w.Enrol(0, "bergen", 3000)
	w.rotate(300)
	var log strings.Builder
	w.LogTo = &log
	source, n := w.source(), w.add(old)
	overtaken, pieces := false, 0
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Changed: // which would leave no page to fetch
			return false
		case *wire.PullManifest:
			overtaken = true
			w.rotate(1)
			w.offer(n)
		case *wire.Piece:
			pieces++
		}
		return true
	}
	n.Link(source, feed.Upstream)
	w.Run(time.Second)
	if !overtaken || pieces > 0 || strings.Contains(log.String(), "another branch") {
		t.Fatalf("overtaken: %t; %d pieces were fetched; the log has:\n%s", overtaken, pieces, &log)
	}
	w.rotate(1)
	w.offer(source)
	w.awaitHead(n, 5*time.Second)
}
