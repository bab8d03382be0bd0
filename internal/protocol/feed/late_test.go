package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

func TestAMachineThatWatchesADownloadIsSentProofOfItAndNoCopy(t *testing.T) {
	w := newWorld(t, 3)
	root, parent, leaf := w.source(), w.source(), w.source()
	parent.Link(root, feed.Upstream)
	leaf.Link(parent, feed.Upstream)
	w.Run(time.Second)
	w.Enrol(0, "oslo", 6000)
	w.rotate(300)
	source := w.source()
	source.Uplink = &sim.Uplink{BytesPerSecond: 200_000}
	fetched, shared := 0, 0
	w.Intercept = func(_, to *sim.Node, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Piece:
			fetched += len(m.Bytes)
		case *wire.SharedChunk:
			if to == leaf.Node {
				shared += len(m.Bytes)
			}
		}
		return true
	}
	leaf.Feed.WatchDepot()
	root.Link(source, feed.Visit)
	w.awaitHead(leaf, 20*time.Second)
	if shared == 0 || shared > fetched/4 {
		t.Errorf("the leaf was shown %d bytes of %d", shared, fetched)
	}
}

func TestAParentSharesBlocksWholeUnlessItsHostIsOverloaded(t *testing.T) {
	for _, stall := range []time.Duration{0, 600 * time.Millisecond} {
		w := newWorld(t, 3)
		source, root, leaf := w.source(), w.source(), w.source()
		source.Uplink = &sim.Uplink{BytesPerSecond: 20_000}
		leaf.Link(root, feed.Upstream)
		w.Run(time.Second)
		w.Enrol(0, "oslo", 1000)
		w.offer(source)
		fetched, shared := 0, 0
		w.Intercept = func(_, _ *sim.Node, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.Piece:
				fetched += len(m.Bytes)
			case *wire.SharedChunk:
				shared += len(m.Bytes)
			}
			return true
		}
		leaf.Feed.WatchDepot()
		root.Link(source, feed.Visit)
		for w.Elapsed() < time.Minute && root.Height() < w.State.Height() {
			root.Block(stall)
			w.Run(stall + 10*time.Millisecond)
		}
		w.awaitHead(leaf, 5*time.Second)
		if fetched == 0 || stall == 0 && shared < fetched || stall > 0 && shared > fetched/4 {
			t.Errorf("with stalls of %v, the leaf was sent %d bytes of %d", stall, shared, fetched)
		}
	}
}

func TestBlocksThatWaitForTheProcessorAreNotPulledAgain(t *testing.T) {
	w := newWorld(t, 3)
	n, parent, other := w.source(), w.source(), w.source()
	first := n.Env().Dial(parent.Address().String(), trust.PublicKey{}, n)
	second := n.Env().Dial(other.Address().String(), trust.PublicKey{}, n)
	n.Feed.Attach(first, feed.Upstream)
	n.Feed.Attach(second, feed.Upstream)
	w.Run(time.Second)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, pulls := m.(*wire.Pull); pulls {
			t.Error("the blocks were pulled")
		}
		return true
	}
	w.rotate(3)
	n.Feed.Handle(first, &wire.Blocks{Blocks: w.Blocks[n.Height():]})
	if !n.Feed.Supplied() {
		t.Error("the machine would look for another source")
	}
	n.Feed.Handle(second, &wire.Have{SyncSummary: wire.SyncSummary{Height: w.State.Height()}})
	w.Run(time.Second)
	w.awaitHead(n, 0)
}
