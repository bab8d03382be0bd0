package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// stalledRoot has a leaf whose root has begun a download and lost its source, and a distant machine that has the head.
func stalledRoot(t *testing.T) (w *world, leaf, other *feedtest.Node) {
	w = newWorld(t, 3)
	source, root := w.source(), w.source()
	leaf, other = w.source(), w.source()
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
	return w, leaf, other
}

// On a full line any one stream stalls for seconds, and every contact is ahead.
func TestAContactOnAFullLineLeavesTheHeadToTheDepotsDownloadForAWhile(t *testing.T) {
	w, leaf, other := stalledRoot(t)
	leaf.Link(other, feed.Patient)
	if w.Run(fetch.Limit / 2); leaf.Height() == w.State.Height() {
		t.Error("a second copy crossed the line")
	}
	w.awaitHead(leaf, fetch.Limit)
}

func TestALateContactOnAFullLineIsNotToldOfEveryBlock(t *testing.T) {
	w := newWorld(t, 3)
	ahead, late := w.source(), w.source()
	late.Distance = 300 * time.Millisecond
	late.Link(ahead, feed.Patient)
	w.Run(3 * time.Second)
	marks := 0
	w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, mark := m.(*wire.Have)
		if mark && to == late.Node {
			marks++
		}
		return mark
	}
	for range 20 {
		w.rotate(1)
		w.offer(ahead)
		w.Run(200 * time.Millisecond)
	}
	if marks != 1 {
		t.Errorf("it was told of %d heads", marks)
	}
	w.Intercept = nil
	w.awaitHead(late, 2*fetch.Limit)
}

// This is an expected failure. For as long as BehindDownload holds, the agent opens no link to compare denials with a peer that is ahead.
func TestARootThatStallsHoldsNoComparisonBack(t *testing.T) {
	w, leaf, _ := stalledRoot(t)
	w.Run(10 * time.Second)
	simtest.ExpectFault(t, leaf.Feed.BehindDownload(time.Second), "after 10 s the leaf still leaves a distant peer's news to the download")
}
