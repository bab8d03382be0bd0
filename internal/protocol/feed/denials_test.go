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

// fill gives a node one budget of signer 1's denials, of the machines from the given one on.
func (w *world) fill(n *feedtest.Node, first int) {
	for _, m := range w.machines[first:][:w.State.Budget(1)] {
		if err := n.Feed.Deny(trust.NewDenial(w.ID, 1, w.Signers[1].Signing, w.Credential(m).Target(), 1)); err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestG4NodesWithNoRoomForEachOthersDenialsFallSilent(t *testing.T) {
	w := newWorld(t, 40)
	a, b, told := w.source(), w.source(), 0
	w.fill(a, 0)
	w.fill(b, 16)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, isDenial := m.(*wire.Denial); isDenial {
			told++
		}
		return true
	}
	b.Link(a, feed.Upstream)
	for range 30 {
		w.rotate(1)
		w.offer(a)
		w.Run(10 * time.Second)
	}
	if a.Feed.Denials().Digest() == b.Feed.Denials().Digest() || told == 0 || told > 2*32 {
		t.Fatalf("in five minutes they told each other %d denials", told)
	}

	// A machine's end makes room, and the other node fills it unasked.
	w.Commit(w.Revoke(0, w.machines[16]))
	w.offer(a)
	first := w.Credential(w.machines[0]).Target()
	for range 3 {
		w.Run(2 * time.Second)
		w.rotate(1)
		w.offer(a)
	}
	w.await("the denial that now has room", time.Second, func() bool { return b.Feed.Denials().Blocks(first) })
}

func TestG3AReleaseTravelsInItsOwnKindOfFrameAndEndsDenialsOnEveryNode(t *testing.T) {
	w := newWorld(t, 40)
	a, linked, late := w.source(), w.source(), w.source()
	w.fill(linked, 0)
	w.fill(late, 16)
	linked.Link(a, feed.Upstream)
	w.Run(time.Second)
	w.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		if _, isDecree := m.(*wire.Decree); isDecree {
			t.Error("an agent of 0.8.0 would close a link that brings a release in a Decree")
		}
		return true
	}
	release := trust.Release{Signer: 1, Before: 1}
	if err := a.Feed.Deny(trust.NewReleaseDenial(release, w.Approve(release.Statement(w.ID)))); err != nil {
		t.Fatal(err)
	}
	late.Link(linked, feed.Upstream)
	w.Run(5 * time.Second)
	late.Restart()
	for i, n := range []*feedtest.Node{a, linked, late} {
		if set := n.Feed.Denials(); set.InForce() > 0 || set.Digest() != a.Feed.Denials().Digest() {
			t.Errorf("node %d holds %+v", i, set.All())
		}
	}
}
