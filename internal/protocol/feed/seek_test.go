package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// depotBelow returns a root that follows a new replica, and some machines two levels below that root.
func (w *world) depotBelow(count int) (replica, root *feedtest.Node, leaves []*feedtest.Node) {
	replica, root = w.source(), w.source()
	replica.WholeLog = true
	replica.Restart()
	uplink := root.Env().Dial(replica.Address().String(), trust.PublicKey{}, root)
	root.Feed.Far(uplink)
	root.Feed.Attach(uplink, feed.Upstream)
	parent := w.source()
	parent.Link(root, feed.Upstream)
	for range count {
		leaf := w.source()
		leaf.Link(parent, feed.Upstream)
		leaves = append(leaves, leaf)
	}
	w.Run(5 * time.Second)
	return replica, root, leaves
}

func TestABlockForWhichTrafficWaitsComesAheadOfItsWaveAndCrossesOnce(t *testing.T) {
	w := newWorld(t, 3)
	replica, _, leaves := w.depotBelow(20)
	w.rotate(1)
	w.offer(replica)
	w.awaitHead(leaves[0], time.Second)
	copies := 0
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Blocks); is && from == replica.Node {
			copies++
		}
		return true
	}
	w.rotate(1)
	w.offer(replica)
	if w.Run(200 * time.Millisecond); copies > 0 {
		t.Fatal("the replica has not held the block for its next wave")
	}
	for _, leaf := range leaves {
		leaf.Feed.SeekEntry(0, w.State.Height())
	}
	for _, leaf := range leaves {
		w.awaitHead(leaf, 100*time.Millisecond)
	}
	if w.Run(3 * time.Second); copies != 1 {
		t.Errorf("the block crossed %d times", copies)
	}
}

func TestAFalseHeightCostsTheUplinkAFewBytesASecond(t *testing.T) {
	w := newWorld(t, 3)
	_, root, leaves := w.depotBelow(20)
	seeks := 0
	w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Seek); is && from == root.Node {
			seeks++
		}
		return true
	}
	for range 100 {
		for _, leaf := range leaves {
			leaf.Feed.SeekEntry(0, 1<<60)
		}
		w.Run(10 * time.Millisecond)
	}
	if w.Run(5 * time.Second); seeks == 0 || seeks > 11 {
		t.Errorf("the root sent %d", seeks)
	}
}

func TestADepotThatHasBeenCutOffSuppliesAsSoonAsItsTreeTellsOfAHead(t *testing.T) {
	w := newWorld(t, 3)
	replica, _, leaves := w.depotBelow(1)
	leaf := leaves[0]
	if w.Run(feed.StaleAfter); leaf.Feed.DepotSupplies() {
		t.Fatal("a tree that has brought nothing for long is counted on")
	}
	w.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		_, blocks := m.(*wire.Blocks)
		return to != leaf.Node || !blocks && !isRoster(m)
	}
	w.rotate(300)
	w.offer(replica)
	w.await("word of the head", 3*time.Second, leaf.Feed.DepotSupplies)
	if leaf.Height() == w.State.Height() {
		t.Error("the head has not been kept from the leaf")
	}
}
