package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// stalledRoot has leaves whose root has begun a download and lost its source, and a distant machine that has the head.
func stalledRoot(t *testing.T) (w *world, leaves []*feedtest.Node, other *feedtest.Node) {
	w = newWorld(t, 3)
	replica, root, leaves := w.depotBelow(40)
	other = w.source()
	other.Uplink = &sim.Uplink{BytesPerSecond: 30_000}
	for rank, leaf := range leaves {
		leaf.Feed.SetRank(100 + rank)
	}
	replica.Distance, other.Distance = 250*time.Millisecond, 250*time.Millisecond
	w.Enrol(0, "oslo", 400)
	w.offer(replica)
	w.offer(other)
	w.await("the root's download", time.Second, root.Feed.Downloading)
	w.Cut(replica.Node, root.Node)
	return w, leaves, other
}

// A machine needs that permit to compare denials with a peer.
func TestARootThatStallsHoldsNoComparisonBack(t *testing.T) {
	w, leaves, _ := stalledRoot(t)
	leaves[0].Feed.WatchDepot()
	w.Run(10 * time.Second)
	if _, total := w.askForDials(leaves[:1], 1); total != 1 || !leaves[0].Feed.Downloading() {
		t.Errorf("after 10 s the leaf has %d permits, and knows of the download: %v", total, leaves[0].Feed.Downloading())
	}
}

// On a full line any one stream stalls for seconds, and every contact is ahead.
func TestTheContactsOfADepotWhoseDownloadStallsBringOneMoreCopyAtMost(t *testing.T) {
	w, leaves, other := stalledRoot(t)
	size, crossed := len(w.Blocks[len(w.Blocks)-1].Body), 0
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if piece, is := m.(*wire.Piece); is && from == other.Node {
			crossed += len(piece.Bytes)
		}
		return true
	}
	for _, leaf := range leaves {
		leaf.Link(other, feed.Patient)
	}
	for _, leaf := range leaves {
		w.awaitHead(leaf, fetch.Limit)
	}
	if t.Logf("%d bytes crossed for a block of %d", crossed, size); crossed < size/2 || crossed > 2*size {
		t.Error("that is not about one copy")
	}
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
