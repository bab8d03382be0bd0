package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/fetch"
)

// On a full line any one stream stalls for seconds, and every contact is ahead.
func TestAContactOnAFullLineLeavesTheHeadToTheDepotsDownloadForAWhile(t *testing.T) {
	w := newWorld(t, 3)
	source, root, leaf, other := w.source(), w.source(), w.source(), w.source()
	source.WholeLog = true
	source.Restart()
	source.Distance, other.Distance = 500*time.Millisecond, 500*time.Millisecond
	uplink := root.Env().Dial(source.Address().String(), trust.PublicKey{}, root)
	root.Feed.Far(uplink)
	root.Feed.Attach(uplink, feed.Upstream)
	leaf.Link(root, feed.Upstream)
	w.Run(10 * time.Second)

	leaf.Feed.WatchDepot()
	w.Enrol(0, "oslo", 120)
	w.offer(source)
	w.offer(other)
	if !w.RunUntil(time.Second, leaf.Feed.Downloading) {
		t.Fatal("the root has not begun")
	}
	w.Cut(source.Node, root.Node)
	leaf.Link(other, feed.Patient)
	if w.Run(fetch.Limit / 2); leaf.Height() == w.State.Height() {
		t.Error("a second copy crossed the line")
	}
	w.awaitHead(leaf, fetch.Limit)
}
